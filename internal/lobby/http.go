package lobby

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"golang.org/x/net/netutil"
)

// A port that Serve answers on has room for this many connections in its lobby, and at least this many more.
const maxStrangers, minTrusted = 512, 256

// Serve is server.Serve, with TLS if there is a config. Connections stay in a lobby
// until a handler calls Trust.
func Serve(server *http.Server, inner net.Listener, config *tls.Config) error {
	inner = listener{netutil.LimitListener(inner, maxStrangers+minTrusted), New(maxStrangers)}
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

// Trust lets the connection that r came by out of its lobby, if it is in one.
func Trust(r *http.Request) {
	if c, ok := r.Context().Value(connKey{}).(*conn); ok {
		c.lobby.Leave(&c.place)
	}
}

type connKey struct{}

type listener struct {
	net.Listener
	lobby *Lobby
}

func (l listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: inner, lobby: l.lobby}
	l.lobby.MakeRoom()
	l.lobby.Enter(&c.place, inner)
	return c, nil
}

type conn struct {
	net.Conn
	lobby *Lobby
	place Place
}

func (c *conn) Close() error {
	c.lobby.Leave(&c.place)
	return c.Conn.Close()
}
