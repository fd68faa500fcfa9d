package manager

import (
	"slices"
	"sync"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
)

const (
	// watchDuration is how long a router's request is held when nothing changes.
	watchDuration = 5 * time.Second
	maxWatches    = 1 << 16

	// maxHistory bounds the changes kept for routers that are behind.
	maxHistory = 4096

	// Each update that is sent costs updateCost, which the passing time pays off. While over maxUpdateDebt is owed, changes gather
	// after each broadcast. So the few splits of a surge are told at once, and a storm of changes does not fill the leader's link.
	updateCost, maxUpdateDebt = 400 * time.Microsecond, time.Second

	// Their ranges are stopped meanwhile. So they gather for at most maxPause, or for pausePerWatch for each router that was told if that is more.
	maxPause, pausePerWatch = 100 * time.Millisecond, 100 * time.Microsecond
)

// publisher holds the durable part of the range map, and hands it to routers. It
// has a lock of its own, so that a thousand of them do not delay heartbeats.
type publisher struct {
	isLatest func() bool // See latest.go.

	mu          sync.Mutex
	closed      bool
	routes      partition.Map[partition.Route]
	assignments map[partition.RangeID]partition.Assignment
	lastID      partition.RangeID
	version     partition.MapVersion
	reserves    []string

	staged    [][]partition.Route // Submitted but not yet public, oldest first.
	published uint64              // How many changes have left staged.
	durable   uint64              // How many may.
	pausing   bool
	paidUntil time.Time

	history []step
	watches []watch // Oldest first, and all at the current version.
}

// step is a published change, and the version that it was made to.
type step struct {
	from   partition.MapVersion
	change []partition.Route
}

type watch struct {
	call  rpc.Call
	since time.Time
}

func newPublisher(routes []partition.Route, lastID partition.RangeID) *publisher {
	p := &publisher{isLatest: func() bool { return true }, lastID: lastID, assignments: map[partition.RangeID]partition.Assignment{}}
	p.apply(routes)
	return p
}

// stage queues a change that has just been submitted, and returns its number.
func (p *publisher) stage(change []partition.Route) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.staged = append(p.staged, change)
	return p.published + uint64(len(p.staged))
}

// publish makes public the changes up to the given one, which are durable: at
// once, or when the pause after the last broadcast is over.
func (p *publisher) publish(through uint64) {
	p.mu.Lock()
	p.durable = max(p.durable, through)
	if p.pausing || p.durable == p.published {
		p.mu.Unlock()
		return
	}
	before := p.version
	for ; p.published < p.durable; p.published++ {
		p.history = append(p.history, step{p.version, p.staged[0]})
		p.apply(p.staged[0])
		p.staged = p.staged[1:]
	}
	p.history = p.history[max(0, len(p.history)-maxHistory):]
	watches, update := p.watches, p.updateFor(partition.MapRequest{Version: before})
	p.watches = nil
	pause := min(p.charge(len(watches))-maxUpdateDebt, max(maxPause, time.Duration(len(watches))*pausePerWatch))
	p.pausing = pause > 0
	if p.pausing {
		time.AfterFunc(pause, p.resume)
	}
	p.mu.Unlock()
	for _, w := range watches {
		w.call.Reply(update)
	}
}

// charge counts some updates, and returns what is owed. No debt is kept that the longest pauses would not pay.
func (p *publisher) charge(updates int) (debt time.Duration) {
	debt = max(0, time.Until(p.paidUntil)) + time.Duration(updates)*updateCost
	p.paidUntil = time.Now().Add(min(debt, maxUpdateDebt+maxPause))
	return debt
}

// setReserves wakes no router, since each asks again within watchDuration.
func (p *publisher) setReserves(addrs []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reserves = addrs
}

func (p *publisher) resume() {
	p.mu.Lock()
	p.pausing = false
	p.mu.Unlock()
	p.publish(0)
}

func (p *publisher) apply(change []partition.Route) {
	for _, old := range p.routes.Replace(change) {
		p.version -= old.Digest()
		delete(p.assignments, old.Assignment.Range)
	}
	for _, route := range change {
		p.version += route.Digest()
		p.assignments[route.Assignment.Range], p.lastID = route.Assignment, max(p.lastID, route.Assignment.Range)
	}
}

// updateFor returns the encoded changes that a router lacks, or the first of them. If
// those bring it up to date, they are followed by any piece of the map that it needs.
func (p *publisher) updateFor(request partition.MapRequest) []byte {
	update := partition.MapUpdate{Version: p.version, Reserves: p.reserves}
	if request.Version != p.version {
		first := slices.IndexFunc(p.history, func(s step) bool { return s.from == request.Version })
		update.Reset = first < 0
		if !update.Reset {
			steps := p.history[first:]
			n := fitting(steps, step.bytes)
			for _, s := range steps[:n] {
				update.Changes = append(update.Changes, s.change)
			}
			if n < len(steps) {
				update.Version = steps[n].from
				return update.Encode()
			}
		}
	}
	if update.Reset || request.Incomplete {
		rest := p.routes[p.routes.Find(request.From):]
		update.Changes = append(update.Changes, rest[:fitting(rest, partition.Route.Bytes)])
	}
	return update.Encode()
}

// fitting returns how many of the items go in one update, which is at least the first.
func fitting[T any](items []T, bytes func(T) int) (n int) {
	for room := partition.MapPieceBytes; n < len(items) && room > 0; n++ {
		room -= bytes(items[n])
	}
	return n
}

func (s step) bytes() (sum int) {
	for _, route := range s.change {
		sum += route.Bytes()
	}
	return sum
}

// supersedes reports whether an assignment has durably ended. One that is newer than
// this manager knows belongs to a later manager, and has not.
func (p *publisher) supersedes(assignment partition.Assignment) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if current, exists := p.assignments[assignment.Range]; exists {
		return assignment.Epoch < current.Epoch
	}
	return assignment.Range < p.lastID
}

// replaces reports whether a router has a map, and not this one.
func (p *publisher) replaces(request partition.MapRequest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return request.Version != 0 && request.Version != p.version
}

// watch answers partition.WatchMap.
func (p *publisher) watch(call rpc.Call, body []byte) {
	if request, err := partition.ParseMapRequest(body); err != nil {
		call.Fail(rpc.Errorf(rpc.Invalid, "%s: %v", partition.WatchMap.Name, err))
	} else if !p.isLatest() && p.replaces(request) {
		call.Fail(errMayBeOutdated)
	} else if update, err := p.updateOrHold(call, request); err != nil {
		call.Fail(err)
	} else if update != nil {
		call.Reply(update)
	}
}

func (p *publisher) updateOrHold(call rpc.Call, request partition.MapRequest) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.closed:
		return nil, errNotLeading
	case request.Version != p.version || request.Incomplete:
		p.charge(1)
		return p.updateFor(request), nil
	case len(p.watches) >= maxWatches:
		return nil, rpc.Errorf(rpc.Busy, "too many are watching the range map")
	}
	p.watches = append(p.watches, watch{call, time.Now()})
	return nil, nil
}

// expireWatches tells routers that have waited long that nothing has changed.
func (p *publisher) expireWatches() {
	p.mu.Lock()
	n := 0
	for n < len(p.watches) && time.Since(p.watches[n].since) >= watchDuration {
		n++
	}
	expired, update := p.watches[:n], p.updateFor(partition.MapRequest{Version: p.version})
	p.watches = p.watches[n:]
	p.mu.Unlock()
	for _, w := range expired {
		w.call.Reply(update)
	}
}

// close sends every router to look for the next manager.
func (p *publisher) close() {
	p.mu.Lock()
	watches := p.watches
	p.watches, p.closed = nil, true
	p.mu.Unlock()
	for _, w := range watches {
		w.call.Fail(errNotLeading)
	}
}
