package rpctest

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"time"
)

// pipe is one direction of a connection. Writing to it never blocks.
type pipe struct {
	route   route
	changed chan struct{}

	mu     sync.Mutex
	buffer bytes.Buffer
	ended  bool
}

func newPipe(r route) *pipe { return &pipe{route: r, changed: make(chan struct{}, 1)} }

func (p *pipe) put(b []byte, end bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.ended {
		p.buffer.Write(b)
		p.ended = end
	}
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

func (p *pipe) take(b []byte) (n int, ended bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	n, _ = p.buffer.Read(b) // Its only error says that n is 0.
	return n, p.ended
}

type conn struct {
	network *Network
	in, out *pipe
	closed  chan struct{}
	closing sync.Once

	mu       sync.Mutex
	deadline time.Time // For reads that begin after it is set.
}

func newConn(network *Network, in, out *pipe) *conn {
	return &conn{network: network, in: in, out: out, closed: make(chan struct{})}
}

func (c *conn) Read(b []byte) (int, error) {
	var expired <-chan time.Time
	c.mu.Lock()
	if !c.deadline.IsZero() {
		expired = time.After(time.Until(c.deadline))
	}
	c.mu.Unlock()
	for !c.isClosed() {
		wake := c.network.obstacle(c.in.route)
		if wake == nil {
			if n, ended := c.in.take(b); n > 0 {
				return n, nil
			} else if ended {
				return 0, io.EOF
			}
			wake = c.in.changed
		}
		select {
		case <-wake:
		case <-c.closed:
		case <-expired:
			return 0, os.ErrDeadlineExceeded
		}
	}
	return 0, net.ErrClosed
}

func (c *conn) Write(b []byte) (int, error) {
	if c.isClosed() {
		return 0, net.ErrClosed
	}
	c.out.put(b, false)
	return len(b), nil
}

func (c *conn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *conn) Close() error {
	c.closing.Do(func() {
		close(c.closed)
		c.in.put(nil, true)
		c.out.put(nil, true)
	})
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = t
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error { return c.SetDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error  { return nil }
func (c *conn) LocalAddr() net.Addr               { return address(c.out.route.from) }
func (c *conn) RemoteAddr() net.Addr              { return address(c.out.route.to) }
