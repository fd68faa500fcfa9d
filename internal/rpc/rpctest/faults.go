package rpctest

import (
	"slices"
	"time"
)

// Cut holds back what one address sends to another, until Mend or Heal.
func (n *Network) Cut(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[route{from, to}]++
}

// Mend takes back one Cut with the same arguments.
func (n *Network) Mend(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r := (route{from, to}); n.cuts[r] > 0 {
		n.cuts[r]--
		n.wakeReaders()
	}
}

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
	clear(n.cuts)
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

// obstacle is nil if the route is open, and otherwise is closed once it may be.
func (n *Network) obstacle(r route) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cuts[r]+n.cuts[route{r.from, Anywhere}]+n.cuts[route{Anywhere, r.to}] > 0 {
		return n.mended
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
