package server

import "sync"

// latches are exclusive locks on names, which exist only while they are held.
// Whoever takes several takes them in order, so there is no deadlock.
type latches struct {
	mu   sync.Mutex
	held map[uint64][]chan struct{} // By hash of the name; the values are the queues.
}

// acquire waits on turn, which must have room for one, if the latch is taken.
func (l *latches) acquire(name uint64, turn chan struct{}) {
	l.mu.Lock()
	queue, taken := l.held[name]
	if taken {
		queue = append(queue, turn)
	} else if l.held == nil {
		l.held = map[uint64][]chan struct{}{}
	}
	l.held[name] = queue
	l.mu.Unlock()
	if taken {
		<-turn
	}
}

func (l *latches) release(names []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, name := range names {
		if queue := l.held[name]; len(queue) == 0 {
			delete(l.held, name)
		} else {
			l.held[name] = queue[1:]
			queue[0] <- struct{}{}
		}
	}
}
