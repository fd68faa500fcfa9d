package httpd

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"time"

	"strake/internal/limits"
	"strake/internal/prefetch"
)

// usualLineBytes holds most requests' first line, which is read again when they are answered.
const usualLineBytes = 128

// Field is a header.
type Field = struct{ Name, Value string }

// Exchange is one request and its answer. A connection has one only while it is being answered, so few
// are in use and those stay in the caches. It is reused afterwards, but its strings are good for ever.
type Exchange struct {
	// Malformed, if set, is why the request cannot be served. The connection ends with its answer.
	Malformed error

	Method, Target string
	Headers        []Field // In the order and the case that they were sent in.
	ContentLength  int64   // -1 if the body is chunked.
	Lengthless     bool    // It has neither a Content-Length nor chunks, and so no body.
	Peer           netip.Addr
	TLS            bool
	Began          time.Time // When its head had been read, and its body too if that is small.

	awaitedFrom time.Time // When the wait for a small body began, if there was one.
	server      *Server
	conn        *conn
	old         bool // It is of HTTP/1.0.
	persistence persistence
	upload      upload
	download    download
	claims      claims
	guards      guards

	usualHeaders [12]Field // The memory of Headers, unless there are more. It lies here so that it is fetched with the rest.
}

// exchange reads a request that has begun to arrive, and answers it. It reports
// whether the connection may carry another.
func (s *Server) exchange(c *conn, handle Handler) (again bool) {
	x := s.exchanges.Get().(*Exchange)
	x.reset(s, c)
	defer s.exchanges.Put(x)
	defer x.claims.release()
	defer x.Reservation().close()
	c.caller.begin()
	c.caller.loopHandle.Uses(prefetch.Of(x))

	err := x.receive()
	x.Began = c.caller.loopHandle.Now()
	x.guards.asked, x.guards.loopHandle = x.Began, c.caller.loopHandle
	switch {
	case errors.Is(err, ErrMalformed), errors.Is(err, ErrHeadTooLong):
		x.Malformed, x.persistence, c.unread = err, closes, true
	case err != nil:
		// After a timeout the delay may be our own. A 400 would be taken for the answer
		// to a good request, which no client tries again.
		return false
	case !c.markBusy(x.Began):
		return false
	}
	c.caller.headArrived = c.caller.Arrived()
	x.Reservation().open(s.answers, x.bulk(0))
	handle(x)
	return x.persistence != closes
}

// reset assigns no literal with fields, which would be built in the caller's frame and then copied.
func (x *Exchange) reset(s *Server, c *conn) {
	holds := x.claims.holds[:0]
	*x = Exchange{}
	x.Headers, x.claims.holds = x.usualHeaders[:0], holds
	x.server, x.conn, x.Peer, x.TLS = s, c, c.peer, s.tls != nil
}

// receive reads a request's head, and waits for its body too if that is small.
func (x *Exchange) receive() (err error) {
	c := x.conn
	c.midRequest = true
	head, err := readLines(c.in, x.claimLongHead)
	if err != nil {
		return cutShort(err)
	}
	c.caller.loopHandle.Uses(prefetch.OfString(head[:min(len(head), usualLineBytes)]))
	line, headers, err := cutRequestLine(head) // That string holds all that the fields refer to.
	if err != nil {
		return err
	}
	x.Method, x.Target, x.old = line.method, line.target, line.old
	if x.Headers, err = AppendHeaders(x.Headers, headers); err != nil {
		return err
	}
	f, err := frame(line, x.Headers)
	if err != nil {
		return err
	}

	x.ContentLength, x.Lengthless, x.persistence = f.length, f.lengthless, f.persistence
	if f.length == 0 {
		c.returnReader()
	}
	x.upload = upload{conn: c, stream: c.in, lender: c, length: f.length, pace: pace{x: x}, guards: &x.guards}
	if f.length < 0 {
		x.upload.stream = newChunkedBody(c.in)
	}
	if f.length < 0 || f.length > maxLoopBodyBytes {
		c.caller.loopHandle.Leave()
	}
	headRead := c.caller.loopHandle.Now()
	if f.expectsContinue && f.length != 0 { // Microsoft's C++ SDK misreads an answer that comes together with this one.
		_ = c.SetWriteDeadline(time.Now().Add(maxStall)) // Whatever makes this fail will fail the write.
		_, err = io.WriteString(c, interimAnswer)
	}
	if err == nil && 0 < f.length && f.length <= SmallBodyBytes && c.in.Buffered() < int(f.length) {
		x.awaitedFrom = headRead
		_, err = c.in.Peek(int(f.length))
	}
	return cutShort(err)
}

// cutShort blames the client for an end that came within a request.
func cutShort(err error) error {
	if err == io.EOF {
		return ErrMalformed
	}
	return err
}

// Body returns the body as a stream. It ends in io.EOF only if all of it arrived, and otherwise in
// ErrBodyTooSlow, ErrBodyCutShort or a guard's error. What is left unread is discarded.
func (x *Exchange) Body() io.Reader { return &x.upload }

// Received is how much of the body has been read.
func (x *Exchange) Received() int64 { return x.upload.received }

// Waited is how long the request has waited so far for a processor or for memory, and for its body.
func (x *Exchange) Waited() (admission, client time.Duration) {
	return x.claims.waited, x.Began.Sub(x.HeadRead()) + x.upload.waited
}

// HeadRead is when the request's head had been read. Its latency counts from then.
func (x *Exchange) HeadRead() time.Time {
	if x.awaitedFrom.IsZero() {
		return x.Began
	}
	return x.awaitedFrom
}

// Client returns whoever sent the request.
func (x *Exchange) Client() *Client { return &x.conn.caller }

// TimeLimit returns a context that ends in time for a small request to be answered within ten seconds of
// now. It costs nothing, since requests that arrive together share one.
func (x *Exchange) TimeLimit(now time.Time) context.Context { return x.server.deadlines.From(now) }

// TimeLimitFromArrival is TimeLimit, counted from when the bytes that were last read reached this machine. The end of a
// body may not arrive until the start has been read, so a small request is forgiven only the time that it waited for its client.
// A time of arrival is only a bound, which errs early for a request that was pipelined, so every request gets minTime.
func (x *Exchange) TimeLimitFromArrival() context.Context {
	const minTime = limits.AnswerTime - limits.Handler - limits.DeadlineGrain
	caller := &x.conn.caller
	arrived := caller.Arrived().Sub(x.Began)
	if caller.copied.IsZero() && x.upload.received <= SmallRequestBytes {
		arrived = min(arrived, caller.headArrived.Sub(x.Began)+x.upload.waited)
	}
	return x.TimeLimit(x.Began.Add(max(arrived, x.upload.waited+minTime-timeLimit)))
}

// FreshContext returns a context with a full time limit and no caller, so it is not for a write
// that a client could see. Any goroutine may call it, until the answer has been sent.
func (x *Exchange) FreshContext() context.Context { return x.server.deadlines.From(time.Now()) }

// CountAsArrival treats what has just been read from the source of a copy as bytes of the request,
// so that a long copy may still write. It does not bring back a request whose life is over.
func (x *Exchange) CountAsArrival() { x.conn.caller.countAsArrival() }

// NeedsProlonging reports whether the request has used so much of its life that Prolong would try to begin that afresh.
func (x *Exchange) NeedsProlonging() bool { return time.Since(x.conn.caller.Arrived()) >= prolongAfter }

// Prolong lets a request that is making progress go on writing, for as long as its client shows that it
// has not closed. Only the handler's goroutine may call it, and only while no write is under way.
func (x *Exchange) Prolong() {
	if !x.old && x.conn.caller.prolong(x.Headers) { // HTTP/1.0 has no interim answers.
		x.persistence = closes // A proxy such as nginx 1.22 passes on all that follows as a body, and serves no other request until that ends.
	}
}
