package httpd

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/admission"
	"strake/internal/loop"
	"strake/internal/prefetch"
	"strake/internal/socket"
)

// lingerTimeout bounds how long a closing connection listens to a client that is still sending.
const lingerTimeout = 10 * time.Second

var errIdle = errors.New("no request has begun to arrive")

// readers are lent to connections that have bytes to read.
var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, SmallBodyBytes) }}

// admit returns once there is room for a connection that has been accepted.
func (s *Server) admit(inner net.Conn) *conn {
	peer, _ := netip.ParseAddrPort(inner.RemoteAddr().String()) // Without one, a peer is trusted with nothing.
	inner = socket.Adopt(inner)
	c := &conn{Conn: inner, out: outlet{Conn: inner}, id: rand.Uint64(), peer: peer.Addr().Unmap()}
	if s.tls != nil {
		c.Conn, c.needsHandshake = tls.Server(&c.out, s.tls), true
	}
	if origin, ok := inner.(socket.Origin); ok {
		c.caller.conn, c.caller.origin, c.caller.presence.at = c.Conn, origin, origin.ConnectedAfter()
	}
	c.caller.helpers = s.helpers
	c.member = s.connections.AdmitSince(inner, c.caller.presence.at)
	c.out.member = c.member
	c.idleUntil = time.Now().Add(maxStall)
	return c
}

// conn is a client's connection.
type conn struct {
	net.Conn
	out        outlet        // Without any TLS.
	in         *bufio.Reader // It may be nil while it would be empty.
	peer       netip.Addr
	id         uint64 // Tells its transfers from others in a fair queue.
	member     *admission.Connection
	caller     Client
	ending     atomic.Bool // The server is stopping.
	unread     bool        // The client may still be sending the request that has been answered.
	midRequest bool        // A request has begun to arrive, and no deadline has been set for the rest of it.
	refusals   uint8       // Of its latest requests, for want of a processor.
	idleUntil  time.Time   // When it is closed, unless a request has begun to arrive.

	coroutine      loop.Coroutine
	stream         socket.Stream // Nil if the loops cannot watch it.
	needsHandshake bool
	peeking        bool // A read must not wait.
	ended          bool
	overtakes      bool // See waker.
	overtaker      loop.Task
}

// start has serve called on a loop whenever a request may have arrived. A connection that the
// loops cannot watch gets one call, on a goroutine.
func (c *conn) start(serve func(loop.Handle)) {
	watched, ok := c.out.Conn.(socket.Suspender)
	if !ok {
		go serve(loop.Handle{})
		return
	}
	c.coroutine.Init(loop.Shared(), loop.Intake, serve)
	c.coroutine.AlwaysUses(prefetch.Of(c), prefetch.Of(c.member), watched.Memory())
	c.stream = socket.NewStream(c.Conn)
	// The rest of a request is often a packet behind. A client that is slow to read is rare, and its guards may block.
	watched.BeforeWaiting(func() bool { return c.caller.loopHandle.Suspend() }, func() bool { c.caller.loopHandle.Leave(); return false })
	c.overtaker.Init(loop.Shared(), loop.Receive, loop.Func(func(time.Time) { c.coroutine.WakeIn(loop.Work) }))
	c.stream.Notify(c.waker(), nil)
	c.coroutine.Wake()
}

// waker is the task that hears of the connection's next request. Under overload most of a request's wait is before it has been read, and so before
// the fair queue can know whose it is. A light account's connection goes ahead of those that wait to be read. See journal/light-accounts.md.
func (c *conn) waker() *loop.Task {
	if c.overtakes {
		return &c.overtaker
	}
	return &c.coroutine.Task
}

// rest follows each response that leaves the connection open.
func (c *conn) rest(idleTimeout time.Duration) {
	now := c.caller.loopHandle.Now()
	if light := c.member.End(now); light != c.overtakes && c.stream != nil {
		c.overtakes = light
		c.stream.Notify(c.waker(), nil)
	}
	c.midRequest, c.idleUntil = false, now.Add(idleTimeout)
}

// await returns nil once a request has begun to arrive. A connection that the loops watch gives errIdle in place of waiting.
func (c *conn) await() error {
	if c.ending.Load() {
		return net.ErrClosed
	}
	if c.in == nil && c.stream != nil && !c.stream.MayRead() {
		return c.idle()
	}
	if c.in == nil {
		c.in = readers.Get().(*bufio.Reader)
		c.in.Reset(c)
	}
	if c.stream == nil || c.needsHandshake {
		c.caller.loopHandle.Leave()
		c.needsHandshake = false
		_ = c.SetReadDeadline(c.idleUntil) // Whatever makes this fail will fail the read.
		return awaitRequest(c.in)
	}
	c.peeking = true
	err := awaitRequest(c.in)
	c.peeking = false
	if err == errIdle {
		return c.idle()
	}
	return err
}

// idle is await's error when there is nothing to read.
func (c *conn) idle() error {
	if c.caller.loopHandle.Now().Before(c.idleUntil) {
		return errIdle
	}
	return os.ErrDeadlineExceeded
}

// park leaves an idle connection with no buffer, until it has something to read or has been idle for too long.
func (c *conn) park() {
	c.returnReader()
	c.coroutine.WakeBy(c.idleUntil)
}

// returnReader keeps one that has bytes in it. Few readers are then in use, and those stay in the caches.
func (c *conn) returnReader() {
	if c.in != nil && c.in.Buffered() == 0 {
		c.in.Reset(nil)
		readers.Put(c.in)
		c.in = nil
	}
}

// markBusy reports whether a request that has arrived may still be answered.
func (c *conn) markBusy(now time.Time) bool {
	c.member.Begin(now)
	return !c.ending.Load()
}

// dismiss ends the connection now if it is idle, and otherwise after its response. It stores ending
// and then loads busy, while await and markBusy do the reverse. So either it sees an idle
// connection and closes it, or they see that it is ending.
func (c *conn) dismiss() {
	c.ending.Store(true)
	if !c.member.Busy() {
		c.out.Close()
	}
}

// Read limits the wait for the rest of a request. Most have arrived whole, and never come here.
func (c *conn) Read(b []byte) (int, error) {
	if c.peeking {
		n, err := c.stream.TryRead(b)
		if n == 0 && err == nil {
			err = errIdle
		}
		return n, err
	}
	if c.midRequest {
		_ = c.SetReadDeadline(time.Now().Add(maxStall)) // Whatever makes this fail will fail the read.
	}
	return c.Conn.Read(b)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.midRequest = false
	return c.Conn.SetReadDeadline(t)
}

// hangUp first lets a client finish sending a request that was refused early.
// Closing with bytes unread resets the connection, and the client would see that
// in place of the refusal.
func (c *conn) hangUp() {
	if c.stream != nil {
		_, _ = c.out.Conn.Write(nil) // The last answer may have been put off. If it cannot be sent, nothing can.
	}
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok && c.unread {
		c.caller.loopHandle.Leave()
		if half.CloseWrite() == nil && c.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
			_, _ = io.Copy(io.Discard, c.Conn) // However that ends, the connection is closed.
		}
	}
	c.Close()
	c.ended = true
	c.coroutine.StopTimer()
}

// NetConn lets socket.NewStream find the socket beneath TLS.
func (o *outlet) NetConn() net.Conn { return o.Conn }
