package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// maxOpenExtents is enough for no node to be in all of them, even among four nodes.
	maxOpenExtents = 4

	// escapeInterval separates a log's requests for an extent away from nodes that hold it up.
	escapeInterval = time.Second

	// spareInterval separates a log's requests for a spare that has been refused.
	spareInterval = 2 * time.Second

	// If more extents than this fail in a row without acknowledging anything, each makes the log
	// wait longer for the next. An overloaded node may create extents and yet refuse appends. Where
	// it cannot be avoided, a stream of new extents would keep it overloaded.
	maxFailedWithoutPause = 2 * maxOpenExtents
	failedExtentPause     = 100 * time.Millisecond
	maxFailedExtentPause  = 500 * time.Millisecond
	failuresForgottenIn   = 5 * time.Second
)

// wants is what decides a log's next allocation, besides the extents that it has.
type wants struct {
	escape   []string // Nodes that hold the log up, and that no open extent escapes.
	escapeAt time.Time

	sparesRefused bool // The cluster has no nodes for a further spare.

	failedExtents int
	failedAt      time.Time
}

// pause is how long to rest before the next allocation.
func (w *wants) pause() time.Duration {
	rest := min(time.Duration(w.failedExtents-maxFailedWithoutPause)*failedExtentPause, maxFailedExtentPause)
	return time.Until(w.failedAt.Add(rest))
}

// nextAllocation says which extent a log lacks, if any. First it needs a home, which is on the
// writer's own node and its neighbours unless they are suspect. Then it needs spares, until no one
// node can hold up all its extents.
func nextAllocation(open []*logExtent, w wants) (request stream.AllocateRequest, home, wanted bool) {
	request.Kind = stream.Log
	staying := slices.DeleteFunc(slices.Clone(open), func(e *logExtent) bool { return e.outgoing })
	if !slices.ContainsFunc(staying, func(e *logExtent) bool { return e.home }) {
		return request, true, true
	}
	if len(w.escape) > 0 {
		request.Apart, request.Strict = w.escape, true
		return request, true, true
	}
	shared := sharedNodes(staying)
	// The first spare is worth having even on the same nodes, for when a connection breaks.
	request.Apart, request.Strict = shared, len(staying) > 1
	return request, false, len(shared) > 0 && !w.sparesRefused
}

// sharedNodes lists the nodes that are in all the extents, of which there must be one.
func sharedNodes[Extent interface{ nodes() []string }](extents []Extent) []string {
	shared := extents[0].nodes()
	for _, e := range extents[1:] {
		shared = slices.DeleteFunc(shared, func(node string) bool { return !slices.Contains(e.nodes(), node) })
	}
	return shared
}

// needless returns an extent, other than the first, without which no further node is in all of them.
// Four that share a node have one, since each that is needed lacks another of the first one's nodes.
func needless(extents []*logExtent) *logExtent {
	for i := len(extents) - 1; i > 0; i-- {
		if len(sharedNodes(slices.Delete(slices.Clone(extents), i, i+1))) == len(sharedNodes(extents)) {
			return extents[i]
		}
	}
	return nil
}

// runAllocations gets the log whatever extents it lacks.
func (l *Log) runAllocations() {
	defer l.Close() // It may end with its set.
	l.exchangeClocks()
	for ctx := l.set.ctx; l.awaitWant(ctx) && !l.isClosed(); {
		if l.stock(ctx) != nil {
			_ = wait.Sleep(ctx, retryPause) // The next turn sees the set's end.
			l.allocationWanted.Notify()
		}
	}
}

// awaitWant returns when the log may lack an extent, and reports false if ctx has ended. A spare that was refused
// is wanted again once the cluster has the nodes for it. By the time that it is needed there may be no manager.
func (l *Log) awaitWant(ctx context.Context) bool {
	for l.lacksSpares() {
		if _, woken := wait.Within(ctx, l.allocationWanted, spareInterval); woken || ctx.Err() != nil {
			return ctx.Err() == nil
		}
		if c := l.set.client; c.anyNodeAvoidable.Load() && !c.ManagerSilent() {
			l.mu.Lock()
			l.wants.sparesRefused = false
			l.mu.Unlock()
			return true
		}
	}
	return wait.For(ctx, l.allocationWanted)
}

func (l *Log) lacksSpares() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.wants.sparesRefused
}

// Roll replaces the extents that have been used, so that all the records so far lie in extents
// that a checkpoint can drop.
func (l *Log) Roll(ctx context.Context) error {
	var kept []*logExtent
	l.mu.Lock()
	l.wants.sparesRefused = false
	for _, e := range l.open {
		e.outgoing = e.home || e.sentBytes > 0 || l.set.IsOutdated(e.extent)
		if !e.outgoing {
			kept = append(kept, e)
		}
	}
	l.mu.Unlock()
	for _, e := range kept {
		l.announce(e) // A spare whose node has died or restarted is found out now, and not when it is needed.
	}
	err := l.stock(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil || l.wants.sparesRefused {
		l.allocationWanted.Notify()
	}
	if slices.ContainsFunc(l.open, func(e *logExtent) bool { return e.outgoing }) {
		return err
	}
	return nil
}

// stock allocates until the log lacks nothing, or an attempt fails. Only then does it retire the
// outgoing extents, so that the log is never without somewhere to hedge to.
func (l *Log) stock(ctx context.Context) error {
	if err := l.allocating.Acquire(ctx); err != nil {
		return err
	}
	defer l.allocating.Release()
	var err error
	for more := true; more && err == nil; {
		more, err = l.allocateNext(ctx)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.ContainsFunc(l.open, func(e *logExtent) bool { return e.home && !e.outgoing }) {
		for _, e := range slices.Clone(l.open) {
			if e.outgoing {
				l.retireLocked(e)
			}
		}
	}
	return err
}

// allocateNext asks for one extent, and reports false if none was wanted.
func (l *Log) allocateNext(ctx context.Context) (asked bool, err error) {
	l.mu.Lock()
	request, home, wanted := nextAllocation(l.open, l.wants)
	l.wants.escape = nil
	pause, closed := l.wants.pause(), l.closed
	l.mu.Unlock()
	if !wanted || closed {
		return false, nil
	}
	_ = wait.Sleep(ctx, pause) // The allocation sees the end of ctx.
	request.Near = l.set.client.config.Self.ID
	allocated, err := l.set.allocate(ctx, request)
	if err == nil {
		l.use(allocated, home)
	} else if request.Strict && rpc.CodeOf(err) == rpc.NotFound {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.wants.sparesRefused, err = l.wants.sparesRefused || !home, nil
	}
	return true, err
}

// use takes a new extent into the log, and connects to its replicas.
func (l *Log) use(allocated *location, home bool) {
	e := newLogExtent(allocated, home)
	l.add(e)
	for _, replica := range e.replicas { // A hedge should not have to wait for a handshake.
		replica.peer.Connect(stream.Append.Lane)
		replica.peer.Connect(stream.ConfirmOwner.Lane)
		if replica.clock != nil {
			replica.clock.exchangeIfDue()
		}
	}
}

// add opens an extent. If that makes too many, another goes: for a spare one that is needless, or else the most suspect.
func (l *Log) add(e *logExtent) {
	l.mu.Lock()
	defer l.mu.Unlock()
	staying := slices.DeleteFunc(slices.Clone(l.open), func(e *logExtent) bool { return e.outgoing })
	if len(staying) >= maxOpenExtents {
		leaving := mostSuspect(staying)
		if !e.home {
			leaving = cmp.Or(needless(staying), leaving)
			// If it is no better, as when a node failed to create it, the next might not be either.
			l.wants.sparesRefused = len(sharedNodes(append(staying, e))) == len(sharedNodes(staying))
		}
		leaving.outgoing = true
	}
	if e.home {
		l.open = slices.Insert(l.open, 0, e)
	} else {
		l.open = append(l.open, e)
	}
	l.resumeLocked()
}

// resumeLocked follows a change to the open extents.
func (l *Log) resumeLocked() {
	l.steerLocked(l.set.client.uptime())
	if l.tail == nil && l.stuckAt.IsZero() {
		l.stuckAt = time.Now()
	} else if l.tail != nil && l.durable == l.last {
		l.stuckAt = time.Time{}
	}
	if l.durable < l.last {
		l.scheduleLocked()
	}
}

// failLocked gives up an extent, because a replica has refused an append or a confirmation.
func (l *Log) failLocked(e *logExtent, replica int, err error) {
	c := l.set.client
	e.replicas[replica].blame(err)
	if e.retired || l.closed {
		return
	}
	c.counters.logSwitches.Add(1)
	c.config.Log.Info("leaving a log extent", "set", l.set.owner.Set, "extent", e.id(), "node", e.replicas[replica].node, "error", err)
	if time.Since(l.wants.failedAt) > failuresForgottenIn {
		l.wants.failedExtents = 0
	}
	if e.acknowledged == 0 {
		l.wants.failedExtents++
	}
	l.wants.failedAt = time.Now()
	if l.durable < l.last && l.stuckAt.IsZero() {
		l.stuckAt = time.Now()
	}
	l.giveUpLocked(e)
}

// giveUpLocked retires an extent that is of no more use, and has it replaced.
func (l *Log) giveUpLocked(e *logExtent) {
	l.wants.sparesRefused = false
	l.retireLocked(e)
	l.set.commitWanted.Notify() // No checkpoint is about to carry the seal.
	l.allocationWanted.Notify()
}

// retireLocked seals an extent at what was acknowledged, or drops it if nothing was. Whatever else
// it was sent is durable elsewhere, or will be sent again.
func (l *Log) retireLocked(e *logExtent) {
	e.retired = true
	l.open = slices.DeleteFunc(l.open, func(other *logExtent) bool { return other == e })
	if e.acknowledged == 0 {
		l.set.Drop(e.id())
	} else {
		l.announceLeftLocked(e) // The seal may wait for a checkpoint.
		l.set.seal(e.id(), e.acknowledged)
		l.retired = append(l.retired, retiredExtent{e.id(), min(e.sentThrough, l.durable), e.batchEnds})
	}
	l.resumeLocked()
}
