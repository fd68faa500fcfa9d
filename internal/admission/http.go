package admission

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"
)

// A port that ServeHTTP answers on has room for this many connections, of which two thirds may be anonymous.
const maxHTTPConnections = 768

// ServeHTTP is server.Serve, with TLS if there is a config. A connection is anonymous, and so may be
// closed to make room for another, until a handler calls Trust.
func ServeHTTP(server *http.Server, inner net.Listener, config *tls.Config) error {
	limit := min(maxHTTPConnections, httpShare.Descriptors())
	inner = netutil.LimitListener(inner, limit)
	if config != nil {
		inner = tls.NewListener(inner, config)
	}
	anonymous := NewConnections(limit*2/3, limit*2/3)
	var members sync.Map
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		plain := c
		if secured, ok := c.(*tls.Conn); ok { // Closing that would write to it.
			plain = secured.NetConn()
		}
		member := anonymous.Admit(plain)
		members.Store(c, member)
		return context.WithValue(ctx, memberKey{}, member)
	}
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			member, _ := members.LoadAndDelete(c)
			member.(*Connection).Leave()
		}
	}
	return server.Serve(inner)
}

type memberKey struct{}

// Trust says that r has shown a credential, if it came by a port of ServeHTTP.
func Trust(r *http.Request) {
	if member, ok := r.Context().Value(memberKey{}).(*Connection); ok {
		member.Leave()
	}
}

// handshakeCost is a fifth of what a handshake takes, so that several fit in a round. At one a round, a busy
// server that hundreds of routers had dialled dropped most of them, and its logs could reach no new replica.
const handshakeCost = quantum / 5

// Handshakes returns settings under which each TLS handshake waits its turn, as the tenant's work. They come in
// bursts: clients open connections when answers are slow, and every front-end dials a hot range's new owner at once.
func (c *Controller) Handshakes(config *tls.Config, tenant string) *tls.Config {
	config = config.Clone()
	if config != nil {
		// This is called between the client's first message and the work, so a slow client delays nobody.
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return nil, c.Admit(hello.Context(), Work{Class: Bulk, Tenant: tenant, Cost: int64(handshakeCost), Deadline: time.Now().Add(MaxWait)})
		}
	}
	return config
}
