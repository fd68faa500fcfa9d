package rpc

import (
	"context"
	"crypto/tls"
	"net"
)

// Network makes connections. Simulations and fault injection supply their own.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// TCP is the real network. With TLS set, both ends use it.
type TCP struct{ TLS *tls.Config }

// Listen implements Network.
func (t TCP) Listen(addr string) (net.Listener, error) {
	if t.TLS != nil {
		return tls.Listen("tcp", addr, t.TLS)
	}
	return net.Listen("tcp", addr)
}

// Dial implements Network.
func (t TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if t.TLS != nil {
		return (&tls.Dialer{Config: t.TLS}).DialContext(ctx, "tcp", addr)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}
