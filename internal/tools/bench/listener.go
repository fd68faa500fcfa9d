package bench

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"strake/internal/loop"
	"strake/internal/prefetch"
	"strake/internal/socket"
	"strake/internal/wait"
)

// A listener keeps its front-end's share of the clients' connections, or at least minIdleConnections. With fewer, an overloaded
// cluster would also have to accept a stream of new ones. With more, what a stall leaves behind could use up the process's descriptors.
const minIdleConnections = 256

// listener is one base URL, and the idle connections to it.
type listener struct {
	url, addr, host, path string
	tls                   *tls.Config
	maxIdle               int
	reserve               int              // So many connections are kept open, needed or not.
	pace                  <-chan time.Time // All listeners share it, and it is nil without a reserve.

	mu   wait.SpinMutex
	idle []*connection
	open map[*connection]bool // Idle or not.

	handshakes chan struct{}    // It holds a value for each that is under way.
	freed      chan *connection // It is unbuffered, so only a request that is waiting takes from it.
}

type connection struct {
	net.Conn
	deadline time.Time
	proven   bool            // It has carried an answer.
	closed   bool            // By frontend.close. The listener's lock guards it.
	memory   prefetch.Region // The socket's.

	stream socket.Stream // Nil if the loops cannot watch it.
	user   loop.Handle
}

// waiter is how a caller waits for a connection. The zero waiter blocks.
type waiter struct {
	task       *loop.Task
	loopHandle loop.Handle
}

// lendTo has the connection's reads suspend w, and wake it.
func (c *connection) lendTo(w waiter) {
	c.user = w.loopHandle
	if c.stream == nil {
		w.loopHandle.Leave()
	} else {
		c.stream.Notify(w.task, nil)
	}
}

// awaitAnswer may return early. It only spares a request from holding a buffer while it waits.
func (c *connection) awaitAnswer() {
	if c.stream != nil && !c.stream.MayRead() {
		c.user.Uses(prefetch.Of(c))
		c.user.Uses(c.memory)
		c.user.Suspend()
	}
}

func (l *listener) discard(conn *connection) {
	conn.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.open, conn)
}

func (l *listener) closeIdle() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.idle {
		conn.Close()
		delete(l.open, conn)
	}
	l.idle = nil
}

// closeOldestIdle reports false if there is none.
func (l *listener) closeOldestIdle() bool {
	l.mu.Lock()
	if len(l.idle) == 0 {
		l.mu.Unlock()
		return false
	}
	oldest := l.idle[0]
	l.idle = l.idle[1:]
	l.mu.Unlock()
	l.discard(oldest)
	return true
}

// takeIdle returns the connection that was used last, or nil. It prefers one of the reserve that the server might otherwise close.
func (l *listener) takeIdle(now time.Time) *connection {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.idle) == 0 {
		return nil
	}
	if oldest := l.idle[0]; l.reserve > 0 && now.Sub(oldest.deadline) > maxIdleTime/2 {
		l.idle = slices.Delete(l.idle, 0, 1)
		return oldest
	}
	conn := l.idle[len(l.idle)-1]
	l.idle = l.idle[:len(l.idle)-1]
	return conn
}

func (l *listener) connect(loopHandle loop.Handle, now time.Time, timeout time.Duration, isCrowd bool) (*connection, error) {
	if conn := l.takeIdle(now); conn != nil {
		if now.Sub(conn.deadline) < maxIdleTime {
			return conn, nil
		}
		l.discard(conn)
	}
	loopHandle.Leave()
	if l.tls != nil && !isCrowd {
		return l.connectInTurn(timeout)
	}
	return l.dial(timeout)
}

func (l *listener) dial(timeout time.Duration) (*connection, error) {
	dialer := &net.Dialer{Control: socket.Prepare, Timeout: timeout}
	conn, err := dialer.Dial("tcp", l.addr)
	if err != nil {
		return nil, err
	}
	made := &connection{Conn: socket.Adopt(conn)}
	if watched, ok := made.Conn.(socket.Suspender); ok {
		made.stream, made.memory = socket.NewStream(made.Conn), watched.Memory()
		watched.BeforeWaiting(func() bool { return made.user.Suspend() }, func() bool { made.user.Leave(); return false })
	}
	if l.tls != nil {
		made.Conn = tls.Client(made.Conn, l.tls)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[made] = true
	return made, nil
}

// exchange makes one attempt. If it fails with sent false, nothing was applied.
func (l *listener) exchange(c *caller, q *request, now time.Time, isCrowd bool) (sent bool, err error) {
	w, timeout := c.waiter, c.options.AttemptTimeout
	conn, err := l.connect(w.loopHandle, now, timeout, isCrowd)
	if err != nil {
		return false, err
	}
	conn.lendTo(w)
	// Moving a deadline costs more than the little precision is worth.
	if conn.deadline.Sub(now) < timeout*9/10 {
		conn.deadline = now.Add(timeout)
		err = conn.SetDeadline(conn.deadline)
	}
	if err == nil {
		err = c.send(conn, q, l, now)
	}
	if err == nil {
		conn.awaitAnswer()
		err = c.response.read(conn.Conn, q.method == http.MethodHead)
	}
	if err != nil || c.response.closes {
		l.discard(conn)
		// The server may have restarted. One that is slow keeps its connections, or it would have to make them again.
		if err != nil && conn.proven && !errors.Is(err, os.ErrDeadlineExceeded) {
			l.closeIdle()
		}
		return true, err
	}
	conn.lendTo(waiter{})
	conn.proven = true
	if !l.keep(conn, isCrowd) {
		l.discard(conn)
	}
	return true, nil
}

// keep reports whether a connection may wait for another request.
func (l *listener) keep(conn *connection, all bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if conn.closed || !all && len(l.idle) >= cmp.Or(l.reserve, max(l.maxIdle, minIdleConnections)) {
		return false
	}
	select {
	case l.freed <- conn:
	default:
		l.idle = append(l.idle, conn)
	}
	return true
}
