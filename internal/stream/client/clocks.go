package client

import (
	"slices"
	"sync"
	"time"

	"strake/internal/limits"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// Every answer brings its node's deadline clock. So an owner that must know whether it has been
// paused only has to call the replicas of its log, and wait.

const (
	// An idle log calls its replicas this often, so that their clocks do not drift behind the owner's.
	exchangeClocksEvery = limits.ClockExchange

	// A round trip counts for so long after it was measured, and for no more than maxRoundTrip.
	roundTripLife = 4 * exchangeClocksEvery
	maxRoundTrip  = 2 * time.Second

	maxLookInterval = 50 * time.Millisecond

	// clockRacks is as many other racks as a record must reach anyway.
	clockRacks = stream.Replicas - 1
)

// readClock travels on the control lane, where it waits behind no append.
var readClock = rpc.Method{ID: stream.ReadStamp.ID, Name: stream.ReadStamp.Name, Lane: rpc.Control}

// clockPeer is a node in another rack that has a replica of a log. All of a client's logs share it.
type clockPeer struct {
	client     *Client
	peer       *rpc.Peer
	node, rack string

	mu                  sync.Mutex
	dueAt, measuredAt   time.Duration // As Client.uptime.
	roundTrip, previous time.Duration
}

// clockPeerOn returns nil for a node in this rack, which may be paused along with this one.
func (c *Client) clockPeerOn(node rpc.Node) *clockPeer {
	if node.Rack == c.config.Self.Rack || node.ID == c.config.Self.ID {
		return nil
	}
	p, ok := c.clockPeers.Load(node)
	if !ok {
		p, _ = c.clockPeers.LoadOrStore(node, &clockPeer{client: c, peer: node.Peer(c.config.Endpoint), node: node.ID, rack: node.Rack})
	}
	return p.(*clockPeer)
}

// exchangeIfDue tells the node this process's clock, and times the call.
func (p *clockPeer) exchangeIfDue() {
	asked := p.client.uptime()
	p.mu.Lock()
	due := asked >= p.dueAt
	if due {
		p.dueAt = asked + wait.UntilTick(exchangeClocksEvery)*9/10 // The next tick may seem to come a little early.
	}
	p.mu.Unlock()
	if due {
		p.peer.Send(readClock, nil, nil, func(reply rpc.Reply, err error) {
			if err == nil {
				p.client.nodeStamps.note(p.node, reply.Body)
				p.measure(p.client.uptime() - asked)
			}
		})
	}
}

func (p *clockPeer) measure(roundTrip time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.previous = p.roundTrip
	if p.measuredAt == 0 {
		p.previous = roundTrip
	}
	p.roundTrip, p.measuredAt = roundTrip, p.client.uptime()
}

// ReplicaRoundTrip is the longest round trip to a node that has lately held one of this client's logs. Such a node's
// deadline clock may be behind this process's by as long as a message takes, and then shows a pause as that much shorter.
func (c *Client) ReplicaRoundTrip() (longest time.Duration) {
	now := c.uptime()
	for _, p := range c.clockPeers.Range {
		p := p.(*clockPeer)
		p.mu.Lock()
		if now-p.measuredAt < roundTripLife {
			longest = max(longest, min(p.roundTrip, p.previous)) // A clock is as close as the quickest message has brought it.
		}
		p.mu.Unlock()
	}
	return min(longest, maxRoundTrip)
}

// clockPeers appends those of the tail, or of all open extents.
func (l *Log) clockPeers(to []*clockPeer, all bool) []*clockPeer {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range l.open {
		for _, replica := range e.replicas {
			if replica.clock != nil && (all || e == l.tail) && !slices.Contains(to, replica.clock) {
				to = append(to, replica.clock)
			}
		}
	}
	return to
}

// exchangeClocks repeats itself until the log ends.
func (l *Log) exchangeClocks() {
	if l.isClosed() || l.set.ctx.Err() != nil {
		return
	}
	for _, p := range l.clockPeers(nil, true) {
		p.exchangeIfDue()
	}
	time.AfterFunc(wait.UntilTick(exchangeClocksEvery), l.exchangeClocks)
}
