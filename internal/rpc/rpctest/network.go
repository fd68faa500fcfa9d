// Package rpctest is a network in memory, for tests that run in virtual time.
//
// Its connections behave as TCP's do: bytes arrive in order, and a cut holds
// them back rather than losing them, so they may arrive long after they were sent.
package rpctest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/loop"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// Anywhere stands for every address in Cut and in a Filter.
const Anywhere = "*"

// Network joins endpoints.
type Network struct {
	mu         sync.Mutex
	listeners  map[string]*listener
	pipes      []*pipe // Those that somebody may yet read, oldest first.
	filters    []Filter
	mended     chan struct{} // Closed, and replaced, whenever a cut ends.
	handshakes map[string]time.Duration
	links      map[string]*link // Those that are narrow.
	latency    func(from, to string) time.Duration
}

type route struct{ from, to string }

// NewNetwork makes a network without faults.
func NewNetwork() *Network {
	return &Network{listeners: map[string]*listener{}, handshakes: map[string]time.Duration{}, links: map[string]*link{}, mended: make(chan struct{})}
}

// Endpoint makes an endpoint that listens at addr, in place of any earlier one,
// until it is closed or the test ends.
func (n *Network) Endpoint(t testing.TB, addr string, beforeListening ...func(*rpc.Endpoint)) *rpc.Endpoint {
	endpoint := rpc.NewEndpoint(addr, host{n, addr}, slog.New(slog.DiscardHandler))
	for _, setUp := range beforeListening {
		setUp(endpoint)
	}
	if err := endpoint.Listen(addr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(endpoint.Close)
	return endpoint
}

// Host is the network as addr sees it. It may listen at any address, and what it dials comes from addr.
func (n *Network) Host(addr string) rpc.Network { return host{n, addr} }

func (n *Network) connect(from, to string) (there, back *pipe) {
	there, back = newPipe(route{from, to}), newPipe(route{to, from})
	there.reverse, back.reverse, there.fromDialler = back, there, true
	n.mu.Lock()
	defer n.mu.Unlock()
	there.heldUntil = time.Now().Add(n.handshakes[to])
	n.pipes = append(n.pipes, there, back)
	return there, back
}

func (n *Network) forget(unread *pipe) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pipes = slices.DeleteFunc(n.pipes, func(p *pipe) bool { return p == unread })
}

// host is the network as one address sees it.
type host struct {
	network *Network
	addr    string
}

func (host) Loops() *loop.Group { return loop.New() }

func (h host) Listen(addr string) (net.Listener, error) {
	l := &listener{addr: addr, incoming: make(chan net.Conn), closed: make(chan struct{})}
	h.network.mu.Lock()
	defer h.network.mu.Unlock()
	h.network.listeners[addr] = l
	return l, nil
}

func (h host) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if err := h.network.awaitOpen(ctx, h.addr, addr); err != nil {
		return nil, err
	}
	h.network.mu.Lock()
	l := h.network.listeners[addr]
	h.network.mu.Unlock()
	if l != nil && !wait.Closed(l.closed) {
		there, back := h.network.connect(h.addr, addr)
		select {
		case l.incoming <- newConn(h.network, there, back):
			return newConn(h.network, back, there), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.closed:
		}
	}
	return nil, fmt.Errorf("dial %s: connection refused", addr)
}

type listener struct {
	addr     string
	incoming chan net.Conn
	closed   chan struct{}
	closing  sync.Once
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.incoming:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return address(l.addr) }

type address string

func (address) Network() string  { return "memory" }
func (a address) String() string { return string(a) }
