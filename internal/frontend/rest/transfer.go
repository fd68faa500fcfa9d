package rest

import (
	"crypto/tls"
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

	// A write that is blocked is broken off this often, to count what has gone.
	progressInterval = 5 * time.Second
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
	p.account(time.Since(start), n)
	return n, err
}

func (p *patience) account(waited time.Duration, moved int) {
	p.spent = max(0, p.spent+waited-time.Duration(moved)*time.Second/minBytesPerSecond)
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
	conn *conn
	head []byte // It goes with the start of the body.
	left int64
}

func (d *download) send(w *Response) (err error) {
	defer containPanic(&err)
	d.conn.out.patient, d.conn.out.patience = true, patience{}
	defer func() { d.conn.out.patient = false }()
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

func (d *download) Write(b []byte) (n int, err error) {
	if d.left -= int64(len(b)); d.left < 0 {
		return 0, errWrongLength
	}
	head := d.head
	d.head = nil
	if secured, ok := d.conn.Conn.(*tls.Conn); ok {
		_, err = socket.WriteAll(secured, net.Buffers{head, b})
	} else {
		_, err = d.conn.out.send(head, b)
	}
	if err != nil {
		return 0, err
	}
	return len(b), nil
}

// outlet is a connection beneath any TLS, which would not survive the timeouts
// by which a download's progress is watched.
type outlet struct {
	net.Conn
	patient  bool // A download is under way, so patience takes the place of the write deadline.
	patience patience
	pieces   [2][]byte
}

func (o *outlet) Write(b []byte) (int, error) {
	if o.patient {
		return o.send(nil, b)
	}
	return o.Conn.Write(b)
}

// send writes head and then body, for as long as the client has patience left.
func (o *outlet) send(head, body []byte) (written int, err error) {
	defer clear(o.pieces[:])
	for {
		start := time.Now()
		if err := o.SetWriteDeadline(start.Add(min(progressInterval, maxStall-o.patience.spent))); err != nil {
			return written, err
		}
		o.pieces = [2][]byte{head[min(written, len(head)):], body[max(0, written-len(head)):]}
		n, err := socket.WriteAll(o.Conn, o.pieces[:])
		written += n
		o.patience.account(time.Since(start), n)
		if err == nil || !timedOut(err) || o.patience.spent >= maxStall {
			return written, err
		}
	}
}
