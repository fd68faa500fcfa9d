//go:build scale

package scale

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"testing"

	"strake/internal/rpc"
	"strake/internal/socket"
	"strake/test/must"
)

// network is TCP for thousands of nodes in one process, which may have only 20,000 open files.
// A leader takes three for each node. So the nodes share one listener, and calls within the process use no socket.
type network struct {
	rpc.TCP
	listeners sync.Map // From a node's address to its *listener.

	mu       sync.Mutex
	accepted []net.Conn
}

// newNetwork accepts connections to the port at every address of the loopback device.
func newNetwork(t *testing.T, port int) *network {
	config := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, raw syscall.RawConn) error {
		var bindErr error
		err := raw.Control(func(fd uintptr) { bindErr = syscall.BindToDevice(int(fd), "lo") })
		return errors.Join(err, bindErr)
	}}
	shared, n := socket.Listener(must.Get(config.Listen(t.Context(), "tcp4", fmt.Sprint(":", port)))), new(network)
	var accepting sync.WaitGroup
	accepting.Go(func() {
		if err := n.distribute(shared); t.Context().Err() == nil {
			t.Errorf("the simulated nodes can accept no more connections: %v", err)
		}
	})
	t.Cleanup(func() {
		shared.Close()
		accepting.Wait()
	})
	return n
}

func (n *network) distribute(shared net.Listener) error {
	for {
		conn, err := shared.Accept()
		if err != nil {
			return err
		}
		n.mu.Lock()
		n.accepted = append(n.accepted, conn)
		n.mu.Unlock()
		if l, found := n.listeners.Load(conn.LocalAddr().String()); !found || l.(*listener).offer(conn) != nil {
			conn.Close()
		}
	}
}

func (n *network) takeAccepted() (accepted []net.Conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	accepted, n.accepted = n.accepted, nil
	return accepted
}

func (n *network) Listen(addr string) (net.Listener, error) {
	l := &listener{offered: make(chan net.Conn), closed: make(chan struct{})}
	n.listeners.Store(addr, l)
	return l, nil
}

func (n *network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	l, isSimulated := n.listeners.Load(addr)
	if !isSimulated {
		return n.TCP.Dial(ctx, addr)
	}
	near, far := net.Pipe()
	return near, l.(*listener).offer(far)
}

type listener struct {
	offered chan net.Conn
	closed  chan struct{}
}

func (l *listener) offer(conn net.Conn) error {
	select {
	case l.offered <- conn:
		return nil
	case <-l.closed:
		return syscall.ECONNREFUSED
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.offered:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error { close(l.closed); return nil }
func (*listener) Addr() net.Addr { return new(net.TCPAddr) }
