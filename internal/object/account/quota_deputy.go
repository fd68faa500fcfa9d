package account

import (
	"context"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// Deputy does a Warden's work while no coordinator leads, by what its node last heard of the ranges and the room.
// Every partition server has one, and only that at the owner of the accounts' rows acts.
//
// An outdated map does no harm, since an owner weighs only the assignment that it is asked about.
type Deputy struct {
	Warden
	Has               func(key []byte) bool // Reports whether this node owns a key.
	Routes            func() []partition.Route
	FreeCapacityBytes func() int64 // Zero if that is not known.

	// MeasureRoom, if set, asks the extent nodes themselves, whose disks may fill unevenly with no leader.
	// Known is false unless three racks have answered, and complete unless all the nodes have.
	MeasureRoom func(context.Context) (bytes int64, known, complete bool)

	known Snapshot
	base  *int64 // What all accounts held when they were first weighed without a leader.

	partial *int64 // The last measurement, if it was not complete.
}

// Run acts every few seconds, until ctx ends.
func (d *Deputy) Run(ctx context.Context) {
	for wait.Sleep(ctx, wait.UntilTick(reviewInterval)) == nil {
		if !d.Has(rowKey(versionRow)) {
			d.known, d.base, d.partial = Snapshot{}, nil, nil
		} else if err := d.standIn(ctx); err != nil {
			d.Log.Debug("the accounts' sizes could not be reviewed", "error", err)
		}
	}
}

func (d *Deputy) standIn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reviewTimeout)
	defer cancel()
	s, err := Load(ctx, d.Executor, d.known)
	if err != nil {
		return err
	}
	d.known = s
	if !s.hasQuotas() && !s.shared() || d.isLed(ctx) {
		d.base, d.partial = nil, nil
		return nil
	}
	var ranges []partition.RangeStatus
	for _, r := range d.Routes() {
		ranges = append(ranges, partition.RangeStatus{Range: partition.Range{ID: r.Assignment.Range, Epoch: r.Assignment.Epoch, Bounds: r.Bounds, Owner: rpc.Node{Addr: r.Addr}}})
	}
	found := d.weighAgainstLimits(ctx, s, ranges, d.FreeCapacityBytes())
	room := d.roomLeft(found)
	if d.MeasureRoom != nil && s.shared() {
		if measured, known := d.measure(ctx); known && (room == 0 || measured < room) {
			room = max(1, measured)
		}
	}
	return d.mark(ctx, s, found, room)
}

// measure leaves a node out only if answers are missing twice in a row, so that one late answer stops no account.
func (d *Deputy) measure(ctx context.Context) (bytes int64, known bool) {
	bytes, known, complete := d.MeasureRoom(ctx)
	earlier := d.partial
	d.partial = nil
	if !known || complete {
		return bytes, known
	}
	d.partial = new(bytes)
	if earlier == nil {
		return 0, false
	}
	return max(bytes, *earlier), true
}

func (d *Deputy) isLed(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, weighTimeout)
	defer cancel()
	_, err := askIfLed.Call(ctx, d.Leader, 0)
	return err == nil
}

// roomLeft takes what the accounts have gained off the room that the last leader knew of.
func (d *Deputy) roomLeft(found weighing) int64 {
	room, held := d.FreeCapacityBytes(), int64(0)
	for _, bytes := range found.weights {
		held += bytes
	}
	if d.base == nil && len(found.unweighed) == 0 {
		d.base = &held
	}
	if d.base == nil || room == 0 {
		return room
	}
	return max(1, room-max(0, held-*d.base))
}
