package health

import (
	"sync/atomic"
	"time"

	"strake/internal/rpc"
)

const (
	// doubtFor is how long a peer is probed closely after something has been amiss with it.
	doubtFor = 2 * time.Second

	// maxEjectionDoublings bounds how far an ejection grows when a peer fails again and again.
	maxEjectionDoublings = 3
)

// Peer is what one process knows of another node. Its methods are cheap enough for every call.
type Peer struct {
	monitor *Monitor
	link    *rpc.Peer

	tallies      [kindCount]tally
	ejections    [kindCount]ejection
	doubtedUntil atomic.Int64  // As Monitor.uptime.
	verdict      atomic.Uint32 // A State, from the judge.
	unanswering  atomic.Bool   // By this process's own probes.

	peaks [kindCount]time.Duration // Guarded by the monitor's lock.
}

// tally sums up the latencies of the current interval. Updates may race with its end, which
// moves one of them to the next interval at worst.
type tally struct{ count, sum, worst atomic.Int64 }

func (t *tally) take() (mean, worst time.Duration, any bool) {
	count := t.count.Swap(0)
	if count == 0 {
		return 0, 0, false
	}
	return time.Duration(t.sum.Swap(0) / count), time.Duration(t.worst.Swap(0)), true
}

// Observe notes how long a call took. Leave out any time that the callee spent waiting for others.
func (p *Peer) Observe(kind Kind, took time.Duration) {
	t, nanos := &p.tallies[kind], int64(max(took, 0))
	t.sum.Add(nanos)
	t.count.Add(1)
	if nanos > t.worst.Load() {
		t.worst.Store(nanos)
	}
}

// Doubt says that a call has failed or is overdue, for a reason that may not be the peer's fault.
// The monitor then finds out, by probing the peer closely for a while.
func (p *Peer) Doubt() {
	now := p.monitor.uptime()
	until := p.doubtedUntil.Load()
	if time.Duration(until) < now+doubtFor/2 && p.doubtedUntil.CompareAndSwap(until, int64(now+doubtFor)) {
		p.monitor.investigate(p)
	}
}

func (p *Peer) isDoubted(now time.Duration) bool { return now < time.Duration(p.doubtedUntil.Load()) }

// Eject has this process avoid the peer for one kind of call, because it has failed one or held
// it up. The ejection lasts for the given time, or longer if the last one ended only lately.
func (p *Peer) Eject(kind Kind, duration time.Duration) {
	p.ejections[kind].begin(p.monitor.uptime(), duration)
	p.Doubt()
}

// State combines the judge's verdict with what this process has seen for itself of that kind of call.
func (p *Peer) State(kind Kind) State {
	state := State(p.verdict.Load())
	switch {
	case p.link.Local() && state != SlowDisk: // The way to it is not what is wrong.
		state = Healthy
	case p.unanswering.Load():
		return Unreachable
	}
	if p.ejections[kind].holds(p.monitor) {
		return max(state, Limping)
	}
	return state
}

// Avoided reports whether calls of that kind had better go to another node.
func (p *Peer) Avoided(kind Kind) bool { return p.State(kind) > Recovering }

// ejection is a time for which a peer is avoided. Its times are as Monitor.uptime.
type ejection struct {
	until   atomic.Int64
	repeats atomic.Int32
}

func (e *ejection) begin(now, first time.Duration) {
	until, repeats := time.Duration(e.until.Load()), int(e.repeats.Load())
	switch {
	case now+first < until:
		return
	case now < until:
	case until != 0 && now-until < first<<repeats:
		repeats = min(repeats+1, maxEjectionDoublings)
	default:
		repeats = 0
	}
	if e.until.CompareAndSwap(int64(until), int64(now+first<<repeats)) {
		e.repeats.Store(int32(repeats))
	}
}

func (e *ejection) holds(m *Monitor) bool {
	until := time.Duration(e.until.Load())
	return until != 0 && m.uptime() < until
}
