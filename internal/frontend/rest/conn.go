package rest

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"strake/internal/lobby"
	"strake/internal/socket"
)

// lingerTimeout bounds how long a closing connection listens to a client that is still sending.
const lingerTimeout = 10 * time.Second

type listener struct {
	net.Listener
	tls   *tls.Config
	crowd *crowd
}

func (l listener) Accept() (net.Conn, error) {
	const pauseAfterError = 50 * time.Millisecond
	inner, err := l.Listener.Accept()
	for err != nil && !errors.Is(err, net.ErrClosed) { // Running out of descriptors passes.
		time.Sleep(pauseAfterError)
		inner, err = l.Listener.Accept()
	}
	if err != nil {
		return nil, err
	}
	peer, _ := netip.ParseAddrPort(inner.RemoteAddr().String()) // Without one, a peer is trusted with nothing.
	inner = socket.Adopt(inner)
	c := &conn{Conn: inner, beneath: inner, peer: peer.Addr().Unmap()}
	if l.tls != nil {
		c.Conn = tls.Server(inner, l.tls)
	}
	l.crowd.admit(c)
	return c, nil
}

type conn struct {
	net.Conn
	beneath  net.Conn // Without any TLS.
	peer     netip.Addr
	standing lobby.Place
	activity activity
	account  atomic.Pointer[string] // That of the last valid signature that it carried, if any.
	exchange *exchange              // While a request is being answered.
	unread   atomic.Bool            // The client may still be sending the request that has been answered.
}

// Close first lets a client finish sending a request that was refused early.
// Closing with bytes unread resets the connection, and the client would see that
// in place of the refusal.
func (c *conn) Close() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok && c.unread.Swap(false) {
		if half.CloseWrite() == nil && c.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
			_, _ = io.Copy(io.Discard, c.Conn) // However that ends, the connection is closed.
		}
	}
	return c.Conn.Close()
}

// signedFor notes whose connection it is.
func (c *conn) signedFor(account string) {
	if c.owner() != account {
		c.account.Store(new(strings.Clone(account)))
	}
}

// owner is the connection's account, or "" for a stranger.
func (c *conn) owner() string {
	if account := c.account.Load(); account != nil {
		return *account
	}
	return ""
}
