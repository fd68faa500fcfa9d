package server

import (
	"bytes"
	"runtime"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/wait"
)

// longScanRows is how far a read may scan before it needs a slot.
const longScanRows = 256

// cursor implements partition.Cursor.
type cursor struct {
	*lsm.Iterator
	tx    *tx
	row   partition.Row
	end   []byte
	onRow bool
}

func (c *cursor) Next() bool {
	if c.onRow = c.Iterator.Next(); !c.onRow {
		_ = c.tx.note(c.Iterator.Err())
		return false
	}
	c.tx.usage.rowsRead++
	if c.tx.usage.rowsRead > longScanRows && c.tx.awaitScanSlot() != nil {
		return false
	}
	var err error
	c.row, err = c.tx.parse(c.Value())
	return err == nil
}

// reached is a position past all that the cursor has covered, as an Interval's End.
func (c *cursor) reached() []byte {
	if c.onRow {
		return keys.AfterPartition(c.Key())
	}
	return bytes.Clone(c.end)
}

func (c *cursor) Row() partition.Row { return c.row }
func (c *cursor) Err() error         { return c.tx.failure }

// scanSlots bound the long scans that each tenant has running. The line is fair only until a job
// starts; after that, hundreds of long scans would compete for the processors with every step of
// everybody else's requests.
type scanSlots [tenantBuckets]wait.Slots

func newScanSlots() (slots scanSlots) {
	// Some processors are left over, since Go looks at the network promptly only when one is idle.
	count := max(2, runtime.GOMAXPROCS(0)*3/4)
	for i := range slots {
		slots[i] = wait.NewSlots(count)
	}
	return slots
}

// awaitScanSlot lets a command that may write go on without one, since others may be waiting for
// its locks.
func (t *tx) awaitScanSlot() error {
	if t.job.command.Effect != partition.Reads || t.scanSlot != nil {
		return nil
	}
	slots := &t.r.server.scans[t.job.pass.tenant]
	if err := slots.Acquire(t.r.ctx); err != nil {
		return t.note(err)
	}
	t.scanSlot = slots
	runtime.Gosched() // Go runs a goroutine that was just woken first, so scans would pass the processor among themselves.
	return nil
}
