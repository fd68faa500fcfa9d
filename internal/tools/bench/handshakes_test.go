package bench

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"strake/test/must"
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

func TestAStallWithinTheReserveNeedsNoHandshake(t *testing.T) {
	const reserve = 20
	var hellos atomic.Int64
	var stalled sync.WaitGroup
	stalled.Add(reserve)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { stalled.Done(); stalled.Wait() }))
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { hellos.Add(1); return nil, nil }}
	server.StartTLS()
	defer server.Close()
	r := must.Get(newRunner(t.Context(), Options{
		Frontends: []Frontend{{Blob: server.URL, Queue: server.URL, Table: server.URL}}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
		Shards: 1, AttemptTimeout: time.Minute, Connections: reserve * int(serviceCount),
	}))
	defer r.close()
	l, stop := r.frontends[0].listeners[blobService], r.watchFrontends()
	for l.isShort() {
		time.Sleep(reserveInterval)
	}
	stop()
	before := hellos.Load()
	var requests sync.WaitGroup
	for range reserve {
		requests.Go(func() {
			if _, err := l.exchange(r.newCaller(), &request{method: http.MethodGet, path: []byte("/")}, time.Now(), false); err != nil {
				t.Error(err)
				stalled.Done()
			}
		})
	}
	if requests.Wait(); hellos.Load() != before {
		t.Errorf("%d handshakes were made during the stall", hellos.Load()-before)
	}
}
