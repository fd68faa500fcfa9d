package scheduler

import "time"

const (
	// A sync is slow if it takes this many times the base, and slowDelay more.
	slowFactor, slowDelay = 2, time.Millisecond

	// After a window in which most syncs were slow, the ration is this share of what was written. After any other it grows.
	rationCut, rationGrowth = 0.85, 1.05

	// Files are rationed only while they take less than shareFactor times the journal's bytes, and never to less than that fraction of them.
	shareFactor = 4

	// A ration that nobody waits for ends once it is this many times what is written.
	ampleFactor = 2
)

// ration is how quickly files may be written while a disk takes less than it is offered, as many do for seconds on end once their caches are full.
// Somebody must then wait. A byte of a log answers a hundred times as many requests as a byte of a blob, and a flush answers none, so the journal goes first.
//
// It goes by the median sync, since a few are slow whenever processors are short, and holding files back would not mend that. See journal/swamped-disks.md.
type ration struct {
	bytesPerSecond float64 // Zero while there is no ration.
	isLeast        bool    // It can shrink no further, so whatever delay is left is not the files' doing.
	freeAt         time.Time

	rationWindow
}

type rationWindow struct {
	journalBytes, fileBytes int64
	slowSyncs, quickSyncs   int
	awaited                 bool
}

func (r *ration) inForce() bool { return r.bytesPerSecond > 0 }

func (r *ration) observe(took, base time.Duration, bytes int64) {
	r.journalBytes += bytes
	if base > 0 && took > slowFactor*base+slowDelay {
		r.slowSyncs++
	} else {
		r.quickSyncs++
	}
}

// take counts a write, and says how long it has to wait.
func (r *ration) take(bytes int64, now time.Time) (wait time.Duration) {
	r.fileBytes += bytes
	if r.inForce() {
		wait = max(0, r.freeAt.Sub(now))
		r.freeAt = now.Add(wait + time.Duration(float64(bytes)/r.bytesPerSecond*float64(time.Second)))
		r.awaited = r.awaited || wait > 0
	}
	return wait
}

// review ends a window that has lasted so long.
func (r *ration) review(lasted time.Duration) {
	journal, files := float64(r.journalBytes)/lasted.Seconds(), float64(r.fileBytes)/lasted.Seconds()
	if r.awaited {
		files = r.bytesPerSecond
	}
	switch least := journal / shareFactor; {
	case files > shareFactor*journal:
		*r = ration{}
	case r.slowSyncs > r.quickSyncs && files > 0:
		r.bytesPerSecond, r.isLeast = max(files*rationCut, least), files*rationCut <= least
	case r.bytesPerSecond > ampleFactor*files && r.bytesPerSecond > journal:
		*r = ration{}
	default:
		r.bytesPerSecond, r.isLeast = r.bytesPerSecond*rationGrowth, false
	}
	r.rationWindow = rationWindow{}
}
