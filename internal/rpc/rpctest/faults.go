package rpctest

import (
	"context"
	"math"
	"slices"
	"time"

	"strake/internal/wait"
)

// Filter picks the packets that a faulty link drops. A packet is one write. As with
// TCP, it and all that follow it on its connection arrive once the link has mended.
type Filter struct {
	From, To string

	// CallsOnly spares the connections that To has dialled, as a firewall in front of its port does.
	CallsOnly bool
	// OverBytes spares the packets up to this size, as a link with too small an MTU does.
	OverBytes int
}

func (f Filter) covers(p *pipe) bool {
	return (f.From == Anywhere || f.From == p.route.from) && (f.To == Anywhere || f.To == p.route.to) && (p.fromDialler || !f.CallsOnly)
}

// Block holds back the packets that filter picks, until Unblock or Heal.
func (n *Network) Block(filter Filter) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.filters = append(n.filters, filter)
}

// Unblock takes back one Block with the same filter.
func (n *Network) Unblock(filter Filter) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if i := slices.Index(n.filters, filter); i >= 0 {
		n.filters = slices.Delete(n.filters, i, i+1)
		n.wakeReaders()
	}
}

// Cut holds back all that one address sends to another, until Mend or Heal.
func (n *Network) Cut(from, to string) { n.Block(Filter{From: from, To: to}) }

// Mend takes back one Cut with the same arguments.
func (n *Network) Mend(from, to string) { n.Unblock(Filter{From: from, To: to}) }

// Isolate cuts an address off in both directions.
func (n *Network) Isolate(addr string) {
	n.Cut(addr, Anywhere)
	n.Cut(Anywhere, addr)
}

// Heal ends all cuts and holds.
func (n *Network) Heal() {
	n.Hold(0, func(_, _ string) bool { return true })
	n.mu.Lock()
	defer n.mu.Unlock()
	n.filters = nil
	n.wakeReaders()
}

// SetLatency has each write take as long to arrive as latency says.
func (n *Network) SetLatency(latency func(from, to string) time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.latency = latency
}

// Hold stops the chosen directions of existing connections for a time. Later
// connections are not held, so what they carry overtakes it.
func (n *Network) Hold(duration time.Duration, chosen func(from, to string) bool) {
	for _, p := range n.choose(chosen) {
		p.holdUntil(time.Now().Add(duration))
	}
}

// SlowHandshakes has each new connection to addr wait this long before it is first read.
func (n *Network) SlowHandshakes(addr string, delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.handshakes[addr] = delay
}

// Reset breaks the connections that have a chosen direction, and loses what is on its way.
func (n *Network) Reset(chosen func(from, to string) bool) {
	for _, p := range n.choose(chosen) {
		p.reset()
		p.reverse.reset()
	}
}

func (n *Network) choose(chosen func(from, to string) bool) []*pipe {
	n.mu.Lock()
	pipes := slices.Clone(n.pipes)
	n.mu.Unlock()
	return slices.DeleteFunc(pipes, func(p *pipe) bool { return !chosen(p.route.from, p.route.to) })
}

func (n *Network) wakeReaders() {
	close(n.mended)
	n.mended = make(chan struct{})
}

// clearance returns the size of the largest packet that can pass through p. If there
// is a limit, mended is closed once it may have risen.
func (n *Network) clearance(p *pipe) (bytes int, mended <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	bytes = math.MaxInt
	for _, filter := range n.filters {
		if filter.covers(p) {
			bytes, mended = min(bytes, filter.OverBytes), n.mended
		}
	}
	return bytes, mended
}

// awaitOpen returns once the small packets that open a connection can pass both ways.
func (n *Network) awaitOpen(ctx context.Context, from, to string) error {
	for _, way := range []*pipe{{route: route{from, to}, fromDialler: true}, {route: route{to, from}}} {
		for bytes, mended := n.clearance(way); bytes == 0; bytes, mended = n.clearance(way) {
			if !wait.For(ctx, mended) {
				return ctx.Err()
			}
		}
	}
	return nil
}

func (n *Network) latencyOf(r route) time.Duration {
	n.mu.Lock()
	latency := n.latency
	n.mu.Unlock()
	if latency == nil {
		return 0
	}
	return latency(r.from, r.to)
}
