package rest

import (
	"net/http"
	"time"

	"strake/internal/trace"
	"strake/internal/traffic"
)

// SpanExporter is given each request that has a good credential and a traceparent. It must not block, nor keep the request.
type SpanExporter interface {
	Export(traceparent, tracestate string, r *traffic.Request)
}

// unknownOperations name the requests that were refused before they were routed, as for a wrong signature.
var unknownOperations = map[Kind]string{Blob: "UnknownBlobRequest", Queue: "UnknownQueueRequest", Table: "UnknownTableRequest"}

// Labels say what a request is counted as.
type Labels struct{ operation, resource string }

// Set takes a constant for the operation, and a container, a table or a queue whose name has been checked.
// Either may be empty. The first of each stands, since one operation may be built on another.
func (l *Labels) Set(operation, resource string) {
	if l.operation == "" {
		l.operation = operation
	}
	if l.resource == "" {
		l.resource = resource
	}
}

// loggedPath is searched for a signature only if it is recorded, which few are.
type loggedPath string

func (p *loggedPath) String() string { return withoutSignature(string(*p)) }

// count comes before the response is sent, so that a client which has its answer finds it counted.
func (s *Server) count(c *call, took time.Duration) {
	r, w, n := &c.request, &c.response, &c.counted
	if r.Labels.operation == "" {
		r.Labels.operation = unknownOperations[r.Service]
	}
	if admission, client := r.exchange.Waited(); admission > 0 || client > 0 {
		r.state.Trace.Add(trace.Admission, admission)
		r.state.Trace.Add(trace.Client, client)
	}
	n.Service, n.Operation, n.Account, n.Resource = string(r.Service), r.Labels.operation, r.Account, r.Labels.resource
	n.Began, n.Took, n.Status, n.BytesIn, n.BytesOut = r.exchange.HeadRead(), max(0, took), w.status(), r.exchange.Received(), 0
	n.ID, n.Method, n.Path, n.Code, n.Client, n.Trace = r.ID, r.Method, (*loggedPath)(&r.RawPath), w.code, r.Peer, r.state.Trace
	if w.download == nil && r.Method != http.MethodHead {
		n.BytesOut = int64(len(w.content()))
	}
	s.Meter.Count(n)
	if s.Spans != nil && r.state.Tenant != "" {
		if parent := r.Header("traceparent"); parent != "" {
			s.Spans.Export(parent, r.ListHeader("tracestate"), n)
		}
	}
}

// countRest adds the bytes of a download, and those of a body that the handler left unread.
func (s *Server) countRest(c *call, sent int64) {
	if in, out := c.request.exchange.Received()-c.counted.BytesIn, max(0, sent-c.counted.BytesOut); in > 0 || out > 0 {
		s.Meter.CountBytes(c.counted.Name, in, out)
	}
}
