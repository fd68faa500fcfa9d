//go:build net_http

package rest

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"time"
)

// This carries the services over net/http, to measure against. It cannot keep the
// case of the names of metadata, which net/http changes before a handler sees them.
func init() {
	alternative = func(s *Server, ctx context.Context, service Service, listener net.Listener) error {
		server := &http.Server{ReadHeaderTimeout: maxStall, IdleTimeout: idleTimeout}
		server.Handler = http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
			start, x := time.Now(), s.exchanges.Get().(*exchange)
			r, w := &x.request, &x.response
			peer, _ := netip.ParseAddrPort(in.RemoteAddr)
			*r = Request{
				Service: service.Kind, Method: in.Method, Version: LatestVersion, ID: string(s.appendRequestID(x.head[:0])),
				Headers: append(r.Headers[:0], Field{"Host", in.Host}), Params: r.Params[:0],
				ContentLength: in.ContentLength, Peer: peer.Addr(), server: s, ctx: s.deadlines.at(start), body: in.Body,
			}
			for name, values := range in.Header {
				r.Headers = append(r.Headers, Field{name, values[0]})
			}
			s.answer(&service, w, r, in.RequestURI, "")
			if w.download != nil || in.Method == http.MethodHead {
				w.SetInt("Content-Length", w.length)
			} else {
				w.SetInt("Content-Length", int64(len(w.content())))
			}
			for name, value := range w.Headers() {
				out.Header()[name] = []string{string(value)}
			}
			if out.WriteHeader(w.status()); w.download != nil {
				_, _ = w.download.WriteTo(out)
			} else {
				_, _ = out.Write(w.content())
			}
			s.counters[service.Kind].record(w.status(), time.Since(start), 0, 0)
			s.memory.Release(r.reserved)
			w.Reset()
			s.exchanges.Put(x)
		})
		context.AfterFunc(ctx, func() { server.Close() })
		if err := server.Serve(listener); ctx.Err() == nil {
			return err
		}
		return nil
	}
}
