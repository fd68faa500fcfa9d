package rest

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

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

	usualHeaders = 8 // Of a response.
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

	instance uint64
	requests atomic.Uint64
	calls    sync.Pool
}

// call is the memory of one request and its response.
type call struct {
	request  Request
	response Response
	counted  traffic.Request
}

// NewServer makes a server.
func NewServer(http *httpd.Server, log *slog.Logger) *Server {
	return &Server{
		http: http, log: log, logLimit: rate.NewLimiter(logLinesPerSecond, logBurstLines), instance: rand.Uint64(),
		calls: sync.Pool{New: func() any { return new(call) }}, Meter: traffic.NewMeter(func(string) bool { return false }),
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
	var id [GUIDBytes]byte
	*r = Request{
		Service: service.Kind, Method: x.Method, Version: LatestVersion, ID: string(s.appendRequestID(id[:0])),
		Headers: x.Headers, Params: r.Params[:0], ContentLength: x.ContentLength, Peer: s.TrustedProxies.Client(x.Peer, x.Headers), TLS: x.TLS,
		exchange: x, state: newState(x.TimeLimitFromArrival(), x.Client(), x.Reservation()), body: x.Body(),
	}
	r.takeHostFrom(x.Target)
	if experiment.Built && lookups.On() {
		r.index = indexOf(r.Headers)
	}
	r.state.stay.Uses(prefetch.Of(c))
	r.state.stay.Uses(prefetch.OfSlice(w.headers[:min(cap(w.headers), usualHeaders)]))
	service = service.Addressed(r)
	r.Service = service.Kind
	if x.Malformed != nil {
		s.fail(service, w, r, x.Malformed)
	} else {
		s.answer(service, w, r, x.Target)
	}

	now := r.state.stay.Now()
	w.SetHeader("Server", "Strake")
	if experiment.Built && lookups.On() {
		noteTime(now)
	}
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

var lookups, following, redacting = experiment.New("lookups"), experiment.New("following"), experiment.New("redact")
