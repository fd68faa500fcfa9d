package rest

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/time/rate"
)

const (
	maxHeadBytes     = 32 << 10 // A request's line and headers.
	writeBufferBytes = 32 << 10

	// Connections may take a third of the memory, counting buffers and a stack for each.
	connectionBytes                = maxHeadBytes + writeBufferBytes + 16<<10
	minConnections, maxConnections = 512, 24 << 10

	// Bodies may take a quarter. See Request.Reserve.
	minReservedBytes, maxReservedBytes = 32 << 20, 256 << 20

	// maxPooledBytes is the largest buffer that is kept for another request.
	maxPooledBytes = 256 << 10

	// idleTimeout is longer than the SDKs keep an idle connection, so that they close it first.
	idleTimeout  = 5 * time.Minute
	drainTimeout = 5 * time.Second

	logLinesPerSecond = 2
	logBurstLines     = 20
)

// Server carries the three services, which share its allowance of memory.
type Server struct {
	log      *slog.Logger
	logLimit *rate.Limiter
	tls      *tls.Config

	instance  uint64
	requests  atomic.Uint64
	deadlines deadlines
	memory    *allowance
	crowd     *crowd
	turns     *allowance // Of requests in hand. See Request.TakeTurn.
	exchanges sync.Pool
	counters  map[Kind]*counters
}

// NewServer makes a server, which speaks HTTPS if it is given a TLS configuration.
// Its connections and its requests' bodies get shares of memoryBytes.
func NewServer(tls *tls.Config, memoryBytes int64, log *slog.Logger) *Server {
	connections := int(min(max(memoryBytes/3/connectionBytes, minConnections), maxConnections))
	return &Server{
		log: log, logLimit: rate.NewLimiter(logLinesPerSecond, logBurstLines), tls: tls,
		instance:  rand.Uint64(),
		memory:    newAllowance(min(max(memoryBytes/4, minReservedBytes), maxReservedBytes)),
		crowd:     newCrowd(connections),
		turns:     newAllowance(int64(connections)),
		exchanges: sync.Pool{New: func() any { return new(exchange) }},
		counters:  map[Kind]*counters{Blob: {}, Queue: {}, Table: {}},
	}
}

// Stats returns each service's counts.
func (s *Server) Stats() map[Kind]Stats {
	stats := make(map[Kind]Stats, len(s.counters))
	for kind, c := range s.counters {
		stats[kind] = c.read()
	}
	return stats
}

// Serve answers service's requests until ctx ends. Then it closes the listener,
// and gives those under way a short while to finish.
func (s *Server) Serve(ctx context.Context, service Service, inner net.Listener) error {
	counters := s.counters[service.Kind]
	server := &fasthttp.Server{
		Handler:      func(c *fasthttp.RequestCtx) { s.serve(&service, counters, c) },
		ErrorHandler: func(c *fasthttp.RequestCtx, err error) { s.refuse(&service, c, err) },
		ConnState:    s.connChanged,
		Logger:       slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
		Name:         "Strake",

		Concurrency:     2 * s.crowd.limit, // Never reached: the crowd is the limit.
		ReadBufferSize:  maxHeadBytes,
		WriteBufferSize: writeBufferBytes,
		ReadTimeout:     maxStall,
		WriteTimeout:    maxStall,
		IdleTimeout:     idleTimeout,

		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultContentType:         true,
		SecureErrorLogMessage:        true,
		CloseOnShutdown:              true,
		LazyRequestTime:              true,
	}
	stopped := make(chan error, 1)
	go func() { stopped <- server.Serve(listener{inner, s.tls, s.crowd}) }()
	select {
	case err := <-stopped:
		return err
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	_ = server.ShutdownWithContext(drain) // Whoever is still being answered is left to finish.
	inner.Close()                         // In case the server had not yet started on it.
	<-stopped
	return nil
}

// exchange is the memory of one request and its response.
type exchange struct {
	request  Request
	response Response
	upload   upload
	download download
	head     []byte
}

func (s *Server) serve(service *Service, counters *counters, c *fasthttp.RequestCtx) {
	start := time.Now()
	x := s.begin(service, c, start)
	r, w := &x.request, &x.response

	// One string holds all that the request's fields refer to.
	x.head = append(s.appendRequestID(x.head[:0]), c.Method()...)
	methodEnd := len(x.head)
	x.head = append(x.head, c.Request.Header.RequestURI()...)
	targetEnd := len(x.head)
	x.head = append(x.head, c.Request.Header.RawHeaders()...)
	head := string(x.head)
	r.ID, r.Method = head[:GUIDBytes], head[GUIDBytes:methodEnd]

	conn := c.Conn().(*conn)
	if conn.owner() == "" {
		s.crowd.strangers.Leave(&conn.standing)
	}
	s.answer(service, w, r, head[methodEnd:targetEnd], head[targetEnd:])
	if r.Signed {
		conn.signedFor(r.Account)
	}
	if conn.owner() == "" {
		s.crowd.strangers.Enter(&conn.standing, conn.beneath)
	}
	if !r.turnedAway { // Waiting for its body would let it keep the connection.
		x.upload.discardRest()
		if x.upload.received != x.upload.length {
			conn.unread.Store(true)
		}
	}
	if r.turnedAway || s.crowd.mustYield(conn) {
		c.SetConnectionClose()
	}
	sent := x.send(c)
	counters.record(w.status(), time.Since(start), x.upload.received, sent)
}

// begin attaches an exchange to the connection, until its response has been sent.
func (s *Server) begin(service *Service, c *fasthttp.RequestCtx, now time.Time) *exchange {
	conn := c.Conn().(*conn)
	x := s.exchanges.Get().(*exchange)
	conn.exchange = x
	conn.activity.at.Store(int64(now.Sub(s.crowd.began)))
	conn.activity.busy.Store(true)
	x.upload = upload{conn: conn, stream: c.RequestBodyStream()}
	if length := c.Request.Header.ContentLength(); x.upload.stream != nil && length >= -1 {
		x.upload.length = int64(length)
	}
	x.request = Request{
		Service: service.Kind, Version: LatestVersion, Headers: x.request.Headers[:0], Params: x.request.Params[:0],
		ContentLength: x.upload.length, Peer: conn.peer, TLS: s.tls != nil,
		server: s, ctx: s.deadlines.at(now), body: &x.upload,
	}
	return x
}

// send hands the response to the HTTP library, and returns the length of its body.
func (x *exchange) send(c *fasthttp.RequestCtx) int64 {
	w := &x.response
	c.SetStatusCode(w.status())
	c.Response.Header.DisableNormalizing()
	for name, value := range w.Headers() {
		c.Response.Header.AddBytesV(name, value)
	}
	switch {
	case x.request.Method == http.MethodHead:
		c.Response.Header.SetContentLength(int(w.length))
		return 0
	case w.download != nil:
		x.download = download{conn: c.Conn(), source: w.download}
		c.Response.SetBodyStream(&x.download, int(w.length))
		return w.length
	}
	c.Response.SetBodyRaw(w.content())
	return int64(len(w.content()))
}

// refuse answers what could not be read as HTTP.
func (s *Server) refuse(service *Service, c *fasthttp.RequestCtx, err error) {
	// The delay may be our own, or nothing may have been asked yet. A 400 would then
	// be taken for the answer to a good request, which no client tries again.
	if timedOut(err) {
		c.Conn().Close()
		return
	}
	detail := "The request is not well-formed HTTP."
	if _, tooLong := errors.AsType[*fasthttp.ErrSmallBuffer](err); tooLong {
		detail = "The request's URL and headers are too long."
	}
	x := s.begin(service, c, time.Now())
	x.request.ID = string(s.appendRequestID(nil))
	s.fail(service, &x.response, &x.request, Fail("InvalidInput", detail))
	c.Conn().(*conn).unread.Store(true)
	x.send(c)
}

func timedOut(err error) bool {
	var timeout interface{ Timeout() bool }
	return errors.As(err, &timeout) && timeout.Timeout()
}

// connChanged frees what a request held, once its response has gone or never will.
func (s *Server) connChanged(c net.Conn, state fasthttp.ConnState) {
	conn := c.(*conn)
	if state == fasthttp.StateClosed {
		s.crowd.remove(conn)
	}
	x, finished := conn.exchange, state == fasthttp.StateIdle || state == fasthttp.StateClosed
	if x == nil || !finished {
		return
	}
	conn.exchange = nil
	conn.activity.busy.Store(false)
	conn.unread.Store(false)
	x.response.Reset()
	if x.request.reserved > 0 {
		s.memory.release(x.request.Account, x.request.reserved)
	}
	if x.request.hasTurn {
		s.turns.release(x.request.Account, 1)
	}
	if cap(x.response.Body) <= maxPooledBytes {
		x.upload, x.download = upload{}, download{}
		s.exchanges.Put(x)
	}
}
