package socket

import (
	"time"

	"golang.org/x/sys/unix"
)

// kernelTick is the most by which the times in TCP_INFO are rounded.
const kernelTick = 10 * time.Millisecond

// ReceivedAfter implements Origin.
func (c *conn) ReceivedAfter() time.Time {
	return c.epoll.Started().Add(time.Duration(c.receivedAfter.Load()))
}

// ConnectedAfter implements Origin.
func (c *conn) ConnectedAfter() time.Time { return c.connectedAfter }

// Delivered implements Origin. A kernel that cannot tell is taken to have delivered everything.
func (c *conn) Delivered() (written, acknowledged int64) {
	c.writing.turn.Lock()
	defer c.writing.turn.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed.Load() {
		return c.written + int64(len(c.backlog)), 0
	}
	unacknowledged, _ := unix.IoctlGetInt(c.fd, unix.SIOCOUTQ)
	return c.written + int64(len(c.backlog)), c.written - int64(unacknowledged)
}

// PeerClosed implements Origin.
func (c *conn) PeerClosed() <-chan struct{} { return c.peerClosed }

// ProbePeerClosed implements Origin.
func (c *conn) ProbePeerClosed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed.Load() {
		return true
	}
	probe := []unix.PollFd{{Fd: int32(c.fd), Events: unix.POLLRDHUP}}
	for {
		if _, err := unix.Poll(probe, 0); err != unix.EINTR {
			return probe[0].Revents != 0
		}
	}
}

// dateHandshake bounds when a connection on which nothing has been sent was made. It may have
// waited to be accepted for any length of time, with its request inside.
func (c *conn) dateHandshake() {
	c.arrivals.after = time.Since(c.epoll.Started())
	info, err := unix.GetsockoptTCPInfo(c.fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	// The kernel counts the handshake as the last sending, and its round trip is the only one so far.
	c.arrivals.after -= time.Duration(max(info.Last_data_sent, info.Last_data_recv))*time.Millisecond + kernelTick
	if info.Total_retrans == 0 && info.Rtt > 0 {
		c.connectedAfter = c.epoll.Started().Add(c.arrivals.after - time.Duration(info.Rtt)*time.Microsecond)
	}
}

// beforeRead returns a time no later than now, for afterRead.
func (c *conn) beforeRead() time.Duration {
	if until := c.noEventUntil.Swap(0); until != 0 {
		c.arrivals.sawNoEvent(time.Duration(until))
	}
	return c.epoll.PolledAt()
}

// afterRead follows a system call that read n bytes.
func (c *conn) afterRead(n int, emptied bool, began time.Duration) {
	if n > 0 {
		c.receivedAfter.Store(int64(c.arrivals.after))
	}
	c.arrivals.consume(n, emptied, began)
	if !c.arrivals.wantsBacklog(began) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed.Load() {
		return
	}
	if waiting, err := unix.IoctlGetInt(c.fd, unix.SIOCINQ); err == nil {
		c.arrivals.sawBacklog(waiting, began)
	}
}
