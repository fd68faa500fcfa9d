//go:build scale

package scale

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"

	"strake/internal/rpc"
)

// network is TCP, with a list of the connections that the simulated nodes have accepted.
type network struct {
	rpc.TCP
	t          *testing.T
	outOfFiles sync.Once
	inMemory   sync.Map // From a node's address to its *pipeListener.

	mu       sync.Mutex
	accepted []net.Conn
}

func (n *network) Listen(addr string) (net.Listener, error) {
	if nodeAddr, isPipe := strings.CutPrefix(addr, pipeScheme); isPipe {
		l := &pipeListener{dialled: make(chan net.Conn), closed: make(chan struct{})}
		n.inMemory.Store(nodeAddr, l)
		return l, nil
	}
	inner, err := n.TCP.Listen(addr)
	return listener{inner, n}, err
}

// Dial reaches simulated nodes without a socket, which would take two open files of this process.
func (n *network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	found, isSimulated := n.inMemory.Load(addr)
	if !isSimulated {
		return n.TCP.Dial(ctx, addr)
	}
	l := found.(*pipeListener)
	near, far := net.Pipe()
	select {
	case l.dialled <- far:
		return near, nil
	case <-l.closed:
		return nil, syscall.ECONNREFUSED
	}
}

const pipeScheme = "pipe:"

type pipeListener struct {
	dialled chan net.Conn
	closed  chan struct{}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.dialled:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error { close(l.closed); return nil }
func (*pipeListener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }

func (n *network) takeAccepted() (accepted []net.Conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	accepted, n.accepted = n.accepted, nil
	return accepted
}

type listener struct {
	net.Listener
	network *network
}

func (l listener) Accept() (net.Conn, error) {
	n := l.network
	conn, err := l.Listener.Accept()
	if errors.Is(err, syscall.EMFILE) { // The node would only seem never to answer.
		n.outOfFiles.Do(func() { n.t.Errorf("the simulated nodes need about four open files each: %v", err) })
	}
	if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.accepted = append(n.accepted, conn)
	}
	return conn, err
}
