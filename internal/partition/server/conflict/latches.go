package conflict

import (
	"sync/atomic"

	"strake/internal/wait"
)

// Latches are exclusive locks on names, which exist only while they are held.
// Whoever takes several takes them in order, so there is no deadlock.
type Latches struct {
	mu   wait.SpinMutex
	held map[uint64][]chan struct{} // By hash of the name; the values are the queues.

	releases atomic.Uint32
}

// AcquireSoon takes a latch that is free, or becomes so within the time that a command on another loop
// takes. That costs less than detaching from a loop, and than the queue that would form behind a sleeper.
func (l *Latches) AcquireSoon(name uint64) bool {
	const mostSpins = 50_000 // Some tens of microseconds.
	for spins := 0; spins < mostSpins; spins++ {
		l.mu.Lock()
		queue, taken := l.held[name]
		if !taken {
			l.holdLocked(name, nil)
		}
		releases := l.releases.Load()
		l.mu.Unlock()
		if !taken || len(queue) > 0 {
			return !taken
		}
		for spins < mostSpins && l.releases.Load() == releases {
			spins++
		}
	}
	return false
}

func (l *Latches) holdLocked(name uint64, queue []chan struct{}) {
	if l.held == nil {
		l.held = map[uint64][]chan struct{}{}
	}
	l.held[name] = queue
}

// Acquire waits on turn, which must have room for one, if the latch is taken.
func (l *Latches) Acquire(name uint64, turn chan struct{}) {
	l.mu.Lock()
	queue, taken := l.held[name]
	if taken {
		queue = append(queue, turn)
	}
	l.holdLocked(name, queue)
	l.mu.Unlock()
	if taken {
		<-turn
	}
}

func (l *Latches) Release(names []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.releases.Add(1)
	for _, name := range names {
		if queue := l.held[name]; len(queue) == 0 {
			delete(l.held, name)
		} else {
			l.held[name] = queue[1:]
			queue[0] <- struct{}{}
		}
	}
}
