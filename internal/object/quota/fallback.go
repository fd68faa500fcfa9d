package quota

import (
	"context"
	"math"

	"strake/internal/coordinator"
	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// Fallback does an Enforcer's work while no coordinator leads, by what its node last heard of the ranges and the room.
// Every partition server has one, and only that at the owner of the accounts' rows acts.
//
// An outdated map does no harm, since an owner weighs only the assignment that it is asked about.
type Fallback struct {
	Enforcer
	Has               func(key []byte) bool // Reports whether this node owns a key.
	Routes            func() []partition.Route
	FreeCapacityBytes func() int64 // Zero if that is not known.
	HardBytes         func() int64 // If set, the part of that, and of what is measured, which is on hard disks.

	// MeasureRoom, if set, asks the extent nodes themselves, whose disks may fill unevenly with no leader.
	// Known is false unless three racks have answered, and complete unless all the nodes have.
	MeasureRoom func(context.Context) (bytes int64, known, complete bool)

	known account.Snapshot
	base  *int64 // What all accounts held when they were first weighed without a leader.

	partial *int64 // The last measurement, if it was not complete.
}

// Run acts every few seconds, until ctx ends.
func (f *Fallback) Run(ctx context.Context) {
	for wait.Sleep(ctx, wait.UntilTick(reviewInterval)) == nil {
		if !f.Has(account.HomeKey()) {
			f.known, f.base, f.partial = account.Snapshot{}, nil, nil
		} else if err := f.standIn(ctx); err != nil {
			f.Log.Debug("the accounts' sizes could not be reviewed", "error", err)
		}
	}
}

func (f *Fallback) standIn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reviewTimeout)
	defer cancel()
	s, err := account.Load(ctx, f.Executor, f.known)
	if err != nil {
		return err
	}
	f.known = s
	l := limitsOf(s)
	if !l.hasQuotas() && !l.shared || f.isLed(ctx) {
		f.base, f.partial = nil, nil
		return nil
	}
	var ranges []partition.RangeStatus
	for _, r := range f.Routes() {
		ranges = append(ranges, partition.RangeStatus{Range: partition.Range{ID: r.Assignment.Range, Epoch: r.Assignment.Epoch, Bounds: r.Bounds, Owner: rpc.Node{Addr: r.Addr}}})
	}
	var hardBytes int64
	if f.HardBytes != nil {
		hardBytes = f.HardBytes()
	}
	found := f.weighAgainstLimits(ctx, l, ranges, capacity{f.FreeCapacityBytes(), hardBytes})
	room := f.roomLeft(found)
	if f.MeasureRoom != nil && l.shared {
		if measured, known := f.measure(ctx); known && (room == 0 || measured < room) {
			room = max(1, measured)
		}
	}
	return f.mark(ctx, s, found, capacity{room, hardBytes})
}

// measure leaves a node out only if answers are missing twice in a row, so that one late answer stops no account.
func (f *Fallback) measure(ctx context.Context) (bytes int64, known bool) {
	bytes, known, complete := f.MeasureRoom(ctx)
	earlier := f.partial
	f.partial = nil
	if !known || complete {
		return bytes, known
	}
	f.partial = new(bytes)
	if earlier == nil {
		return 0, false
	}
	return max(bytes, *earlier), true
}

func (f *Fallback) isLed(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, weighTimeout)
	defer cancel()
	_, err := askIfLed.Call(ctx, f.Leader, 0)
	return err == nil
}

// roomLeft takes what the accounts have gained off the room that the last leader knew of.
func (f *Fallback) roomLeft(found weighing) int64 {
	room, held := f.FreeCapacityBytes(), int64(0)
	for _, bytes := range found.weights {
		held += bytes
	}
	if f.base == nil && len(found.unweighed) == 0 {
		f.base = &held
	}
	if f.base == nil || room == 0 {
		return room
	}
	return max(1, room-max(0, held-*f.base))
}

// askIfLed is answered at once by a leader, and does nothing. At format 6 it announced a version of the accounts,
// and its answer is one that confirms no copy of them.
var askIfLed = rpc.Procedure[uint64, uint64]{ID: 0x0620, Name: "accounts.announce"}

// ServeFallbacks has a coordinator tell each Fallback that it leads, during the terms that the function it returns is given.
func ServeFallbacks(endpoint *rpc.Endpoint) (lead func(coordinator.Term)) {
	var leading coordinator.LeaderState[struct{}]
	coordinator.Serve(endpoint, &leading, askIfLed, func(*struct{}, context.Context, uint64) (uint64, error) { return math.MaxUint64, nil })
	return func(term coordinator.Term) { leading.Occupy(term, new(struct{})) }
}
