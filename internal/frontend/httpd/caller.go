package httpd

import (
	"net"
	"time"

	"strake/internal/limits"
	"strake/internal/loop"
	"strake/internal/socket"
	"strake/internal/wait"
)

// The loops report a hang-up within a fraction of a millisecond, unless the process has been held
// up. So the kernel is asked only about a request that began to arrive at least probeAfter ago.
const probeAfter = 10 * time.Millisecond

// Client is the other end of a connection, as a partition.Caller for the request
// that is being answered. Only the connection's coroutine changes it, apart from its presence and its memory.
type Client struct {
	conn       net.Conn      // With any TLS.
	origin     socket.Origin // Nil on a system that cannot tell.
	presence   presence
	memory     Reservation
	loopHandle loop.Handle
	helpers    *Helpers

	headArrived time.Time
	copied      time.Time // When a copy last made progress.
}

// begin comes before each request.
func (c *Client) begin() {
	c.copied = time.Time{}
	c.presence.beginRequest()
}

// LoopHandle is the request's, while it is on the loops. Its handler leaves them before it blocks, or works for long.
func (c *Client) LoopHandle() loop.Handle { return c.loopHandle }

// Arrived implements partition.Caller. The buffers between the socket and the handler, TLS's among
// them, are filled only when they lack what is asked for. So the last byte that the handler has read
// came with the socket's latest read, even if more requests lie behind it.
func (c *Client) Arrived() time.Time {
	switch {
	case !c.copied.IsZero():
		return c.copied
	case c.origin == nil:
		return time.Now()
	}
	return c.origin.ReceivedAfter()
}

// Began implements partition.SlowCaller.
func (c *Client) Began() time.Time { return c.headArrived }

func (c *Client) countAsArrival() {
	if now := time.Now(); now.Sub(c.Arrived()) < limits.WriteLife {
		c.copied = now
	}
}

// Left implements partition.Caller. A client that has closed only its sending side looks the same.
func (c *Client) Left() bool {
	return wait.Closed(c.Leaving()) || c.origin != nil && time.Since(c.headArrived) >= probeAfter && c.origin.ProbePeerClosed()
}

// Leaving implements partition.Caller.
func (c *Client) Leaving() <-chan struct{} {
	if c.origin == nil {
		return nil
	}
	return c.origin.PeerClosed()
}
