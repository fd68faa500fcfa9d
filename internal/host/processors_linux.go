package host

import (
	"context"
	"runtime"
	"time"

	"strake/internal/wait"
)

const (
	fitInterval = 100 * time.Millisecond

	// A process keeps to one processor once it has used less than narrowBelow of one for narrowAfter, while
	// more than crowdedAbove of its machine was in use. It takes them all again as soon as it uses more than widenAbove.
	narrowBelow, widenAbove = 0.35, 0.6
	narrowAfter             = 2 * time.Second
	crowdedAbove            = 0.6

	// On a crowded machine a process may be given too little time to pass widenAbove. Then its backlog shows its need.
	widenBacklog = 10 * time.Millisecond
)

// FitProcessors has the process run on one processor while that is ample and others need the
// machine, until ctx ends. Backlog says how long its work has been waiting.
//
// Each time one goroutine wakes another, Go wakes a thread to look for work, if it has a processor
// to spare. In a process that serves a trickle that thread seldom finds any, and it takes time
// from the neighbours. Where there is time to spare it is left alone, since it shortens the slowest answers.
//
// Whatever is sized by GOMAXPROCS must be made before this is called.
func FitProcessors(ctx context.Context, backlog func() time.Duration) {
	all := runtime.GOMAXPROCS(0)
	for ctx.Err() == nil {
		before := readUsage()
		if wait.Sleep(ctx, narrowAfter) == nil && readUsage().mayNarrowSince(before) && backlog() < widenBacklog {
			runtime.GOMAXPROCS(1)
			awaitNeed(ctx, backlog)
			runtime.GOMAXPROCS(all)
		}
	}
}

func (u usage) mayNarrowSince(earlier usage) bool {
	return u.processShareSince(earlier) < narrowBelow && u.machineShareSince(earlier) > crowdedAbove
}

// awaitNeed returns once one processor is not enough, or the machine has emptied.
func awaitNeed(ctx context.Context, backlog func() time.Duration) {
	machine := readUsage()
	for last := machine; wait.Sleep(ctx, fitInterval) == nil; {
		now := usage{at: time.Now(), process: processTime()}
		if now.processShareSince(last) > widenAbove || backlog() >= widenBacklog {
			return
		}
		if last = now; now.at.Sub(machine.at) >= narrowAfter {
			earlier := machine
			if machine = readUsage(); machine.machineShareSince(earlier) < crowdedAbove/2 {
				return
			}
		}
	}
}

// processShareSince is in processors.
func (u usage) processShareSince(earlier usage) float64 {
	return float64(u.process-earlier.process) / float64(u.at.Sub(earlier.at))
}

// machineShareSince is 0 if the system does not tell.
func (u usage) machineShareSince(earlier usage) float64 {
	return float64(u.busyTicks-earlier.busyTicks) / float64(max(1, u.allTicks-earlier.allTicks))
}
