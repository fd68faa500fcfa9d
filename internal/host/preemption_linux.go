package host

import (
	"time"

	"golang.org/x/sys/unix"

	"strake/internal/wait"
)

// A process is busy once it has used busyFrom processors for a second, and until it uses less than busyUntil.
const busyFrom, busyUntil = 2, 1

// ForgoPreemptionWhileBusy has the threads of a busy process, as they wake, wait for whatever runs on their core. That is mostly
// one of its own loops, which offers the core between two batches, and may hold what all the others need until then.
// A process with less to do mostly meets other programs' threads, which make no such offer. See journal/preemption.md.
// It is not for a process that starts others, since those would inherit the policy.
func ForgoPreemptionWhileBusy() {
	if own, err := unix.SchedGetAttr(0, 0); err != nil || own.Policy != unix.SCHED_NORMAL { // An operator's choice stands.
		return
	}
	go func() {
		last := usage{at: time.Now(), process: ProcessTime()}
		for busy := false; ; {
			time.Sleep(wait.UntilTick(time.Second))
			earlier, wasBusy := last, busy
			last = usage{at: time.Now(), process: ProcessTime()}
			switch busy = isBusy(wasBusy, last.processShareSince(earlier)); {
			case busy && !wasBusy:
				changePolicy(unix.SCHED_NORMAL, unix.SCHED_BATCH)
			case wasBusy && !busy:
				changePolicy(unix.SCHED_BATCH, unix.SCHED_NORMAL)
			}
		}
	}()
}

func isBusy(wasBusy bool, processors float64) bool {
	return processors >= busyFrom || wasBusy && processors >= busyUntil
}

// changePolicy keeps each thread's priority and time slice. A thread that starts meanwhile inherits its parent's
// policy, so it goes on until it finds none to change. The process works whether or not the kernel agrees.
func changePolicy(from, to uint32) {
	const mostRounds = 4
	for round, changed := 0, true; changed && round < mostRounds; round++ {
		changed = false
		for _, id := range threads() {
			if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == from {
				attributes.Policy = to
				changed = unix.SchedSetAttr(id, attributes, 0) == nil || changed
			}
		}
	}
}
