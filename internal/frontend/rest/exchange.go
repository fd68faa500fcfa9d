package rest

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"
)

const (
	// maxJoinedBytes is the longest body that is copied to lie behind its head.
	maxJoinedBytes = 4 << 10
	// maxPooledBytes is the largest buffer that is kept for another request.
	maxPooledBytes = 256 << 10
)

// exchange is the memory of one request and its response. A connection has one
// only while it is being answered, so few are in use and those stay in the caches.
type exchange struct {
	request  Request
	response Response
	upload   upload
	download download
	head     []byte // The request's, and then the response's.
}

// exchange reads a request that has begun to arrive, and answers it. It reports
// whether the connection may carry another.
func (s *Server) exchange(service *Service, counters *counters, c *conn) (again bool) {
	x := s.begin(service, c)
	defer s.end(x)
	r, w := &x.request, &x.response

	target, framing, err := x.receive(c)
	if err != nil {
		// After a timeout the delay may be our own. A 400 would be taken for the answer
		// to a good request, which no client tries again.
		if _, malformed := errors.AsType[*Error](err); malformed {
			s.fail(service, w, r, err)
			c.unread = true
			_ = x.send(c, time.Now(), closes) // The connection ends in any case.
		}
		return false
	}

	if other := service.Addressed(r); other != service {
		service, counters, r.Service = other, s.counters[other.Kind], other.Kind
	}
	if !c.markBusy() {
		return false
	}
	start := time.Now()
	c.activity.at.Store(int64(start.Sub(s.connections.began)))
	c.caller.begin()
	r.ctx = c.caller.attachTo(s.deadlines.From(start))
	s.connections.leaveLobby(c)
	s.answer(service, w, r, target)
	if r.Signed {
		c.signedFor(r.Account)
	}
	s.connections.returnToLobby(c)
	if !r.overAllowance { // Waiting for its body would let it keep the connection.
		x.upload.discardRest()
		c.unread = x.upload.received != x.upload.length
	}

	if c.unread || r.overAllowance || c.ending.Load() || s.connections.mustYield(c) {
		framing.persistence = closes
	}
	now := time.Now()
	counters.record(w.status(), now.Sub(start), x.upload.received, x.bodyBytes())
	err = x.send(c, now, framing.persistence)
	if errors.Is(err, errPanic) && s.logLimit.Allow() {
		s.log.Warn("download failed", "request_id", r.ID, "service", r.Service, "path", r.RawPath, "error", err)
	}
	return err == nil && framing.persistence != closes
}

func (s *Server) begin(service *Service, c *conn) *exchange {
	x := s.exchanges.Get().(*exchange)
	x.head = s.appendRequestID(x.head[:0])
	x.request = Request{
		Service: service.Kind, Version: LatestVersion, Headers: x.request.Headers[:0], Params: x.request.Params[:0],
		Peer: c.peer, TLS: s.tls != nil, server: s, caller: &c.caller, body: &x.upload,
	}
	return x
}

// end frees what a request held, once its response has gone or never will.
func (s *Server) end(x *exchange) {
	x.response.Reset()
	if x.request.reserved > 0 {
		s.memory.release(x.request.tenant(), x.request.reserved)
	}
	if x.request.counted {
		s.inFlight.release(x.request.tenant(), 1)
	}
	if cap(x.response.Body) <= maxPooledBytes {
		x.upload, x.download = upload{}, download{}
		s.exchanges.Put(x)
	}
}

// receive reads a request's head, and waits for its body too if that is small.
// Only a request that the client should be told is malformed fails with an *Error.
func (x *exchange) receive(c *conn) (target string, f framing, err error) {
	r := &x.request
	c.midRequest = true
	x.head, err = appendLines(x.head, c.in)
	head := string(x.head) // It holds all that the request's fields refer to.
	r.ID = head[:GUIDBytes]
	if err != nil {
		return "", f, cutShort(err)
	}
	line, headers, err := cutRequestLine(head[GUIDBytes:])
	if err != nil {
		return "", f, err
	}
	r.Method = line.method
	if err := r.parseHeaders(headers); err != nil {
		return "", f, err
	}
	if f, err = frame(line, r.Headers); err != nil {
		return "", f, err
	}

	r.ContentLength, x.upload = f.length, upload{conn: c, stream: c.in, length: f.length}
	if f.length < 0 {
		x.upload.stream = newChunkedBody(c.in)
	}
	if f.expectsContinue {
		_ = c.SetWriteDeadline(time.Now().Add(maxStall)) // Whatever makes this fail will fail the write.
		_, err = io.WriteString(c, "HTTP/1.1 100 Continue\r\n\r\n")
	}
	if err == nil && 0 < f.length && f.length <= smallBodyBytes {
		_, err = c.in.Peek(int(f.length))
	}
	return line.target, f, cutShort(err)
}

// cutShort blames the client for an end that came within a request.
func cutShort(err error) error {
	if err == io.EOF {
		return errMalformed
	}
	return err
}

// bodyBytes is the length of the body that follows the response's head.
func (x *exchange) bodyBytes() int64 {
	switch w := &x.response; {
	case x.request.Method == http.MethodHead || w.bodiless():
		return 0
	case w.download != nil:
		return w.length
	default:
		return int64(len(w.content()))
	}
}

// send writes the response, in one system call unless it is long.
func (x *exchange) send(c *conn, now time.Time, then persistence) error {
	w, length := &x.response, x.bodyBytes()
	b := AppendTime(append(w.appendHead(x.head[:0]), "Server: Strake\r\nDate: "...), now)
	switch {
	case w.bodiless():
	case x.request.Method == http.MethodHead:
		b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), w.length, 10)
	default:
		b = strconv.AppendInt(append(b, "\r\nContent-Length: "...), length, 10)
	}
	switch then {
	case closes:
		b = append(b, "\r\nConnection: close"...)
	case keptAlive:
		b = append(b, "\r\nConnection: keep-alive"...)
	}
	x.head = append(b, "\r\n\r\n"...)

	if length > maxJoinedBytes || length > 0 && w.download != nil {
		x.download = download{conn: c, head: x.head, left: length}
		return x.download.send(w)
	}
	x.head = append(x.head, w.content()[:length]...)
	_ = c.SetWriteDeadline(now.Add(maxStall)) // Whatever makes this fail will fail the write.
	_, err := c.Conn.Write(x.head)
	return err
}
