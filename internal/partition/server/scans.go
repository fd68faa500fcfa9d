package server

import (
	"runtime"

	"strake/internal/partition"
	"strake/internal/wait"
)

// longScanRows is how far a read may scan before it needs a slot.
const longScanRows = 256

// scanSlots bound the long scans that each tenant has running. The line orders jobs
// only until they start; hundreds of long ones would then share the processors with
// every step of everybody else's requests.
type scanSlots [tenantBuckets]wait.Slots

func newScanSlots() (slots scanSlots) {
	for i := range slots {
		slots[i] = wait.NewSlots(max(2, runtime.GOMAXPROCS(0)))
	}
	return slots
}

// awaitScanSlot spares a command that may write, since others may be waiting for its locks.
func (t *tx) awaitScanSlot() error {
	if t.job.command.Effect != partition.Reads || t.scanSlot != nil {
		return nil
	}
	slots := &t.r.server.scans[t.job.pass.tenant]
	if err := slots.Acquire(t.r.ctx); err != nil {
		return t.note(err)
	}
	t.scanSlot = slots
	return nil
}
