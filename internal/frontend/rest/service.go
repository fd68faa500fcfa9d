package rest

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"net/http"

	"strake/internal/frontend/httpd"
)

// maxClientIDBytes is the longest x-ms-client-request-id that is echoed.
const maxClientIDBytes = 1024

// Handler answers a request, or returns why not: an *Error, a
// *partition.Refusal whose code is Azure's, or an error with an rpc.Code.
type Handler func(w *Response, r *Request) error

// Service is one of the three APIs.
type Service struct {
	Kind   Kind
	Codes  Codes
	Handle Handler

	// Brief, if set, picks the requests that take little more than a command or two. A loop handles those, and a goroutine all others.
	Brief func(r *Request) bool

	// Finish, if set, sees the response to every request that could be parsed,
	// failures too, and may add headers.
	Finish func(w *Response, r *Request)

	// Others share this one's port. A request reaches one by naming it in its host.
	Others map[Kind]*Service
}

// Addressed returns the service that r, which came to this one's port, is for.
func (s *Service) Addressed(r *Request) *Service {
	if _, label := cutHost(r.Header("Host")); serviceNamed(label) != "" {
		return cmp.Or(s.Others[serviceNamed(label)], s)
	}
	return s
}

// answer parses a request and fills in its response.
func (s *Server) answer(service *Service, w *Response, r *Request, target string) {
	r.Parts.wanted = s.AccessLog != nil
	err := r.parse(target)
	parsed := err == nil
	if parsed {
		err = r.admitEarly()
	}
	if err == nil && (service.Brief == nil || !service.Brief(r)) {
		r.LeaveLoops()
	}
	if err == nil {
		err = s.handle(service, w, r)
	}
	if err != nil && r.exchange.Received() == 0 { // A body cannot be read twice.
		err = r.retry(err, func() error { return s.handle(service, w, r) })
	}
	if err != nil {
		s.fail(service, w, r, err)
	}
	if w.download == nil { // Otherwise it still needs the reply that it is made from.
		r.exchange.Reservation().Keep(cap(w.content()))
	}
	w.SetHeader("x-ms-request-id", r.ID)
	w.SetHeader("x-ms-version", r.Version)
	if id := r.Header("x-ms-client-request-id"); id != "" && len(id) <= maxClientIDBytes {
		w.SetHeader("x-ms-client-request-id", id)
	}
	if parsed && service.Finish != nil {
		service.Finish(w, r)
	}
}

// handle leaves w empty if it fails, so that no answer is kept uncounted while the request waits for memory.
func (s *Server) handle(service *Service, w *Response, r *Request) (err error) {
	defer func() {
		if err != nil {
			w.Reset()
		}
	}()
	defer httpd.ContainPanic(&err)
	if err := service.Handle(w, r); err != nil {
		return err
	}
	// What may have changed something is never refused here: it has reserved for its response beforehand.
	// Receiving a queue's messages is such a request, though it is a GET.
	if err := r.Cover(len(w.content())); r.Method == http.MethodGet && r.Service != Queue {
		return err
	}
	return nil
}

func (s *Server) fail(service *Service, w *Response, r *Request, err error) {
	e := service.Codes.Explain(err)
	// The query stays out of the log, since it may hold a signature.
	if e.Status >= http.StatusInternalServerError && s.logLimit.Allow() {
		s.log.Warn("request failed", "request_id", r.ID, "service", r.Service, "method", r.Method,
			"path", withoutSignature(r.RawPath), "code", e.Code, "error", err)
	}
	w.Fail(r, e)
}

// requestIDs are a series of GUIDs that no other request has had. Each call has its own, so processors share no counter.
type requestIDs struct{ series, last uint64 }

func (ids *requestIDs) appendNext(b []byte) []byte {
	var id [16]byte
	ids.last++
	binary.BigEndian.PutUint64(id[:], ids.series)
	binary.BigEndian.PutUint64(id[8:], ids.last)
	return AppendGUID(b, id)
}

// GUIDBytes is the length of a GUID as text.
const GUIDBytes = 36

// AppendGUID appends id in the usual five groups of hexadecimal digits.
func AppendGUID(b []byte, id [16]byte) []byte {
	b = append(hex.AppendEncode(b, id[:4]), '-')
	for i := 4; i < 10; i += 2 {
		b = append(hex.AppendEncode(b, id[i:i+2]), '-')
	}
	return hex.AppendEncode(b, id[10:])
}
