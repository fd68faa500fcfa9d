package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"strake/internal/loop"
	"strake/internal/names"
	"strake/internal/socket"
)

// Network makes connections. Simulations and fault injection supply their own.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)

	// Loops returns the loops for an endpoint on this network. Each endpoint asks once.
	Loops() *loop.Group
}

// keepAlive finds the idle connections of peers that have vanished. Links watch their
// own calls, and at Go's 15 s the probes of a full mesh outnumber the heartbeats.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 3 * time.Minute}

// TCP is the real network. With TLS set, both ends use it.
type TCP struct{ TLS *tls.Config }

// Loops implements Network.
func (TCP) Loops() *loop.Group { return loop.Shared() }

// Listen implements Network.
func (t TCP) Listen(addr string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{Control: socket.Prepare, KeepAliveConfig: keepAlive}).Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	listener = socket.Listener(listener)
	if t.TLS != nil {
		listener = secureListener{listener, t.TLS}
	}
	return listener, nil
}

// Dial implements Network. A TLS handshake happens with the first write.
func (t TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{Control: socket.Prepare, KeepAliveConfig: keepAlive}
	conn, err := names.System.Dialling(dialer.DialContext)(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	conn = socket.Adopt(conn)
	if t.TLS == nil {
		return conn, nil
	}
	config := t.TLS
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	return tls.Client(conn, config), nil
}
