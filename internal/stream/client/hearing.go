package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"strake/internal/loop"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// hearing gathers the racks that have answered one wait, perhaps after that has ended.
type hearing struct {
	wanted int    // Racks.
	enough func() // It is called when they have answered.

	mu    sync.Mutex
	asked []*clockPeer // Less those whose calls have failed.
	racks []string
}

// ask calls p on the control lane, unless it has been asked already.
func (h *hearing) ask(p *clockPeer) {
	h.mu.Lock()
	isNew := !slices.Contains(h.asked, p)
	if isNew {
		h.asked = append(h.asked, p)
	}
	h.mu.Unlock()
	if isNew {
		p.hearBy(readClock, h)
	}
}

func (h *hearing) note(p *clockPeer, heard bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !heard {
		h.asked = slices.DeleteFunc(h.asked, func(other *clockPeer) bool { return other == p })
	} else if !slices.Contains(h.racks, p.rack) {
		h.racks = append(h.racks, p.rack)
		if len(h.racks) == h.wanted {
			h.enough()
		}
	}
}

func (h *hearing) hasEnough() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.racks) >= h.wanted
}

// hearWithData costs no packet of its own while there are requests or appends for the node, but may wait behind them.
func (p *clockPeer) hearWithData(h *hearing) { p.hearBy(stream.ReadStamp, h) }

func (p *clockPeer) hearBy(method rpc.Method, h *hearing) {
	p.peer.SendShared(method, func(_ rpc.Reply, err error) { h.note(p, err == nil) })
}

// HearAnotherRack reports whether any node in another rack that has held one of this client's logs
// has answered, within maxConfirmWait.
func (c *Client) HearAnotherRack(ctx context.Context) bool {
	news := wait.NewSignal()
	h := &hearing{wanted: 1, enough: news.Notify}
	for _, p := range c.clockPeers.Range {
		h.ask(p.(*clockPeer))
	}
	_, heard := wait.Within(ctx, news, maxConfirmWait)
	return heard
}

// ReplicaWaiter waits for the replicas of a log. Its methods run on a loop, one at a time, and must not block.
type ReplicaWaiter interface {
	// GivesUp is asked now and then. If it reports true, nothing more is called.
	GivesUp() bool

	// HeardReplicas says that nodes in two other racks have answered. The deadline
	// clock then includes any pause from before the wait that one of them ran through.
	HeardReplicas()
}

// AwaitReplicas begins a wait, and returns at once.
func (l *Log) AwaitReplicas(waiter ReplicaWaiter) {
	g := &l.replicaWaits
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.wait == nil {
		w := &replicaWait{log: l, gathering: g}
		w.wanted, w.enough, w.racks = clockRacks, w.task.Wake, w.fewRacks[:0]
		w.task.Init(l.set.client.config.Endpoint.Loops(), loop.Receive, w)
		w.task.WakeIn(loop.Commit)
		g.wait = w
	}
	g.wait.waiters = append(g.wait.waiters, waiter)
}

// gatheringWait holds the wait that has yet to make its calls. Only that one may be
// joined, since the answer to a call that left before a waiter came tells it nothing.
type gatheringWait struct {
	mu   wait.SpinMutex
	wait *replicaWait
}

// replicaWait serves the waiters of one pass. It calls the tail's replicas. If they are late it calls them again, and those of the spares too.
type replicaWait struct {
	hearing
	task loop.Task

	log       *Log
	gathering *gatheringWait  // Nil once the calls have been made.
	waiters   []ReplicaWaiter // Less those that have been told.
	began     time.Time
	fewRacks  [clockRacks]string
}

func (w *replicaWait) begin(now time.Time) {
	w.gathering.mu.Lock()
	w.gathering.wait = nil
	w.gathering.mu.Unlock()
	w.gathering, w.began = nil, now
	w.callAll(false, now)
}

func (w *replicaWait) callAll(again bool, now time.Time) {
	delay := w.log.set.client.confirmTime.hedgeDelay()
	w.task.WakeBy(now.Add(min(max(delay, now.Sub(w.began)/looksPerDelay), maxLookInterval)))
	var few [stream.Replicas]*clockPeer
	for _, p := range w.log.clockPeers(few[:0], again) {
		if again {
			w.ask(p)
		} else {
			p.hearWithData(&w.hearing)
		}
	}
}

// Run implements loop.Runner.
func (w *replicaWait) Run(now time.Time) {
	switch {
	case w.gathering != nil:
		w.begin(now)
	case w.hasEnough():
		w.task.StopTimer()
		for _, waiter := range w.waiters {
			waiter.HeardReplicas()
		}
		w.waiters = nil
	default:
		w.waiters = slices.DeleteFunc(w.waiters, ReplicaWaiter.GivesUp)
		if len(w.waiters) > 0 {
			w.callAll(true, now)
		}
	}
}
