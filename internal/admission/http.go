package admission

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"
)

// A port that ServeHTTP answers on has room for this many anonymous connections, and at least this many more.
const maxAnonymous, minTrusted = 512, 256

// ServeHTTP is server.Serve, with TLS if there is a config. A connection is anonymous, and so may be
// closed to make room for another, until a handler calls Trust.
func ServeHTTP(server *http.Server, inner net.Listener, config *tls.Config) error {
	inner = listener{netutil.LimitListener(inner, maxAnonymous+minTrusted), NewConnections(maxAnonymous, maxAnonymous)}
	if config != nil {
		inner = tls.NewListener(inner, config)
	}
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if secured, ok := c.(*tls.Conn); ok {
			c = secured.NetConn()
		}
		return context.WithValue(ctx, connKey{}, c)
	}
	return server.Serve(inner)
}

// handshakeCost is a fifth of what a handshake takes, so that several fit in a round. At one a round, a busy
// server that hundreds of routers had dialled dropped most of them, and its logs could reach no new replica.
const handshakeCost = quantum / 5

// Handshakes returns settings under which each TLS handshake waits its turn, as the tenant's work. They come in
// bursts: clients open connections when answers are slow, and every front-end dials a hot range's new owner at once.
func (c *Controller) Handshakes(config *tls.Config, tenant string) *tls.Config {
	if config = config.Clone(); config != nil {
		// This is called between the client's first message and the work, so a slow client delays nobody.
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return nil, c.Admit(hello.Context(), Work{Class: Bulk, Tenant: tenant, Cost: int64(handshakeCost), Deadline: time.Now().Add(maxWait)})
		}
	}
	return config
}

// Trust says that r has shown a credential, if it came by a port of ServeHTTP.
func Trust(r *http.Request) {
	if c, ok := r.Context().Value(connKey{}).(*conn); ok {
		c.member.Leave()
	}
}

type connKey struct{}

type listener struct {
	net.Listener
	anonymous *Connections
}

func (l listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &conn{inner, l.anonymous.Admit(inner)}, nil
}

type conn struct {
	net.Conn
	member *Connection
}

func (c *conn) Close() error {
	c.member.Leave()
	return c.Conn.Close()
}
