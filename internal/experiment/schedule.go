package experiment

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"strake/internal/wait"
)

// Schedule divides a stretch of wall time into slots, and says which switches are on in each.
type Schedule struct {
	Start    int64         `cbor:"Start"` // In Unix nanoseconds.
	Slot     time.Duration `cbor:"Slot"`
	Settling time.Duration `cbor:"Settling"` // The first part of a slot, in which the work of the last one ends. It is not measured.
	Switches []string      `cbor:"Switches"`
	Slots    []uint64      `cbor:"Slots"` // Bit i says that Switches[i] is on.
}

// Usage is what one process did in the measured part of a slot.
type Usage struct {
	CPU  time.Duration `cbor:"CPU"`
	Took time.Duration `cbor:"Took"` // Between the two readings of CPU.
	Late bool          `cbor:"Late"` // The process was held up, so that the slot had the wrong switches or was not measured.
}

var errSuperseded = errors.New("another run has taken the switches over")

// runs lets one schedule at a time have the switches. A new one ends the last, whose benchmark may have been interrupted.
type runs struct {
	mu      sync.Mutex
	end     context.CancelCauseFunc
	running sync.Mutex
}

func (r *runs) begin(ctx context.Context) (_ context.Context, finish func()) {
	ctx, end := context.WithCancelCause(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.end != nil {
		r.end(errSuperseded)
	}
	r.end = end
	r.running.Lock()
	return ctx, func() { end(nil); r.running.Unlock() }
}

// Follow sets the switches as a schedule says, and returns at its end with the usage of each slot.
// processCPU gives the processor time that this process has had so far.
func (b *Board) Follow(ctx context.Context, s Schedule, processCPU func() time.Duration) ([]Usage, error) {
	if err := b.Check(s.Switches); err != nil {
		return nil, err
	}
	ctx, finish := b.runs.begin(ctx)
	defer finish()
	defer b.on.Store(b.resting)
	start := time.Now().Add(time.Until(time.Unix(0, s.Start))) // A step of the wall clock cannot move it.
	isPast := func(at time.Duration) bool { return time.Since(start) > at }
	sleepUntil := func(at time.Duration) { _ = wait.Sleep(ctx, time.Until(start.Add(at))) }

	usage := make([]Usage, len(s.Slots))
	sleepUntil(0)
	for i := 0; i < len(s.Slots) && ctx.Err() == nil; i++ {
		begins := time.Duration(i) * s.Slot
		measured, ends := begins+s.Settling, begins+s.Slot
		b.on.Store(b.maskOf(s.Switches, s.Slots[i]))
		late := isPast(measured)
		sleepUntil(measured)
		from, before := time.Now(), processCPU()
		late = late || isPast((measured+ends)/2)
		sleepUntil(ends)
		usage[i] = Usage{CPU: processCPU() - before, Took: time.Since(from), Late: late}
	}
	return usage, context.Cause(ctx)
}

// maskOf leaves the switches that a schedule does not name at rest.
func (b *Board) maskOf(names []string, slot uint64) uint64 {
	mask := b.resting
	for i, name := range names {
		at := slices.Index(b.names, name)
		mask = mask&^(1<<at) | (slot>>i&1)<<at
	}
	return mask
}
