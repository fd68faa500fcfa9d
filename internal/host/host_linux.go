package host

import (
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Go clears all of an allocation if any of it was used before, so the heap is
	// reserved in pieces, of which at most a few are touched.
	reservationBytes = 4 << 20
	// maxReservedBytes bounds the runtime's bookkeeping, about a thousandth of it.
	maxReservedBytes = 8 << 30

	monitorSlack = 500 * time.Microsecond
	timeSlice    = 300 * time.Microsecond
)

// PreferHugePages asks for huge pages behind the first heapBytes of Go's heap,
// which many systems give only on request. Go has no setting for it, but reuses
// address space: so this reserves that much, marks it, and hands it back. Call it
// at the start, before setting a memory limit.
func PreferHugePages(heapBytes int64) {
	percent := debug.SetGCPercent(-1)
	for range min(heapBytes, maxReservedBytes) / reservationBytes {
		_ = unix.Madvise(make([]byte, reservationBytes), unix.MADV_HUGEPAGE)
	}
	debug.SetGCPercent(percent)
	debug.FreeOSMemory()
}

// CalmMonitor makes Go's monitor thread wake less often. In a process that
// always has a sync in flight it wakes every 20 µs, and takes the processor from
// each short system call, which costs a tenth of a node's time. The monitor is
// the first thread that the runtime starts. Only a privileged process may do this.
func CalmMonitor() {
	started := slices.DeleteFunc(threads(), func(id int) bool { return id <= os.Getpid() })
	if len(started) > 0 {
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/timerslack_ns", slices.Min(started)), fmt.Append(nil, monitorSlack.Nanoseconds()), 0)
	}
}

// ShortenTimeSlices asks that the process's threads run in short turns. The kernel
// often queues a waking thread behind a running one although other processors are
// idle, and with its usual turns the wait is milliseconds. Threads that start later
// inherit this. Linux heeds it from version 6.12.
func ShortenTimeSlices() {
	for _, id := range threads() {
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(timeSlice.Nanoseconds())
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}

func threads() (ids []int) {
	tasks, _ := os.ReadDir("/proc/self/task")
	for _, task := range tasks {
		if id, err := strconv.Atoi(task.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}
