package router

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

const (
	// A process is congested when its goroutines wait this long for a processor. A
	// heartbeat or an append takes about ten such waits, and must not be taken for lost.
	congestedDelay = 10 * time.Millisecond
	reviewInterval = 100 * time.Millisecond

	minAdmitted = 8
	unlimited   = math.MaxInt32

	// maxDoorWait has a request refused before its client gives up on the connection.
	maxDoorWait = 2 * time.Second
)

var errCongested = rpc.Errorf(rpc.Busy, "the front-end has more requests than it has processors for")

// door limits how many requests this process has in the cluster at once, to keep a backlog out of
// it. Requests that are let in share the processors with heartbeats, appends and handovers. Enough
// of them make those so late that sound nodes seem to have failed, which costs more work still. So
// while this process is congested the door lets fewer in, and the rest wait outside at no cost. At
// other times it has no limit.
//
// It goes by the wait for processors, and not by how long answers take, which one stalled range
// would lengthen.
type door struct {
	delay func() time.Duration // See Config.SchedulingDelay.

	inside, limit atomic.Int32
	someLeft      atomic.Bool // While others waited, since the last review.
	outside       atomic.Int32
	watching      atomic.Bool

	mu    sync.Mutex
	lines []*line // They take turns, and none is empty.
}

// line is the requests of one tenant that wait outside, oldest first.
type line struct {
	tenant  []byte
	waiting []*waiter
}

type waiter struct {
	since   time.Time
	verdict chan error
}

func (d *door) init(delay func() time.Duration) {
	d.delay = delay
	d.limit.Store(unlimited)
	d.watching.Store(delay == nil) // Then it never begins to.
}

// enter returns nil once an attempt may be made. Leave must follow it.
func (d *door) enter(ctx context.Context, expired <-chan struct{}, key []byte) error {
	if d.outside.Load() == 0 && d.admit() {
		return nil
	}
	w := d.join(key)
	if w == nil {
		return errCongested
	}
	select {
	case err := <-w.verdict:
		return err
	case <-expired:
	case <-ctx.Done():
	}
	go func() {
		if <-w.verdict == nil {
			d.leave()
		}
	}()
	return errCongested
}

// admit takes a place inside, if there is one.
func (d *door) admit() bool {
	inside := d.inside.Add(1)
	if inside > d.limit.Load() {
		d.inside.Add(-1)
		return false
	}
	if inside > minAdmitted && !d.watching.Load() && d.watching.CompareAndSwap(false, true) {
		go d.watch()
	}
	return true
}

func (d *door) leave() {
	d.inside.Add(-1)
	if d.outside.Load() > 0 {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.callNextLocked()
		d.someLeft.Store(true)
	}
}

// join returns nil if too many are waiting already.
func (d *door) join(key []byte) *waiter {
	tenant := keys.Tenant(key)
	d.mu.Lock()
	defer d.mu.Unlock()
	i := slices.IndexFunc(d.lines, func(l *line) bool { return bytes.Equal(l.tenant, tenant) })
	if i < 0 {
		i, d.lines = len(d.lines), append(d.lines, &line{tenant: bytes.Clone(tenant)})
	} else if d.outside.Load() >= maxHeldRequests {
		return nil
	}
	w := &waiter{time.Now(), make(chan error, 1)}
	d.lines[i].waiting = append(d.lines[i].waiting, w)
	d.outside.Add(1)
	d.callNextLocked() // The last may have left meanwhile.
	return w
}

// callNextLocked fills the free places, from each line in turn.
func (d *door) callNextLocked() {
	for len(d.lines) > 0 && d.admit() {
		l := d.lines[0]
		d.lines = slices.Delete(d.lines, 0, 1)
		if d.dismissFirstLocked(l, nil); len(l.waiting) > 0 {
			d.lines = append(d.lines, l)
		}
	}
}

func (d *door) dismissFirstLocked(l *line, verdict error) {
	l.waiting[0].verdict <- verdict
	l.waiting[0], l.waiting = nil, l.waiting[1:]
	d.outside.Add(-1)
}

// watch runs for as long as there is a limit, or enough is inside to need one.
func (d *door) watch() {
	defer d.watching.Store(false)
	d.delay() // What came before is no guide.
	for d.inside.Load() > minAdmitted || d.limit.Load() != unlimited {
		time.Sleep(reviewInterval)
		d.review()
	}
}

func (d *door) review() {
	congested := d.delay() > congestedDelay
	d.mu.Lock()
	defer d.mu.Unlock()
	d.limit.Store(nextLimit(d.limit.Load(), d.inside.Load(), d.outside.Load(), congested, d.someLeft.Swap(false)))
	d.callNextLocked()
	d.lines = slices.DeleteFunc(d.lines, func(l *line) bool {
		for len(l.waiting) > 0 && time.Since(l.waiting[0].since) > maxDoorWait {
			d.dismissFirstLocked(l, errCongested)
		}
		return len(l.waiting) == 0
	})
}

// nextLimit follows each review. If requests wait outside and none has left, those
// inside are waiting for something else than a processor, and must not block the rest.
func nextLimit(limit, inside, outside int32, congested, someLeft bool) int32 {
	switch {
	case inside+outside == 0:
	case congested && (someLeft || outside == 0):
		return max(minAdmitted, min(limit, inside)*3/4)
	case outside > 0 && limit != unlimited:
		return limit + limit/8 + 1
	case limit/2 < inside: // The next burst would undo what has been gained.
		return limit
	}
	return unlimited
}
