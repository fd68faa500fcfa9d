package host

import (
	"context"
	"runtime"
	"time"

	"strake/internal/wait"
)

const (
	fitInterval = 100 * time.Millisecond

	// A process keeps to one processor once it has used less than narrowBelow of one for
	// narrowAfter. It takes them all again as soon as it uses more than widenAbove.
	narrowBelow, widenAbove = 0.35, 0.6
	narrowAfter             = 2 * time.Second

	// On a crowded machine a process may be given too little time to pass widenAbove. Then its backlog shows its need.
	widenBacklog = 10 * time.Millisecond
)

// FitProcessors has the process run on one processor whenever that is ample, until ctx ends.
// Backlog says how long its work has been waiting.
//
// Each time one goroutine wakes another, Go wakes a thread to look for work, if it has a processor
// to spare. That thread seldom finds any, and in a process that serves a trickle of requests
// it takes a quarter of the time. Whatever is sized by GOMAXPROCS must be made before this is called.
func FitProcessors(ctx context.Context, backlog func() time.Duration) {
	all := runtime.GOMAXPROCS(0)
	var f fit
	then, used := time.Now(), processTime()
	for range wait.Beats(ctx, fitInterval) {
		now, total := time.Now(), processTime()
		if wasNarrow := f.narrow; f.observe(max(now.Sub(then), fitInterval), total-used, backlog()) && !wasNarrow {
			runtime.GOMAXPROCS(1)
		} else if wasNarrow && !f.narrow {
			runtime.GOMAXPROCS(all)
		}
		then, used = now, total
	}
	runtime.GOMAXPROCS(all)
}

// fit decides whether one processor is enough.
type fit struct {
	narrow        bool
	elapsed, used time.Duration // Since the process was last busy, or was last judged.
}

func (f *fit) observe(elapsed, used, backlog time.Duration) (narrow bool) {
	f.elapsed, f.used = f.elapsed+elapsed, f.used+used
	if float64(used) > widenAbove*float64(elapsed) || backlog > widenBacklog {
		*f = fit{}
	} else if f.elapsed >= narrowAfter {
		*f = fit{narrow: f.narrow || float64(f.used) < narrowBelow*float64(f.elapsed)}
	}
	return f.narrow
}
