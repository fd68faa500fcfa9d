package blob

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"

	"strake/internal/frontend/rest"
)

// Metadata's names keep their case, and package http changes that of every header. So the connections
// to outside hosts are tapped above TLS, and the names are put back as they arrived.

// caseKeeper is a transport whose answers have their metadata under the names that the host sent.
type caseKeeper struct{ tapped *http.Transport }

// tap is a connection that copies what it reads to a recording, if it has one.
type tap struct {
	net.Conn
	to atomic.Pointer[recording]
}

// recording is the start of an answer. The transport's limit on headers bounds it.
type recording struct {
	mu   sync.Mutex
	text strings.Builder
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

func tapping(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &tap{Conn: conn}, nil
	}
}

func (t *tap) Read(b []byte) (int, error) {
	n, err := t.Conn.Read(b)
	if r := t.to.Load(); r != nil {
		r.mu.Lock()
		r.text.Write(b[:n])
		r.mu.Unlock()
	}
	return n, err
}

// RoundTrip implements http.RoundTripper.
func (k caseKeeper) RoundTrip(r *http.Request) (*http.Response, error) {
	var start recording
	var conn *tap
	answer, err := k.tapped.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			conn = got.Conn.(*tap)
			conn.to.Store(&start)
		},
	})))
	if err != nil {
		return nil, err
	}
	conn.to.CompareAndSwap(&start, nil) // After an answer with no body, another request may have the connection already.
	start.respell(answer.Header)
	return answer, nil
}

// respell gives each name of metadata its first spelling, since the recording may go on into the body.
func (r *recording) respell(header http.Header) {
	r.mu.Lock()
	defer r.mu.Unlock()
	done := map[string]bool{}
	for line := range strings.Lines(r.text.String()) {
		sent, _, _ := strings.Cut(line, ":")
		if !rest.HasPrefixFold(sent, rest.MetadataPrefix) {
			continue
		}
		if name := http.CanonicalHeaderKey(sent); !done[name] && header[name] != nil {
			values := header[name]
			delete(header, name)
			header[sent], done[name] = values, true
		}
	}
}
