package blob

import (
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"strake/internal/frontend/rest"
	"strake/test/must"
)

// sendsMetadata names its metadata by the path. Its body, if it is asked for one, spells that otherwise.
func sendsMetadata(w http.ResponseWriter, r *http.Request) {
	name := r.URL.Path[1:]
	w.Header()["x-ms-meta-"+name], w.Header()["X-MS-META-lower"], w.Header()["X-Ms-Meta-Capital"] = []string{"1"}, []string{"2"}, []string{"3"}
	if r.URL.Query().Has("body") {
		fmt.Fprintf(w, "x-ms-meta-%s: 4\r\nx-ms-meta-CAPITAL: 5\r\nx-ms-meta-other: 6\r\n", strings.ToUpper(name))
	}
}

// tunnelling is a proxy that leads only to one host, for one user.
func tunnelling(t *testing.T, to string, tunnels *atomic.Int64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Host != to || r.Header.Get("Proxy-Authorization") != "Basic dXNlcjp3b3Jk" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		tunnels.Add(1)
		far := must.Get(net.Dial("tcp", to))
		near, _, err := http.NewResponseController(w).Hijack()
		must.Succeed(t, err)
		defer near.Close()
		fmt.Fprint(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			defer far.Close()
			_, _ = io.Copy(far, near)
		}()
		_, _ = io.Copy(near, far)
	}
}

func TestMetadataFromOutsideKeepsTheCaseOfItsNames(t *testing.T) {
	var tunnels atomic.Int64
	plain, secure := httptest.NewServer(http.HandlerFunc(sendsMetadata)), httptest.NewTLSServer(http.HandlerFunc(sendsMetadata))
	tunnel := tunnelling(t, secure.Listener.Addr().String(), &tunnels)
	plainProxy, secureProxy := httptest.NewServer(tunnel), httptest.NewTLSServer(tunnel)
	for _, server := range []*httptest.Server{plain, secure, plainProxy, secureProxy} {
		defer server.Close()
	}
	through := func(via *httptest.Server, password string) *http.Client {
		var address *url.URL
		if via != nil {
			address = must.Get(url.Parse(via.URL))
			address.User = url.UserPassword("user", password)
		}
		client := newFetchClient(http.ProxyURL(address), secure.Client().Transport.(*http.Transport).TLSClientConfig)
		t.Cleanup(client.Transport.(caseKeeper).tapped.CloseIdleConnections)
		return client
	}
	for name, route := range map[string]struct{ to, via *httptest.Server }{
		"http": {plain, nil}, "https": {secure, nil}, "proxy": {secure, plainProxy}, "https proxy": {secure, secureProxy},
	} {
		client, before := through(route.via, "word"), tunnels.Load()
		var fetching sync.WaitGroup
		for worker := range 4 {
			fetching.Go(func() {
				for i := range 20 { // So connections are used again.
					sent := fmt.Sprintf("WaybillNumber%d_%d", worker, i)
					answer := must.Get(client.Get(route.to.URL + "/" + sent + []string{"", "?body"}[i%2]))
					must.Get(io.ReadAll(answer.Body))
					answer.Body.Close()
					got := maps.Collect(rest.Metadata(must.Get(propertiesIn(answer.Header, nil)).Metadata).All())
					if !maps.Equal(got, map[string]string{sent: "1", "lower": "2", "Capital": "3"}) {
						t.Errorf("by %s, %s has become %v", name, sent, got)
					}
				}
			})
		}
		fetching.Wait()
		if proxied := tunnels.Load() > before; proxied != (route.via != nil) {
			t.Errorf("by %s, it is %t that a proxy was used", name, proxied)
		}
	}
	if _, err := through(plainProxy, "wrong").Get(secure.URL + "/a"); err == nil || !strings.Contains(err.Error(), "the proxy has answered 407") {
		t.Errorf("a proxy's refusal gave %v", err)
	}
}

func TestAnOutsideHostsCertificateIsChecked(t *testing.T) {
	host := httptest.NewTLSServer(http.HandlerFunc(sendsMetadata))
	defer host.Close()
	if _, err := newFetchClient(http.ProxyURL(nil), new(tls.Config)).Get(host.URL + "/a"); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("an unknown authority gave %v", err)
	}
}
