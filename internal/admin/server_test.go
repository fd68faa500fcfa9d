package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestWhoIsAnswered(t *testing.T) {
	for name, tc := range map[string]struct {
		token, url, header, value string
		want                      int
	}{
		"local, by address":      {"", "http://127.0.0.1:10003/", "", "", http.StatusOK},
		"local, from own page":   {"", "http://localhost:10003/", "Origin", "http://localhost:10003", http.StatusOK},
		"local, by rebound name": {"", "http://evil.example:10003/", "", "", http.StatusForbidden},
		"local, from other page": {"", "http://127.0.0.1:10003/", "Origin", "http://evil.example", http.StatusForbidden},
		"no credential":          {"secret", "http://node/debug/pprof/", "", "", http.StatusUnauthorized},
		"metrics are private":    {"secret", "http://node/metrics", "", "", http.StatusUnauthorized},
		"wrong credential":       {"secret", "http://node/", "Authorization", "Bearer guess", http.StatusUnauthorized},
		"bearer token":           {"secret", "http://node/", "Authorization", "Bearer secret", http.StatusOK},
		"password":               {"secret", "http://node/", "Authorization", "Basic OnNlY3JldA==", http.StatusOK},
		"liveness is public":     {"secret", "http://node/healthz", "", "", http.StatusOK},
		"readiness is public":    {"secret", "http://node/readyz", "", "", http.StatusServiceUnavailable},
	} {
		request, response := httptest.NewRequest(http.MethodGet, tc.url, nil), httptest.NewRecorder()
		if tc.header != "" {
			request.Header.Set(tc.header, tc.value)
		}
		page := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
		health := func() Health { return Health{Waiting: "a range map"} }
		newHandler(ServerConfig{Token: tc.token, Health: health, Dashboard: page, Metrics: page}).ServeHTTP(response, request)
		if response.Code != tc.want {
			t.Errorf("%s: got %d, want %d", name, response.Code, tc.want)
		}
	}
}
