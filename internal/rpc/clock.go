package rpc

import "strake/internal/clock"

// Clock is the process's deadline clock. Every frame between nodes carries it, and the receiver's has caught
// up before any handler or callback runs.
func (e *Endpoint) Clock() *clock.Deadline { return e.clock }

// SetClock replaces the endpoint's clock. It must be called before anything else has the endpoint.
func (e *Endpoint) SetClock(c *clock.Deadline) { e.clock = c }

// IsNode is false for an endpoint without an address, such as a command's. It has no deadlines to keep, and must not move the cluster's.
func (e *Endpoint) IsNode() bool { return e.addr != "" }

// observe takes the clock of a frame. Only nodes send one, and all the frames of one write have the same.
func (e *Endpoint) observe(f *frame) {
	if f.hasClock && !f.repeatsClock {
		e.clock.Observe(f.clock)
	}
}

// isFromNode reports whether a request shows that its caller is a node. One of 0.8.0 that starts with a label or a
// configuration from before an upgrade sends its clock as the body of a ping, until an answer has brought it ours.
func (f *frame) isFromNode() bool { return f.hasClock || f.tag == pingTag && len(f.body) == clockBytes }
