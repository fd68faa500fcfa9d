package rest

import (
	"errors"
	"io"
	"net"
	"strconv"
	"time"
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

// Body returns the body as a stream. It ends in io.EOF only if all of it
// arrived; any other error is an *Error. What is left unread is discarded.
func (r *Request) Body() io.Reader { return r.body }

// ReadBody returns the whole body, in memory of its own, or refuses one that is
// longer than limit.
func (r *Request) ReadBody(limit int) ([]byte, error) { return r.ReadBodyInto(nil, limit) }

// ReadBodyInto is like ReadBody, but reuses room if the body fits there.
func (r *Request) ReadBodyInto(room []byte, limit int) ([]byte, error) {
	if r.ContentLength > int64(limit) {
		return nil, bodyTooLarge(limit)
	}
	if r.ContentLength < 0 {
		return r.readChunkedBody(limit)
	}
	if r.ContentLength > smallBodyBytes && r.parent == nil {
		if err := r.Reserve(r.ContentLength); err != nil {
			return nil, err
		}
		defer r.Renew()
	}
	body := room[:min(int64(cap(room)), r.ContentLength)]
	if room == nil || int64(len(body)) < r.ContentLength {
		body = make([]byte, r.ContentLength)
	}
	if _, err := io.ReadFull(r.body, body); err != nil {
		return nil, err
	}
	return body, nil
}

func (r *Request) readChunkedBody(limit int) ([]byte, error) {
	if err := r.Reserve(int64(limit)); err != nil {
		return nil, err
	}
	defer r.Renew()
	body, err := io.ReadAll(io.LimitReader(r.body, int64(limit)+1))
	if err == nil && len(body) > limit {
		return nil, bodyTooLarge(limit)
	}
	return body, err
}

func bodyTooLarge(limit int) error {
	return &Error{Code: "RequestBodyTooLarge", Fields: []Field{{"MaxLimit", strconv.Itoa(limit)}}}
}

// Reserve claims memory for the request's buffers until its response has been
// sent. It waits its turn for as long as Context allows. The memory is charged
// to the account, so the request must have been authenticated.
func (r *Request) Reserve(bytes int64) error {
	if r.parent != nil {
		return r.parent.Reserve(bytes)
	}
	if r.server.memory.acquire(r.ctx, r.Account, bytes) != nil {
		return Fail("ServerBusy", "Too many large transfers are under way.")
	}
	r.reserved += bytes
	return nil
}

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
	length   int64 // -1 if unknown.
	received int64
	patience patience
}

func (u *upload) Read(b []byte) (n int, err error) {
	switch {
	case u.received == u.length:
		return 0, io.EOF
	case 0 <= u.length && u.length <= smallBodyBytes:
		n, err = u.stream.Read(b)
	default:
		n, err = u.patience.transfer(u.conn.SetReadDeadline, u.stream.Read, b)
	}
	u.received += int64(n)
	if err == nil || err == io.EOF && u.received >= u.length {
		return n, err
	}
	if timedOut(err) {
		return n, Fail("OperationTimedOut", "The request's body came too slowly.")
	}
	return n, Fail("InvalidInput", "The request's body ended early or was malformed.")
}

// discardRest reads what the handler left, so that the connection can be used
// again. If that is too much, it is left to conn.Close.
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

// download sends a Download at the pace that a client is held to.
type download struct {
	conn     net.Conn
	source   Download
	out      io.Writer
	patience patience
}

// Read is never called, since the HTTP library prefers WriteTo.
func (d *download) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// SupportsBodyWriteTo tells the HTTP library to use WriteTo.
func (d *download) SupportsBodyWriteTo() bool { return true }

func (d *download) WriteTo(out io.Writer) (int64, error) {
	d.out = out
	return d.source.WriteTo(d)
}

func (d *download) Write(b []byte) (written int, err error) {
	const stepBytes = 1 << 20
	for written < len(b) && err == nil {
		var n int
		n, err = d.patience.transfer(d.conn.SetWriteDeadline, d.out.Write, b[written:min(len(b), written+stepBytes)])
		written += n
	}
	return written, err
}
