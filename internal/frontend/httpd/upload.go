package httpd

import (
	"errors"
	"io"
	"net"
	"time"
)

// How the reading of a body fails.
var (
	ErrBodyTooSlow  = errors.New("the request's body came too slowly")
	ErrBodyCutShort = errors.New("the request's body ended early or was malformed")
)

// upload is a request's body as it arrives.
type upload struct {
	conn     net.Conn
	stream   io.Reader
	lender   *conn // It has the stream back once a small body has been read. It may be nil.
	length   int64 // -1 until the end of a chunked body.
	received int64
	timeout  timeout
	pace     pace
	guards   *guards
	long     *LongUpload   // Nil unless the body is one.
	waited   time.Duration // For the client.
	failure  error         // It is final, since where the body ends is no longer known.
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
	case 0 <= u.length && u.length <= SmallBodyBytes:
		n, err = u.stream.Read(b)
		if u.received+int64(n) == u.length && u.lender != nil {
			u.lender.returnReader()
		}
	default:
		began := time.Now()
		u.long.beforeRead(u.received, u.waited)
		n, err = u.timeout.transfer(u.conn.SetReadDeadline, u.stream.Read, b)
		u.long.afterRead()
		u.waited += time.Since(began)
		u.pace.count(n)
		u.failure = u.guards.recheck()
		if u.failure != nil {
			return 0, u.failure // With the last bytes, io.ReadFull would drop the error.
		}
	}
	u.received += int64(n)
	if err == io.EOF && u.length < 0 {
		u.length = u.received
	}
	if err == nil || u.received == u.length {
		return n, err
	}
	if timedOut(err) {
		u.failure = ErrBodyTooSlow
	} else {
		u.failure = ErrBodyCutShort
	}
	return n, u.failure
}

// discardRest reads what the handler left, so that the connection can be used
// again. If that is too much, it is left to conn.hangUp.
func (u *upload) discardRest() {
	const maxDiscardedBytes = 32 << 20
	u.guards = nil // They may wait, and the request has had its time.
	if u.received != u.length && u.length-u.received <= maxDiscardedBytes {
		_, _ = io.CopyN(io.Discard, u, maxDiscardedBytes) // The response goes out whatever happens.
	}
}
