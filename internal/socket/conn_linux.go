package socket

import (
	"cmp"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"strake/internal/wait"
)

const (
	// maxTransferBytes bounds one system call, which holds a processor that Go's
	// scheduler believes to be running Go.
	maxTransferBytes = 256 << 10
	maxGathered      = 16
)

// Adopt takes a TCP connection from Go's poller and returns its replacement.
// Where it cannot, it returns the connection as it is.
func Adopt(original net.Conn) net.Conn {
	tcp, ok := original.(*net.TCPConn)
	if !ok {
		return original
	}
	p, err := shared()
	if err != nil {
		return original
	}
	c := &conn{poller: p, local: tcp.LocalAddr(), remote: tcp.RemoteAddr(), peerClosed: make(chan struct{})}
	c.reading.wake, c.writing.wake = wait.NewSignal(), wait.NewSignal()
	c.reading.ready.Store(true)

	if c.fd, err = duplicate(tcp); err != nil {
		return original
	}
	c.dateHandshake()
	if p.add(c) != nil {
		c.Close()
		return original
	}
	original.Close()
	if peer, ok := c.remote.(*net.TCPAddr); ok && peer.IP.IsLoopback() {
		// There is no congestion to control, and some methods spend much on measuring it.
		_ = unix.SetsockoptString(c.fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
	return c
}

// duplicate returns a descriptor of the same socket that Go's poller knows nothing of.
func duplicate(tcp *net.TCPConn) (duplicated int, err error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(fd uintptr) { duplicated, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicated, cmp.Or(controlErr, err)
}

// conn allows one reader and one writer at a time.
type conn struct {
	poller        *poller
	id            int32
	local, remote net.Addr

	reading, writing direction
	ending           atomic.Bool // The peer has closed its side, so a short read may not be the last.
	closed           atomic.Bool

	// See Origin. Times are counted from poller.started.
	arrivals      arrivals     // Only the reader touches it.
	noEventUntil  atomic.Int64 // Set by the first event since the last read.
	receivedAfter atomic.Int64
	peerClosed    chan struct{} // Closed as ending is set.

	connectedAfter time.Time
	written        int64 // Guarded by writing.turn.

	mu sync.RWMutex // Shared by system calls, so that Close cannot free fd under them.
	fd int
}

// direction is the waiting state of a connection's reader, or of its writer.
type direction struct {
	turn  sync.Mutex
	ready atomic.Bool // A system call is worth trying.
	wake  wait.Signal
	dozer atomic.Pointer[func()] // Stands in for a waiting goroutine. See Doze.

	// A deadline is moved far more often than it is met, so the timer is left
	// alone unless it would be late.
	expired  atomic.Bool
	timerMu  sync.Mutex
	deadline time.Time
	timer    *time.Timer
	timerAt  time.Time // Zero while it is not set.
}

func (d *direction) notify() {
	if !d.ready.Load() {
		d.ready.Store(true)
		d.rouse()
	}
}

func (d *direction) rouse() {
	d.wake.Notify()
	if d.dozer.Load() != nil {
		if resume := d.dozer.Swap(nil); resume != nil {
			go (*resume)()
		}
	}
}

// Doze implements Dozer. Of it and whatever ends the wait, at least one sees what the other has stored.
func (c *conn) Doze(resume func()) {
	d := &c.reading
	d.dozer.Store(&resume)
	if d.ready.Load() || d.expired.Load() || c.closed.Load() {
		d.rouse()
	}
}

// await returns once d is ready, and makes it not so: an event that comes during
// the system call that follows is then not lost.
func (c *conn) await(d *direction) error {
	for {
		switch {
		case c.closed.Load():
			return net.ErrClosed
		case d.expired.Load():
			return os.ErrDeadlineExceeded
		case d.ready.Swap(false):
			return nil
		}
		<-d.wake
	}
}

func (c *conn) setDeadline(d *direction, t time.Time) error {
	d.timerMu.Lock()
	defer d.timerMu.Unlock()
	d.deadline = t
	c.armTimer(d)
	return nil
}

func (c *conn) armTimer(d *direction) {
	d.expired.Store(false)
	if d.deadline.IsZero() || !d.timerAt.IsZero() && !d.timerAt.After(d.deadline) || c.closed.Load() {
		return
	}
	if d.deadline.Sub(c.poller.started) > time.Duration(c.poller.horizon.Load()) {
		return // A later sweep will come back to it.
	}
	if d.timer != nil {
		d.timer.Stop()
	}
	left := time.Until(d.deadline)
	d.timerAt = (time.Time{})
	if left <= 0 {
		d.expired.Store(true)
		d.rouse()
		return
	}
	d.timerAt, d.timer = d.deadline, time.AfterFunc(left, func() {
		d.timerMu.Lock()
		defer d.timerMu.Unlock()
		d.timerAt = time.Time{}
		c.armTimer(d)
	})
}

func (c *conn) armTimers() {
	for _, d := range [...]*direction{&c.reading, &c.writing} {
		d.timerMu.Lock()
		if !d.expired.Load() {
			c.armTimer(d)
		}
		d.timerMu.Unlock()
	}
}

// call makes a system call that cannot block.
func (c *conn) call(trap uintptr, argument unsafe.Pointer, count, flags int) (int, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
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
		if err := c.await(&c.reading); err != nil {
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

func (c *conn) Write(p []byte) (int, error) { return c.writeAll(net.Buffers{p}) }

func (c *conn) writeAll(buffers net.Buffers) (written int, err error) {
	c.writing.turn.Lock()
	defer c.writing.turn.Unlock()
	if c.writing.expired.Load() {
		err = os.ErrDeadlineExceeded
	}
	for buffers = consume(buffers, 0); len(buffers) > 0 && err == nil; {
		var n int
		if n, err = c.send(buffers); err == syscall.EAGAIN {
			err = c.await(&c.writing)
		}
		written, buffers = written+n, consume(buffers, n)
		if n == maxTransferBytes {
			runtime.Gosched()
		}
	}
	c.written += int64(written)
	return written, c.failure("write", err)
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
	if err == nil {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *conn) Close() error {
	c.mu.Lock()
	wasClosed := c.closed.Swap(true)
	c.mu.Unlock()
	if wasClosed {
		return c.failure("close", net.ErrClosed)
	}
	for _, d := range []*direction{&c.reading, &c.writing} {
		d.timerMu.Lock()
		if d.timer != nil {
			d.timer.Stop()
		}
		d.timerMu.Unlock()
		d.rouse()
	}
	c.poller.remove(c)
	return c.failure("close", unix.Close(c.fd))
}

// CloseWrite is net.TCPConn's.
func (c *conn) CloseWrite() error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.closed.Load() {
		return c.failure("close", net.ErrClosed)
	}
	return c.failure("close", unix.Shutdown(c.fd, unix.SHUT_WR))
}

func (c *conn) LocalAddr() net.Addr                { return c.local }
func (c *conn) RemoteAddr() net.Addr               { return c.remote }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.setDeadline(&c.reading, t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.setDeadline(&c.writing, t) }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // Neither can fail.
	return c.SetWriteDeadline(t)
}
