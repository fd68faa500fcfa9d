package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"strake/internal/experiment"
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

// tcpOnly makes nodes on one machine call each other by TCP, as they would on several. It is off because that takes about 4% more
// processor time. Turn it on to compare one machine's figures with those of many. See journal/one-machine.md.
var tcpOnly = experiment.New("tcp-only")

// TCP is the real network. With TLS set, both ends use it. Calls to a loopback address take package socket's shortcut, where there is one.
type TCP struct{ TLS *tls.Config }

// Loops implements Network.
func (TCP) Loops() *loop.Group { return loop.Shared() }

// Listen implements Network.
func (t TCP) Listen(addr string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{Control: socket.Prepare, KeepAliveConfig: keepAlive}).Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	listener = socket.Listener(socket.WithShortcut(listener))
	if t.TLS != nil {
		listener = secureListener{listener, t.TLS}
	}
	return listener, nil
}

// Dial implements Network. A TLS handshake happens with the first write.
func (t TCP) Dial(ctx context.Context, addr string) (conn net.Conn, err error) {
	if !(experiment.Built && tcpOnly.On()) {
		conn = socket.DialShortcut(addr)
	}
	if conn == nil {
		dialer := net.Dialer{Control: socket.Prepare, KeepAliveConfig: keepAlive}
		if conn, err = names.System.Dialling(dialer.DialContext)(ctx, "tcp", addr); err != nil {
			return nil, err
		}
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
