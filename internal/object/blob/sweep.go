package blob

import (
	"cmp"
	"context"
	"errors"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// A delete is one command, however many snapshots it takes. If it cannot rewrite all their rows, it leaves a pendingSweep.
// Whatever reads a snapshot heeds that row, and whatever would undelete or purge one waits until it has gone.
// The rows are then rewritten in steps, by the front-end or else by the collector, and no client can tell how far that has got.

// sweepGrace is how long the collector leaves a pendingSweep to the front-end.
const sweepGrace = time.Second

var errSweepPending = &partition.Refusal{Code: "SweepPending"}

// pendingSweep says that the snapshots which were live at a moment were deleted then.
type pendingSweep struct {
	at        Ticks   // Zero if there is no such row.
	keptUntil Ticks   // In run time. Zero unless they were soft-deleted.
	capture   capture // Empty if the blob's own event stands for them.
}

func (s *pendingSweep) code(c *codec) {
	number(c, &s.at)
	number(c, &s.keptUntil)
	s.capture.code(c)
}

func loadSweep(b *rowStore) (s pendingSweep, err error) {
	_, _, err = b.get(b.key(sweepRow), &s)
	return s, err
}

func checkNoSweep(b *rowStore) error {
	if s, err := loadSweep(b); err != nil || s.at == 0 {
		return err
	}
	return errSweepPending
}

// applySweep makes a snapshot's properties what any pending sweep will make them, and reports whether that leaves it.
func applySweep(b *rowStore, taken Ticks, p *Properties) (remains bool, _ error) {
	if p.Deleted != 0 {
		return true, nil
	}
	s, err := loadSweep(b)
	if err != nil || taken > s.at {
		return true, err
	}
	p.Deleted, p.KeptUntil = s.at, s.keptUntil
	return s.keptUntil != 0, nil
}

// sweepSnapshots deletes those that have not been deleted already, and reports whether it has left a pendingSweep.
func (b *rows) sweepSnapshots(sweep Sweep) (pending bool, _ error) {
	marks := keys.Prefixed(b.key(liveRow))
	if cursor := b.tx.Scan(marks); !cursor.Next() {
		return false, cursor.Err()
	}
	earlier, err := loadSweep(&b.rowStore)
	if err != nil {
		return false, err
	}
	marks.Start = b.key(liveRow, int64(earlier.at)+1)
	cursor := b.tx.Scan(marks)
	for cursor.Next() {
		if sweep == BlobAlone {
			return false, errSnapshots
		}
		pending = b.hasDoneAStep()
		if pending && !b.trailer.policy.Guarded { // None of the others can be protected.
			break
		}
		h, err := b.liveSnapshot(lastNumber(cursor.Key()))
		if err == nil {
			err = b.admitChange(h, removing)
		}
		if err == nil && !pending {
			if sweep == OnlySnapshots {
				b.announce(HistoryDeleted, "DeleteBlob", h)
			}
			err = b.history().remove(h)
		}
		if err != nil || b.overdrawn() {
			return false, cmp.Or(err, error(errTooFragmented))
		}
	}
	if err := cursor.Err(); err != nil || !pending {
		return false, err
	}
	if earlier.at != 0 {
		return false, errSweepPending
	}
	leaveSweep(b, sweep)
	return true, nil
}

func leaveSweep(b *rows, sweep Sweep) {
	s := pendingSweep{at: b.now}
	if b.protection.KeepBlobs > 0 {
		s.keptUntil = TicksOf(b.tx.TimerStart().Add(b.protection.KeepBlobs))
	}
	if sweep == OnlySnapshots {
		s.capture = b.trailer.capture
	}
	b.put(b.key(sweepRow), &s, nil, sweepGrace)
}

// liveSnapshot returns a snapshot that is marked as live.
func (b *rows) liveSnapshot(taken int64) (*head, error) {
	h, err := b.loadHead(b.key(snapshotRow, taken))
	if h == nil {
		return nil, cmp.Or(err, error(rpc.Errorf(rpc.Corrupt, "a blob lacks one of its snapshots")))
	}
	return h, err
}

// advanceSweep rewrites some of the rows of any pending sweep. The blob must be locked.
func advanceSweep(b *rows) (more bool, _ error) {
	s, err := loadSweep(&b.rowStore)
	if err != nil || s.at == 0 {
		return false, err
	}
	b.trailer.capture = s.capture
	cursor := b.tx.Scan(keys.Interval{Start: b.key(liveRow), End: b.key(liveRow, int64(s.at)+1)})
	for cursor.Next() {
		if b.hasDoneAStep() {
			b.put(b.key(sweepRow), &s, nil, sweepGrace) // This brings the collector back.
			return true, nil
		}
		h, err := b.liveSnapshot(lastNumber(cursor.Key()))
		if err != nil {
			return false, err
		}
		b.announce(HistoryDeleted, "DeleteBlob", h)
		b.delete(b.history().liveKey(h))
		h.Deleted, h.KeptUntil = s.at, s.keptUntil
		if s.keptUntil != 0 {
			b.save(h)
		} else if err := b.history().destroy(h); err != nil {
			return false, err
		}
	}
	b.delete(b.key(sweepRow))
	return false, cursor.Err()
}

var advanceSweepCommand = define(partition.Command{Op: 0xe6, Name: "blob.advance-sweep", Effect: partition.Deletes},
	func(b *rows, _ *none) (reply deleted, err error) {
		b.lock()
		reply.pending, err = advanceSweep(b)
		return reply, err
	})

func finishSweep(ctx context.Context, r Ref) error {
	for {
		var step deleted
		if err := r.call(ctx, advanceSweepCommand, &none{}, nil, &step); err != nil || !step.pending {
			return err
		}
	}
}

// callPastSweep is Ref.call for a command that a pending sweep may refuse.
func callPastSweep(ctx context.Context, r Ref, command *partition.Command, args, reply message) error {
	for {
		err := r.call(ctx, command, args, nil, reply)
		if refusal, refused := errors.AsType[*partition.Refusal](err); !refused || refusal.Code != errSweepPending.Code {
			return err
		}
		if err := finishSweep(ctx, r); err != nil { // That changes nothing that can be seen.
			return rpc.Errorf(rpc.Unavailable, "finishing an earlier delete of snapshots: %v", err)
		}
	}
}
