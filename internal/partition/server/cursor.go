package server

import (
	"bytes"
	"time"

	"strake/internal/base"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/load"
)

const (
	// A scan goes on in slices, and each waits for its turn at a processor. One that passes longScanRows
	// waits for a place among the long ones too.
	scanSlice    = 250 * time.Microsecond
	longScanRows = 256
)

// cursor implements partition.Cursor.
type cursor struct {
	*lsm.Iterator
	tx    *tx
	row   partition.Row
	end   []byte
	onRow bool

	showsEntries bool

	// The cursor fails on coming to the first key of an unconfirmed tail, or past it, if there is one.
	unconfirmed      []byte
	meetsUnconfirmed bool
}

// Entries starts at the oldest of the lane, so as not to walk the tombstones of those that have been delivered.
func (t *tx) Entries(boundary []byte, channel partition.Channel, from base.Ticks) partition.Cursor {
	t.view()
	within := partition.EntryKeys(boundary, channel, from)
	var oldest base.Ticks
	t.r.commits.atLogEnd(func(uint64) { oldest = base.Ticks(t.r.outbox.OldestBeside(within.Start)) }) // The outbox then knows all that the view has.
	if oldest == 0 {
		within.Start = within.End
	} else if oldest > from {
		within = partition.EntryKeys(boundary, channel, oldest)
	}
	entries := t.Scan(within)
	t.scan.showsEntries = true
	return entries
}

func (c *cursor) Next() bool {
	c.onRow = c.Iterator.Next()
	for hidden := 0; c.onRow && !c.showsEntries && partition.IsEntryKey(c.Key()); hidden++ {
		if hidden > 0 { // A partition key's outbox entries are its last rows. Most have at most one, which is not worth a seek.
			c.Iterator.SkipTo(keys.AfterPartition(c.Key()))
		}
		c.onRow = c.Iterator.Next()
	}
	if c.meetsUnconfirmed && (!c.onRow || bytes.Compare(c.Key(), c.unconfirmed) >= 0) {
		_ = c.tx.note(errUnconfirmed)
		return false
	}
	if !c.onRow {
		_ = c.tx.note(c.Iterator.Err())
		return false
	}
	c.tx.usage.RowsRead++
	if c.tx.note(c.tx.yield()) != nil {
		return false
	}
	if !c.tx.job.command.Sifts && c.tx.Reserve(copiesOfARow*len(c.Value())) != nil {
		return false
	}
	var err error
	c.row, err = c.tx.parse(c.Key(), c.Value())
	return err == nil
}

// Reached is a position past all that the cursor has covered, as an Interval's End.
func (c *cursor) Reached() []byte {
	if c.onRow {
		return keys.AfterPartition(c.Key())
	}
	return bytes.Clone(c.end)
}

func (c *cursor) Row() partition.Row { return c.row }
func (c *cursor) Err() error         { return c.tx.failure }

// yield stops a command whose deadline has passed, and takes a long one off its loop. One that may write
// keeps its processor, since others may be waiting for its locks.
func (t *tx) yield() error {
	const rowsPerClockReading = 32
	if t.usage.RowsRead%rowsPerClockReading != 0 {
		return nil
	}
	if t.job.expired() {
		return errExpired
	}
	clock := t.r.server.clock
	now := clock.Uptime()
	if t.usage.RowsRead <= longScanRows && now-t.sliceBegan < scanSlice {
		return nil
	}
	if err := t.detach(); err != nil || t.job.command.Effect != partition.Reads {
		return err
	}
	if t.usage.RowsRead > longScanRows {
		if err := t.job.ticket.ReserveScan(t.r.life.ctx); err != nil {
			return err
		}
	}
	if now-t.sliceBegan < scanSlice {
		return nil
	}
	err := t.job.ticket.Yield(t.r.life.ctx, min(now-t.sliceBegan, 4*scanSlice)) // The rest was a wait for a disk.
	t.sliceBegan = clock.Uptime()
	return err
}

// load is what the command has done.
func usageOf(t *tx) load.Usage {
	used := t.usage
	if t.scan != nil && used.RowsRead <= longScanRows {
		used.Scan = t.scan
	}
	return used
}
