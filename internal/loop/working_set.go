package loop

import "strake/internal/prefetch"

// workingSet is the memory that a coroutine will use when it is next resumed. By then that is in another core's
// cache or in none, so a loop asks for it while it runs the task before.
type workingSet struct {
	count, kept int // The first regions are kept when the body returns.
	frames      prefetch.Region
	regions     [18]prefetch.Region
}

// add drops a region for which there is no room.
func (w *workingSet) add(r prefetch.Region) {
	if w.count < len(w.regions) {
		w.regions[w.count] = r
		w.count++
	}
}

func (w *workingSet) expire() { w.count, w.frames = w.kept, prefetch.Region{} }

// fetchWorkingSet does nothing unless t is a coroutine. That may be running elsewhere and changing the set, which only spoils a hint.
//
//go:norace
func (t *Task) fetchWorkingSet() {
	if w := t.uses; w != nil {
		for _, r := range w.regions[:w.count] {
			r.Fetch()
		}
		w.frames.Fetch()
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
func (h Handle) Uses(r prefetch.Region) {
	if h.lasts() {
		h.coroutine.working.add(r)
	}
}

// AlwaysUses names memory that every run of the task uses. It must come before the first Wake.
func (t *Task) AlwaysUses(regions ...prefetch.Region) {
	t.uses = new(workingSet)
	for _, r := range regions {
		t.uses.add(r)
	}
}
