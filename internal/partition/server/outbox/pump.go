package outbox

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"strake/internal/base"
	"strake/internal/partition"
	"strake/internal/partition/collector"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/retry"
	"strake/internal/wait"
)

// maxScannedForEntries ends a batch that is searching a long interval, so that what it has found goes out.
const maxScannedForEntries = 1 << 16

var deliveryBackoff = retry.Backoff{First: 100 * time.Millisecond, Limit: 5 * time.Second}

// pump delivers the entries of one lane of a range's outbox.
//
// Invariants:
//  1. Only durable entries are delivered.
//  2. An entry is deleted only after it has been delivered, and is pending until that delete is durable.
//  3. But for replicas, partition.Moves changes between an entry's commit and its delivery, and again with its delete. A backup can pause both.
type pump struct {
	*Host
	outbox   *Outbox
	lane     *lane
	consumer partition.Consumer
}

// Host is what pumps need of their range.
type Host struct {
	Ctx       context.Context // It ends when the range starts to close.
	Tree      *lsm.Tree
	Collector *collector.Collector

	ParseRow     func(stored []byte) (partition.Row, error)
	AwaitDurable func() error // For all that has been logged so far.
	RunInternal  func(name string, key []byte, command func(partition.Tx) error) error
	Retry        func(what string, try func() error)
	IsPaused     func() bool
}

// startPumpLocked leaves alone the entries of a channel that the application does not consume.
func (o *Outbox) startPumpLocked(l *lane) {
	if consumer, found := o.consumers[l.channel]; found && o.host != nil {
		go pump{o.host, o, l, consumer}.run()
	}
}

// run returns when the lane is empty, or the range starts to close.
func (p pump) run() {
	for failures := 0; p.Ctx.Err() == nil; {
		pending := p.outbox.take(p.lane, p.consumer.BatchEntries)
		if len(pending) == 0 {
			return
		}
		left, err := p.deliver(pending)
		more := p.outbox.putBack(p.lane, left, err)
		if err != nil {
			_ = wait.Sleep(p.Ctx, deliveryBackoff.Pause(failures))
			failures++
			continue
		}
		failures = 0
		if !more {
			wait.Within(p.Ctx, p.lane.enough, p.consumer.Linger)
		}
	}
}

// deliver sends one batch, and returns the intervals that are left.
func (p pump) deliver(pending []PendingInterval) (left []PendingInterval, err error) {
	announced, err := p.announce()
	if err != nil {
		return pending, err
	}
	// An entry that was not durable yet would be missing from the snapshot, and be forgotten.
	if err := p.AwaitDurable(); err != nil {
		return pending, err
	}
	batch := entryBatch{pump: p, pending: pending, seen: map[string]bool{}}
	if err := batch.read(); err != nil {
		return pending, err
	}
	if len(batch.entries) == 0 {
		return batch.leftAfter(0), nil
	}
	if slices.ContainsFunc(batch.entries, func(e partition.Entry) bool { return e.Stamp() > announced }) {
		if _, err := p.announce(); err != nil {
			return pending, err
		}
	}
	delivered, err := p.consumer.Deliver(p.Ctx, batch.entries)
	if delivered > 0 && !p.remove(batch.entries[:delivered]) {
		return pending, p.Ctx.Err()
	}
	return batch.leftAfter(delivered), err
}

// staysInCluster reports whether the lane's entries may become other ranges' rows.
func (p pump) staysInCluster() bool { return p.lane.channel != partition.ReplicaChannel }

// announce tells backups that the entries up to a stamp may be on their way.
func (p pump) announce() (upTo base.Ticks, err error) {
	if !p.staysInCluster() {
		return math.MaxInt64, nil
	}
	err = p.move("outbox.announce", func(tx partition.Tx) {
		tx.Lock()
		upTo = base.TicksOf(tx.Now())
	})
	return upTo, err
}

// move runs one step of a delivery. If a backup must know of that, it first waits for any pause to end.
func (p pump) move(name string, step func(partition.Tx)) error {
	const poll = 50 * time.Millisecond
	for p.staysInCluster() && p.IsPaused() {
		if err := wait.Sleep(p.Ctx, poll); err != nil {
			return err
		}
	}
	return p.RunInternal(name, nil, func(tx partition.Tx) error {
		step(tx)
		if p.staysInCluster() {
			partition.NoteMove(tx, []byte(partition.Deliveries))
		}
		return nil
	})
}

// remove fails only if the range has started to close.
func (p pump) remove(entries []partition.Entry) (removed bool) {
	var withSpans [][]byte // The collector would put such an entry back, if it moved the spans meanwhile.
	for _, e := range entries {
		if len(e.Spans) > 0 {
			withSpans = append(withSpans, keys.Boundary(e.Key))
		}
	}
	if len(withSpans) > 0 {
		defer p.Collector.Touch()
	}
	p.Retry("deleting delivered outbox entries", func() error {
		err := p.move("outbox.delete", func(tx partition.Tx) {
			tx.Lock(withSpans...)
			for _, e := range entries {
				tx.Delete(e.Key)
			}
		})
		removed = err == nil
		return err
	})
	return removed
}

// entryBatch is the first entries in some pending intervals.
type entryBatch struct {
	pump
	pending []PendingInterval

	entries []partition.Entry
	foundIn []int           // For each entry, the index of its interval.
	seen    map[string]bool // Intervals may overlap.

	current        int    // The interval that is being read.
	stoppedAt      []byte // The first key in it that has not been read, if the batch is full.
	bytes, scanned int
}

func (b *entryBatch) read() error {
	snapshot := b.Tree.Durable(b.Ctx)
	defer snapshot.Release()
	for ; b.current < len(b.pending); b.current++ {
		if err := b.readInterval(&snapshot, b.pending[b.current]); err != nil || b.stoppedAt != nil {
			return err
		}
	}
	return nil
}

func (b *entryBatch) readInterval(snapshot *lsm.Snapshot, p PendingInterval) error {
	if p.isOneKey() { // A scan would look into every run of tables, whereas this mostly stops at the memtable.
		stored, found, err := snapshot.Get(p.Within.Start)
		if err != nil || !found {
			return err
		}
		return b.add(p.Within.Start, stored)
	}
	rows := snapshot.Scan(p.Within)
	for b.stoppedAt == nil && rows.Next() {
		if err := b.add(rows.Key(), rows.Value()); err != nil {
			return err
		}
	}
	return rows.Err()
}

// add takes a row, if it is an entry of the lane and the batch has room.
func (b *entryBatch) add(key, stored []byte) error {
	if len(b.entries) >= b.consumer.BatchEntries || b.bytes >= b.consumer.BatchBytes || b.scanned >= maxScannedForEntries {
		b.stoppedAt = bytes.Clone(key)
		return nil
	}
	b.scanned++
	if !partition.IsEntryKey(key) || b.outbox.laneOf(key) != b.lane.laneID || b.seen[string(key)] {
		return nil
	}
	row, err := b.ParseRow(stored)
	b.entries, b.foundIn = append(b.entries, partition.Entry{Key: bytes.Clone(key), Value: bytes.Clone(row.Value), Spans: row.Spans}), append(b.foundIn, b.current)
	b.seen[string(key)], b.bytes = true, b.bytes+len(key)+len(stored)
	return err
}

// leftAfter returns the intervals that are still pending once so many of the entries have been deleted.
func (b *entryBatch) leftAfter(deleted int) []PendingInterval {
	index, from := b.current, b.stoppedAt
	if deleted < len(b.entries) {
		index, from = b.foundIn[deleted], b.entries[deleted].Key
	}
	if index == len(b.pending) {
		return nil
	}
	return slices.Concat([]PendingInterval{b.pending[index].from(from, b.lane.channel)}, b.pending[index+1:])
}
