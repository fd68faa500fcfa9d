// Package memnet is a network inside one process, for tests. It blocks only on
// condition variables and channels, so it works in a testing/synctest bubble.
//
// As with TCP, a connection delivers bytes in order, a dial to an address where
// nobody listens is refused at once, and a cut is silence rather than an error.
package memnet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"strake/internal/rpc"
)

// Network connects hosts, each named by the one address that it listens on.
type Network struct {
	mu        sync.Mutex
	changed   sync.Cond // A cut or a listener has changed.
	listeners map[string]*listener
	conns     map[*conn]bool
	cut       func(from, to string) bool
}

// New returns a network with no cuts.
func New() *Network {
	n := &Network{listeners: map[string]*listener{}, conns: map[*conn]bool{}}
	n.changed.L = &n.mu
	return n
}

// Host returns the network as the host with that address sees it.
func (n *Network) Host(addr string) rpc.Network { return host{n, addr} }

// Cut holds back whatever is sent between hosts for which blocked is true, in
// place of any earlier cut. With nil it heals the network, and what was held arrives.
func (n *Network) Cut(blocked func(from, to string) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = blocked
	n.changed.Broadcast()
	for c := range n.conns {
		c.readable.Broadcast()
	}
}

// Isolate cuts one host off from all the others.
func (n *Network) Isolate(addr string) {
	n.Cut(func(from, to string) bool { return from == addr || to == addr })
}

func (n *Network) blocked(from, to string) bool { return n.cut != nil && n.cut(from, to) }

type address string

func (address) Network() string  { return "memory" }
func (a address) String() string { return string(a) }

type host struct {
	*Network
	addr string
}

func (h host) Listen(addr string) (net.Listener, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.listeners[addr] != nil {
		return nil, fmt.Errorf("%s is in use", addr)
	}
	h.listeners[addr] = &listener{network: h.Network, addr: addr}
	return h.listeners[addr], nil
}

func (h host) Dial(ctx context.Context, addr string) (net.Conn, error) {
	defer context.AfterFunc(ctx, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.changed.Broadcast()
	})()
	h.mu.Lock()
	defer h.mu.Unlock()
	for h.blocked(h.addr, addr) || h.blocked(addr, h.addr) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		h.changed.Wait()
	}
	l := h.listeners[addr]
	if l == nil {
		return nil, fmt.Errorf("%s refused the connection", addr)
	}
	near, far := h.newConn(h.addr), h.newConn(addr)
	near.other, far.other = far, near
	l.backlog = append(l.backlog, far)
	h.changed.Broadcast()
	return near, nil
}

type listener struct {
	network *Network
	addr    string
	backlog []*conn
	closed  bool
}

func (l *listener) Addr() net.Addr { return address(l.addr) }

func (l *listener) Accept() (net.Conn, error) {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for len(l.backlog) == 0 && !l.closed {
		l.network.changed.Wait()
	}
	if l.closed {
		return nil, net.ErrClosed
	}
	c := l.backlog[0]
	l.backlog = l.backlog[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if !l.closed {
		l.closed = true
		delete(l.network.listeners, l.addr)
		for _, c := range l.backlog {
			c.close()
		}
		l.network.changed.Broadcast()
	}
	return nil
}

// conn is one end of a connection. Writes never block.
type conn struct {
	network  *Network
	addr     string
	other    *conn
	readable sync.Cond
	inbox    bytes.Buffer
	closed   bool
	deadline time.Time
}

func (n *Network) newConn(addr string) *conn {
	c := &conn{network: n, addr: addr}
	c.readable.L = &n.mu
	n.conns[c] = true
	return c
}

func (c *conn) Read(b []byte) (int, error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for {
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case !c.deadline.IsZero() && !time.Now().Before(c.deadline):
			return 0, os.ErrDeadlineExceeded
		case c.network.blocked(c.other.addr, c.addr):
		case c.inbox.Len() > 0:
			return c.inbox.Read(b)
		case c.other.closed:
			return 0, io.EOF
		}
		c.readable.Wait()
	}
}

func (c *conn) Write(b []byte) (int, error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	c.other.readable.Broadcast()
	return c.other.inbox.Write(b)
}

func (c *conn) Close() error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	c.closed = true
	delete(c.network.conns, c)
	c.readable.Broadcast()
	c.other.readable.Broadcast()
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if c.deadline = deadline; !deadline.IsZero() {
		time.AfterFunc(time.Until(deadline), func() {
			c.network.mu.Lock()
			defer c.network.mu.Unlock()
			c.readable.Broadcast()
		})
	}
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *conn) SetWriteDeadline(time.Time) error     { return nil }
func (c *conn) LocalAddr() net.Addr                  { return address(c.addr) }
func (c *conn) RemoteAddr() net.Addr                 { return address(c.other.addr) }
