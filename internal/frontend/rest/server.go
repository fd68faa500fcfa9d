package rest

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"unsafe"

	"golang.org/x/time/rate"

	"strake/internal/accesslog"
	"strake/internal/experiment"
	"strake/internal/frontend/httpd"
	"strake/internal/prefetch"
	"strake/internal/traffic"
)

const (
	logLinesPerSecond = 2
	logBurstLines     = 20
)

// Server has the three services answer the requests of an HTTP server.
type Server struct {
	// These may be set before Serve is called.
	AccessLog      *accesslog.Log
	TrustedProxies TrustedProxies
	Meter          *traffic.Meter // The one that NewServer makes knows no accounts.
	Spans          SpanExporter

	http     *httpd.Server
	log      *slog.Logger
	logLimit *rate.Limiter

	calls sync.Pool
}

// call is the memory of one request and its response.
type call struct {
	request  Request
	response Response
	counted  traffic.Request
	ids      requestIDs

	usualHeaders [8]header // The memory of the response's, unless it has more.
}

// NewServer makes a server.
func NewServer(http *httpd.Server, log *slog.Logger) *Server {
	return &Server{
		http: http, log: log, logLimit: rate.NewLimiter(logLinesPerSecond, logBurstLines),
		calls: sync.Pool{New: func() any { return &call{ids: requestIDs{rand.Uint64(), rand.Uint64()}} }}, Meter: traffic.NewMeter(func(string) bool { return false }),
	}
}

// Serve answers service's requests, as httpd.Server.Serve does.
func (s *Server) Serve(ctx context.Context, service Service, listener net.Listener) error {
	return s.http.Serve(ctx, listener, func(x *httpd.Exchange) { s.exchange(&service, x) })
}

func (s *Server) exchange(service *Service, x *httpd.Exchange) {
	experiment.PlantCosts()
	c := s.calls.Get().(*call)
	r, w := &c.request, &c.response
	s.begin(r, &c.ids, service.Kind, x)
	r.takeHostFrom(x.Target)
	r.state.loopHandle.Uses(prefetch.Of(c))
	w.headers = c.usualHeaders[:0]
	service = service.Addressed(r)
	r.Service = service.Kind
	if x.Malformed != nil {
		s.fail(service, w, r, x.Malformed)
	} else {
		s.answer(service, w, r, x.Target)
	}

	now := r.state.loopHandle.Now()
	w.SetHeader("Server", "Strake")
	noteTime(now)
	w.SetTime("Date", now)
	s.count(c, now.Sub(x.HeadRead()))
	answer := w.answer()
	answer.OfARead = answer.Status < http.StatusMultipleChoices && r.OnlyReads()
	sent, err := x.Send(answer)
	s.countRest(c, sent)
	if s.AccessLog != nil {
		s.logAccess(w, r, now.Sub(x.HeadRead()), sent)
	}
	if errors.Is(err, httpd.ErrPanic) && s.logLimit.Allow() {
		s.log.Warn("download failed", "request_id", r.ID, "service", r.Service, "path", withoutSignature(r.RawPath), "error", err)
	}
	w.Reset()
	s.calls.Put(c)
}

// begin makes r the request of x. It assigns no literal with fields, which would be built on the stack and then copied.
func (s *Server) begin(r *Request, ids *requestIDs, service Kind, x *httpd.Exchange) {
	state := newState(x.TimeLimitFromArrival(), x.Client(), x.Reservation())
	id := ids.appendNext(state.id[:0])
	params := r.Params[:0]
	*r = Request{}
	r.Service, r.Method, r.Version, r.ID = service, x.Method, LatestVersion, unsafe.String(&id[0], len(id))
	r.Headers, r.Params, r.ContentLength, r.Peer, r.TLS = x.Headers, params, x.ContentLength, s.TrustedProxies.Client(x.Peer, x.Headers), x.TLS
	r.exchange, r.state, r.body = x, state, x.Body()
}
