package admin

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strings"
	"time"
)

// ServerConfig describes a node's admin port.
type ServerConfig struct {
	// Token is the credential for all but the health checks, given as a bearer
	// token or as the password of basic authentication. Without one, only programs
	// and pages on this machine are answered.
	Token  string
	TLS    *tls.Config // Nil for plain HTTP.
	Health func() Health
	Log    *slog.Logger
}

// Serve answers on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, config ServerConfig) error {
	server := &http.Server{
		Handler:           newHandler(config),
		ReadHeaderTimeout: 5 * time.Second,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(config.Log.Handler(), slog.LevelDebug),
	}
	if config.TLS != nil {
		listener = tls.NewListener(listener, config.TLS)
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func newHandler(config ServerConfig) http.Handler {
	private := http.NewServeMux()
	private.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(config.Health()) // A client that has gone needs no answer.
	})
	private.HandleFunc("/debug/pprof/", pprof.Index)
	private.HandleFunc("/debug/pprof/profile", pprof.Profile)
	private.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	private.HandleFunc("/debug/pprof/trace", pprof.Trace)

	all := http.NewServeMux()
	all.Handle("/", guard(config.Token, private))
	all.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	all.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if config.Health().Waiting != "" {
			http.Error(w, "not ready", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return all
}

func guard(token string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case token == "" && !isLoopback((&url.URL{Host: r.Host}).Hostname()):
			// A stray page can point a name of its own at 127.0.0.1.
			http.Error(w, "this port answers only to localhost", http.StatusForbidden)
		case !sameOrigin(r):
			http.Error(w, "requests from other sites are refused", http.StatusForbidden)
		case token != "" && subtle.ConstantTimeCompare([]byte(credential(r)), []byte(token)) != 1:
			w.Header().Set("WWW-Authenticate", `Basic realm="strake"`)
			http.Error(w, "give the admin_token from cluster.json as the password, or as a bearer token", http.StatusUnauthorized)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func sameOrigin(r *http.Request) bool {
	origin := r.Header.Get("Origin")
	if origin == "" {
		return true
	}
	parsed, err := url.Parse(origin)
	return err == nil && parsed.Host == r.Host
}

func credential(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}
