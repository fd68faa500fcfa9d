package conflict

import (
	"sync/atomic"

	"strake/internal/flatmap"
	"strake/internal/wait"
)

// Latches are exclusive locks on names, which exist only while they are held.
// Whoever takes several takes them in order, so there is no deadlock.
type Latches struct {
	mu   wait.SpinMutex
	held flatmap.Map[[]chan struct{}] // By hash of the name; the values are the queues.

	releases atomic.Uint32
}

// AcquireSoon takes a latch that is free, or becomes so within the time that a command on another loop
// takes. That costs less than detaching from a loop, and than the queue that would form behind a sleeper.
func (l *Latches) AcquireSoon(name uint64) bool {
	const mostSpins = 50_000 // Some tens of microseconds.
	for spins := 0; spins < mostSpins; spins++ {
		l.mu.Lock()
		queue, wasFree := l.held.Add(name)
		hasQueue, releases := len(*queue) > 0, l.releases.Load()
		l.mu.Unlock()
		if wasFree || hasQueue {
			return wasFree
		}
		for spins < mostSpins && l.releases.Load() == releases {
			spins++
		}
	}
	return false
}

// Acquire waits on turn, which must have room for one, if the latch is taken.
func (l *Latches) Acquire(name uint64, turn chan struct{}) {
	l.mu.Lock()
	queue, wasFree := l.held.Add(name)
	if !wasFree {
		*queue = append(*queue, turn)
	}
	l.mu.Unlock()
	if !wasFree {
		<-turn
	}
}

func (l *Latches) Release(names []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.releases.Add(1)
	for _, name := range names {
		if queue := l.held.Find(name); len(*queue) == 0 {
			l.held.Delete(name)
		} else {
			(*queue)[0] <- struct{}{}
			*queue = (*queue)[1:]
		}
	}
}
