package loop

import (
	"strake/internal/experiment"
	"strake/internal/prefetch"
)

var prefetching = experiment.New("prefetch")

// workingSet is the memory that a coroutine will use when it is next resumed. By then that is in another core's
// cache or in none, so a loop asks for it while it runs the task before.
type workingSet struct {
	count, kept int // The first regions are kept when the body returns.
	frames      prefetch.Region
	regions     [14]prefetch.Region
}

// add drops a region for which there is no room.
func (w *workingSet) add(r prefetch.Region) {
	if w.count < len(w.regions) {
		w.regions[w.count] = r
		w.count++
	}
}

func (w *workingSet) endStay() { w.count, w.frames = w.kept, prefetch.Region{} }

// fetch does nothing if w is nil. The coroutine may be running elsewhere and changing the set, which only spoils a hint.
//
//go:norace
func (w *workingSet) fetch() {
	if w != nil && experiment.Built && prefetching.On() {
		for _, r := range w.regions[:w.count] {
			r.Fetch()
		}
		if experiment.Built && shallow.On() {
			w.frames.As(min(w.frames.Len(), 4096)).Fetch()
		} else {
			w.frames.Fetch()
		}
	}
}

// AlwaysUses names memory that every call of the body uses. It must come before the first Wake.
func (c *Coroutine) AlwaysUses(regions ...prefetch.Region) {
	for _, r := range regions {
		c.working.add(r)
	}
	c.working.kept = c.working.count
}

// Uses names memory that the body uses after each suspension, until it returns. Only the body's own goroutine may call it.
func (s Stay) Uses(r prefetch.Region) {
	if s.lasts() {
		s.coroutine.working.add(r)
	}
}

var shallow = experiment.New("shallow")
