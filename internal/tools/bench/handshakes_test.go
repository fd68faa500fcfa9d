package bench

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestRequestsDoNotPileUpHandshakesAtASlowFrontend(t *testing.T) {
	const requests = 10
	var hellos atomic.Int64
	released := make(chan struct{})
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		hellos.Add(1)
		<-released
		return nil, nil
	}}
	server.StartTLS()
	defer server.Close()
	f, err := newFrontend(Frontend{Blob: server.URL, Queue: server.URL, Table: server.URL}, server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	outcomes := make(chan error, requests)
	for range requests {
		go func() {
			c := (&runner{options: Options{AttemptTimeout: time.Minute}}).newCaller()
			_, err := f.listeners[blobService].exchange(c, &request{method: http.MethodGet, path: []byte("/")}, time.Now(), false)
			outcomes <- err
		}()
	}
	for range requests - maxHandshakes {
		if err := <-outcomes; !errors.Is(err, errNoConnection) {
			t.Errorf("a request that had to wait got %v", err)
		}
	}
	close(released)
	for range maxHandshakes {
		if err := <-outcomes; err != nil {
			t.Error(err)
		}
	}
	if hellos.Load() != maxHandshakes {
		t.Errorf("%d handshakes were begun", hellos.Load())
	}
}
