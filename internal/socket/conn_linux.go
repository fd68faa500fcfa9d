package socket

import (
	"cmp"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"strake/internal/loop"
	"strake/internal/prefetch"
	"strake/internal/wait"
)

const (
	maxGathered = 16

	// Room to write is watched only while it is wanted, since a Unix socket announces it after each of its peer's reads.
	alwaysWatched = unix.EPOLLIN | unix.EPOLLRDHUP

	// A Unix socket's buffer does not grow by itself. This is what TCP's may grow to.
	unixBufferBytes = 4 << 20
)

// Adopt takes a TCP or Unix connection from Go's poller and returns its replacement.
// Where it cannot, it returns the connection as it is.
func Adopt(original net.Conn) net.Conn {
	_, isTCP := original.(*net.TCPConn)
	_, isUnix := original.(*net.UnixConn)
	if !isTCP && !isUnix {
		return original
	}
	epoll := loop.SharedEpoll()
	if epoll == nil {
		return original
	}
	fd, err := duplicate(original.(syscall.Conn))
	if err != nil {
		return original
	}
	c := &conn{epoll: epoll, fd: fd, local: original.LocalAddr(), remote: original.RemoteAddr(), peerClosed: make(chan struct{})}
	c.reading.init()
	c.writing.init()
	c.reading.ready.Store(true)
	c.dateHandshake()
	if epoll.Watch(fd, alwaysWatched, c) != nil {
		c.Close()
		return original
	}
	original.Close()
	if isUnix {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, unixBufferBytes/2) // The kernel doubles it, and the connection works without it.
	}
	if peer, ok := c.remote.(*net.TCPAddr); ok && peer.IP.IsLoopback() {
		forgoCongestionControl(uintptr(c.fd)) // Its listener may have been for any address.
	}
	return c
}

// Prepare is the Control of a net.Dialer or a net.ListenConfig whose connections will be adopted. A connection that has begun
// with BBR is paced for good, whatever takes over. That sets a timer for each packet but the first. See journal/loopback-pacing.md.
func Prepare(_, address string, raw syscall.RawConn) error {
	if to, err := netip.ParseAddrPort(address); err != nil || !to.Addr().IsLoopback() {
		return nil
	}
	return raw.Control(forgoCongestionControl)
}

// forgoCongestionControl is for loopback. There is no congestion to control, and some methods spend much on measuring it.
func forgoCongestionControl(fd uintptr) {
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // The connection works without it.
}

// duplicate returns a descriptor of the same socket that Go's poller knows nothing of.
func duplicate(original syscall.Conn) (duplicated int, err error) {
	raw, err := original.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(fd uintptr) { duplicated, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicated, cmp.Or(controlErr, err)
}

// conn allows one reader and one writer at a time.
type conn struct {
	epoll         *loop.Epoll
	local, remote net.Addr

	stream           adoptedStream // It lies here so that it is fetched with the rest.
	reading, writing direction
	ending           atomic.Bool // The peer has closed its side, so a short read may not be the last.
	closed           atomic.Bool

	// See Origin. Times are counted from epoll.Started.
	arrivals      arrivals     // Only the reader touches it.
	noEventUntil  atomic.Int64 // Set by the first event since the last read.
	receivedAfter atomic.Int64
	peerClosed    chan struct{} // Closed as ending is set.

	connectedAfter time.Time

	// Guarded by writing.turn.
	written   int64  // To the kernel.
	backlog   []byte // What the kernel had no room for when the writer could not wait.
	gathered  []byte // Nil unless writes are being gathered.
	wantsRoom bool   // The loops watch for it.

	postponing atomic.Bool // The next Write may be postponed.
	postponed  atomic.Bool // The backlog is such a write, and no writer has taken it over. It changes under writing.turn.

	// mu is held for each system call, so that Close cannot free fd under it. A read and a write would
	// wait for each other in the kernel anyway, and the loop that slept there would lose its core.
	mu wait.SpinMutex
	fd int
}

// Ready implements loop.Watcher.
func (c *conn) Ready(events uint32) {
	ended := events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	if ended && !c.ending.Swap(true) {
		close(c.peerClosed)
	}
	if ended || events&unix.EPOLLIN != 0 {
		c.noEventUntil.CompareAndSwap(0, max(1, int64(c.epoll.PolledAt())))
		c.reading.notify()
	}
	if ended || events&unix.EPOLLOUT != 0 {
		c.writing.notify()
		if c.postponed.Load() {
			c.sendSoon(false)
		}
	}
}

// BeforeWaiting implements Suspender.
func (c *conn) BeforeWaiting(read, write func() (waited bool)) {
	c.reading.beforeWaiting, c.writing.beforeWaiting = read, write
}

// Memory implements Suspender, and has the loops fetch the connection before they call Ready.
func (c *conn) Memory() prefetch.Region { return prefetch.Of(c) }

func (c *conn) limitUnsent(bytes int) { c.setTCPOption(unix.TCP_NOTSENT_LOWAT, bytes) }

// setTCPOption does nothing to a Unix socket. Go's scheduler is not told of the call, which would wake its monitor.
func (c *conn) setTCPOption(option, value int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed.Load() {
		v := int32(value)
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(c.fd), unix.IPPROTO_TCP, uintptr(option), uintptr(unsafe.Pointer(&v)), unsafe.Sizeof(v), 0) // The connection works without it.
	}
}

// call makes a system call that cannot block.
func (c *conn) call(trap uintptr, argument unsafe.Pointer, count, flags int) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	noteOrder()
	n, _, errno := unix.RawSyscall6(trap, uintptr(c.fd), uintptr(argument), uintptr(count), uintptr(flags), 0, 0)
	noteOrder()
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (c *conn) Read(p []byte) (int, error) {
	c.reading.turn.Lock()
	defer c.reading.turn.Unlock()
	for p = p[:min(len(p), maxTransferBytes)]; len(p) > 0; {
		if err := c.reading.await(!c.reading.trying.Load()); err != nil {
			return 0, c.failure("read", err)
		}
		began := c.beforeRead()
		n, err := c.call(unix.SYS_RECVFROM, unsafe.Pointer(&p[0]), len(p), 0)
		c.afterRead(n, n < len(p), began)
		if err == syscall.EAGAIN {
			continue
		}
		// A short read has emptied the socket, so there is no need to ask again.
		if n == len(p) || n == 0 || c.ending.Load() {
			c.reading.ready.Store(true)
		}
		if n == 0 && err == nil {
			return 0, io.EOF
		}
		return n, c.failure("read", err)
	}
	return 0, nil
}

func (c *conn) Write(p []byte) (int, error) {
	if c.postponing.Load() && c.postponing.Swap(false) && c.postpone(p) {
		return len(p), nil
	}
	return c.writeAll(net.Buffers{p})
}

// writeAll never waits while a task has the connection, whoever calls. Closing a TLS connection writes to it.
func (c *conn) writeAll(buffers net.Buffers) (written int, err error) {
	c.writing.turn.Lock()
	defer c.writing.turn.Unlock()
	if c.gathered == nil {
		return c.writeInTurn(buffers)
	}
	for _, b := range buffers {
		written, c.gathered = written+len(b), append(c.gathered, b...)
	}
	return written, nil
}

func (c *conn) writeInTurn(buffers net.Buffers) (written int, err error) {
	mayWait := !c.writing.trying.Load() && c.writing.task.Load() == nil
	if mayWait && c.writing.expired.Load() {
		return 0, c.failure("write", os.ErrDeadlineExceeded)
	}
	err = c.sendBacklog(mayWait)
	if err == nil {
		written, buffers, err = c.sendAll(buffers, mayWait)
	}
	if err != errWouldWait {
		return written, c.failure("write", err)
	}
	for _, b := range buffers {
		written, c.backlog = written+len(b), append(c.backlog, b...)
	}
	return written, nil
}

func (c *conn) sendBacklog(mayWait bool) error {
	if len(c.backlog) == 0 {
		return nil
	}
	c.postponed.Store(false)
	n, _, err := c.sendAll(net.Buffers{c.backlog}, mayWait)
	c.backlog = c.backlog[n:]
	if err == nil {
		c.backlog = nil
	}
	return err
}

func (c *conn) sendAll(buffers net.Buffers, mayWait bool) (written int, unsent net.Buffers, err error) {
	for buffers = consume(buffers, 0); len(buffers) > 0 && err == nil; {
		var n int
		n, err = c.send(buffers)
		if err == syscall.EAGAIN {
			if err = c.watchForRoom(true); err == nil {
				err = c.writing.await(mayWait)
			}
		}
		written, buffers = written+n, consume(buffers, n)
		if n == maxTransferBytes && mayWait {
			runtime.Gosched()
		}
	}
	if err == nil {
		err = c.watchForRoom(false)
	}
	c.written += int64(written)
	return written, buffers, err
}

// watchForRoom misses nothing, since the kernel reports at once any room that there is already.
func (c *conn) watchForRoom(wanted bool) error {
	if c.wantsRoom == wanted {
		return nil
	}
	c.wantsRoom = wanted
	events := uint32(alwaysWatched)
	if wanted {
		events |= unix.EPOLLOUT
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed.Load() {
		return net.ErrClosed
	}
	return c.epoll.Rewatch(c.fd, events)
}

func (c *conn) send(buffers net.Buffers) (int, error) {
	if first := buffers[0]; len(buffers) == 1 {
		return c.call(unix.SYS_SENDTO, unsafe.Pointer(&first[0]), min(len(first), maxTransferBytes), unix.MSG_NOSIGNAL)
	}
	var vectors [maxGathered]unix.Iovec
	count, room := 0, maxTransferBytes
	for _, b := range buffers[:min(len(buffers), maxGathered)] {
		b = b[:min(len(b), room)]
		if len(b) > 0 {
			vectors[count].Base = &b[0]
			vectors[count].SetLen(len(b))
			count, room = count+1, room-len(b)
		}
	}
	message := unix.Msghdr{Iov: &vectors[0]}
	message.SetIovlen(count)
	return c.call(unix.SYS_SENDMSG, unsafe.Pointer(&message), unix.MSG_NOSIGNAL, 0)
}

// consume drops n bytes, and any empty buffers that are then in front.
func consume(buffers net.Buffers, n int) net.Buffers {
	for len(buffers) > 0 && n >= len(buffers[0]) {
		buffers, n = buffers[1:], n-len(buffers[0])
	}
	if len(buffers) > 0 {
		buffers[0] = buffers[0][n:]
	}
	return buffers
}

func (c *conn) failure(op string, err error) error {
	if err == nil || err == errWouldWait {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *conn) Close() error {
	for !c.trySendPostponed() {
		runtime.Gosched()
	}
	c.mu.Lock()
	wasClosed := c.closed.Swap(true)
	c.mu.Unlock()
	if wasClosed {
		return c.failure("close", net.ErrClosed)
	}
	c.reading.close()
	c.writing.close()
	c.epoll.Unwatch(c.fd)
	return c.failure("close", unix.Close(c.fd))
}

// CloseWrite is net.TCPConn's.
func (c *conn) CloseWrite() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed.Load() {
		return c.failure("close", net.ErrClosed)
	}
	return c.failure("close", unix.Shutdown(c.fd, unix.SHUT_WR))
}

func (c *conn) LocalAddr() net.Addr                { return c.local }
func (c *conn) RemoteAddr() net.Addr               { return c.remote }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.reading.setDeadline(t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.writing.setDeadline(t) }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // Neither can fail.
	return c.SetWriteDeadline(t)
}
