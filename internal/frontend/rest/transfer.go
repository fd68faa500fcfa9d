package rest

import (
	"errors"
	"io"
	"net"
	"time"

	"strake/internal/socket"
)

const (
	// smallBodyBytes is how much of a body arrives with its headers, under their
	// time limit and within the connection's own allowance of memory.
	smallBodyBytes = 8 << 10

	// A client may keep a transfer waiting for maxStall, and earns that back at
	// the rate of a second for each minBytesPerSecond that it moves.
	maxStall          = 30 * time.Second
	minBytesPerSecond = 4 << 10
)

// patience is how much longer a client may keep a transfer waiting. Time that
// the server itself takes between reads or writes is not held against it.
type patience struct{ spent time.Duration }

// transfer runs move under the deadline that is left.
func (p *patience) transfer(setDeadline func(time.Time) error, move func([]byte) (int, error), b []byte) (int, error) {
	start := time.Now()
	if err := setDeadline(start.Add(maxStall - p.spent)); err != nil {
		return 0, err
	}
	n, err := move(b)
	p.spent = max(0, p.spent+time.Since(start)-time.Duration(n)*time.Second/minBytesPerSecond)
	return n, err
}

// upload is a request's body as it arrives.
type upload struct {
	conn     net.Conn
	stream   io.Reader
	length   int64 // -1 until the end of a chunked body.
	received int64
	patience patience
	failure  error // It is final, since where the body ends is no longer known.
}

func (u *upload) Read(b []byte) (n int, err error) {
	if u.length >= 0 {
		b = b[:min(int64(len(b)), u.length-u.received)]
	}
	switch {
	case u.failure != nil:
		return 0, u.failure
	case u.received == u.length:
		return 0, io.EOF
	case 0 <= u.length && u.length <= smallBodyBytes:
		n, err = u.stream.Read(b)
	default:
		n, err = u.patience.transfer(u.conn.SetReadDeadline, u.stream.Read, b)
	}
	u.received += int64(n)
	if err == io.EOF && u.length < 0 {
		u.length = u.received
	}
	if err == nil || u.received == u.length {
		return n, err
	}
	if timedOut(err) {
		u.failure = Fail("OperationTimedOut", "The request's body came too slowly.")
	} else {
		u.failure = Fail("InvalidInput", "The request's body ended early or was malformed.")
	}
	return n, u.failure
}

func timedOut(err error) bool {
	var timeout interface{ Timeout() bool }
	return errors.As(err, &timeout) && timeout.Timeout()
}

// discardRest reads what the handler left, so that the connection can be used
// again. If that is too much, it is left to conn.hangUp.
func (u *upload) discardRest() {
	const maxDiscardedBytes = 32 << 20
	if u.received != u.length && u.length-u.received <= maxDiscardedBytes {
		_, _ = io.CopyN(io.Discard, u, maxDiscardedBytes) // The response goes out whatever happens.
	}
}

// Download is a response's body that is produced while it is sent.
type Download interface {
	io.WriterTo
	io.Closer
}

var errWrongLength = errors.New("a download is not of the length that was promised")

// download sends a long response at the pace that a client is held to.
type download struct {
	conn     net.Conn
	head     []byte // It goes with the start of the body.
	left     int64
	patience patience
	pieces   [2][]byte
}

func (d *download) send(w *Response) (err error) {
	defer containPanic(&err)
	if w.download != nil {
		_, err = w.download.WriteTo(d)
	} else {
		_, err = d.Write(w.content())
	}
	if err == nil && d.left > 0 {
		return errWrongLength
	}
	return err
}

func (d *download) Write(b []byte) (written int, err error) {
	const stepBytes = 1 << 20
	if d.left -= int64(len(b)); d.left < 0 {
		return 0, errWrongLength
	}
	for written < len(b) && err == nil {
		var n int
		n, err = d.patience.transfer(d.conn.SetWriteDeadline, d.step, b[written:min(len(b), written+stepBytes)])
		written += n
	}
	return written, err
}

func (d *download) step(b []byte) (int, error) {
	d.pieces, d.head = [2][]byte{d.head, b}, nil
	if err := socket.WriteAll(d.conn, d.pieces[:]); err != nil {
		return 0, err
	}
	return len(b), nil
}
