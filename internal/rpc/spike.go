package rpc

import (
	"time"

	"strake/internal/experiment"
)

var (
	bothWays = experiment.New("duplex")
	hold     = experiment.New("hold")
	holdMore = experiment.New("hold-more")
)

const (
	callerTag             = 0x7ffd
	answerTag, answerMask = 0x7e00, 0xff00
)

// returnPath is the outbox for the answers to a peer, or else own. They are lost if that connection breaks.
func returnPath(caller *Peer, own *outbox) *outbox {
	if caller != nil && experiment.Built && bothWays.On() {
		if l := caller.links[Data].Load(); l != nil && Stage(l.stage.Load()) == Greeted && !l.replaceable.Load() {
			return l.out
		}
	}
	return own
}

func (c *connection) holds(now time.Time) bool {
	var each time.Duration
	if experiment.Built && hold.On() {
		each = 5 * time.Microsecond
		if experiment.Built && holdMore.On() {
			each = 15 * time.Microsecond
		}
	}
	gap := min(time.Duration(c.out.open.Load())*each, 60*each)
	if until := c.wroteAt.Add(gap); until.Sub(now) > 20*time.Microsecond {
		c.writer.WakeBy(until)
		return true
	}
	return false
}
