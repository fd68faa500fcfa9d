package simulation

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"strake/internal/clock"
)

// stopwatch is a machine's monotonic clock, as its deadline clock sees it. Virtual time cannot stop for one machine, so a
// paused one's timers still fire. It is cut off meanwhile, and does early what it would do on waking, by the same deadline clock.
type stopwatch struct {
	mu        sync.Mutex
	lead      time.Duration // Over virtual time.
	stoppedAt time.Time     // Zero while it runs.
}

// source begins at zero, as a process does.
func (s *stopwatch) source() clock.Source {
	started := s.now()
	return clock.Source{Monotonic: func() time.Duration { return s.now().Sub(started) }}
}

func (s *stopwatch) now() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stoppedAt.IsZero() {
		return time.Now().Add(s.lead)
	}
	return s.stoppedAt.Add(s.lead)
}

func (s *stopwatch) stop() (resume func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stoppedAt = time.Now()
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.lead, s.stoppedAt = s.lead-time.Since(s.stoppedAt), time.Time{}
	}
}

func (s *stopwatch) jump(by time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lead += by
}

// pauseWithClocks pauses a node, and the first front-end with it as if they shared a machine. For a moment after they
// wake, the two hear only each other. No other machine may be paused so meanwhile, since the guarantees need one that ran.
func (b *blow) pauseWithClocks(n *node) (undo func()) {
	n.disk.Stall(b.lasts)
	if b.clocksStopped {
		return b.isolate(n.addr)
	}
	b.clocksStopped = true
	front := b.hosts[frontAddrs[0]]
	resumeNode, resumeFront := n.stopwatch.stop(), front.stopwatch.stop()
	reconnectNode, reconnectFront := b.isolate(n.addr), b.isolate(front.addr)
	return func() {
		var links []link
		for _, other := range b.addrs() {
			if other != n.addr && other != front.addr {
				links = append(links, link{other, n.addr}, link{other, front.addr})
			}
		}
		hearOthers := b.cut(links...)
		b.after(upTo(b.random, 100*time.Millisecond), hearOthers)
		b.after(time.Second, func() { b.clocksStopped = false })
		resumeNode()
		resumeFront()
		reconnectNode()
		reconnectFront()
	}
}

var pauseFaults = []fault{
	{"pause with all clocks", func(b *blow) func() { return b.pauseWithClocks(b.victim()) }},
	{"a monotonic clock jumps ahead", func(b *blow) func() {
		h := b.hosts[b.anyHost()]
		b.log.Warn("advancing a monotonic clock", "node", h.addr)
		h.stopwatch.jump(oneOf(b.random, 50*time.Millisecond, 2*time.Second, time.Hour))
		return nil
	}},
}

// With no leader the range stays with its paused owner, which wakes to the writes that clients have given up on and to those that followed.
// The history checks their order.
func TestNoWriteComesBackOnAnOwnerThatKeepsBeingPaused(t *testing.T) {
	for seed := range uint64(5) {
		simulate(t, shape{Racks: 3, NodesPerRack: 1, MemoryBytes: 16 << 20, Latency: 2 * time.Millisecond}, seed, func(c *cluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			s, owner := &storm{cluster: c}, c.owner(0)
			for _, f := range c.fronts {
				must(f.write(c.ctx, 0, order{}))
			}
			c.killLeader()
			var clients sync.WaitGroup
			for round := range 20 {
				b := &blow{storm: s, random: random, lasts: 1200*time.Millisecond + upTo(random, 200*time.Millisecond)}
				// The old write is running, or on its way, when the pause begins. Its client hangs up at once.
				old := order{StallBefore: oneOf(random, 0, b.lasts+upTo(random, 50*time.Millisecond))}
				clients.Go(func() { _, _ = c.fronts[round%2].write(asCaller(c.ctx, 0, 10*time.Millisecond), 0, old) })
				time.Sleep(upTo(random, 2*c.Latency))
				s.after(b.lasts, b.pauseWithClocks(owner))
				later := oneOf(random, c.fronts[0].write, c.fronts[0].read)
				s.after(b.lasts-10*time.Millisecond, func() { clients.Go(func() { _, _ = later(c.ctx, 0, order{}) }) })
				s.rage()
				clients.Wait()
				c.mustRead(0)
			}
		})
	}
}
