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
	// Some processors are left over, since Go looks at the network promptly only when one is idle.
	count := max(2, runtime.GOMAXPROCS(0)*3/4)
	for i := range slots {
		slots[i] = wait.NewSlots(count)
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
	runtime.Gosched() // Go runs a goroutine that was just woken first, so scans would pass the processor among themselves.
	return nil
}
