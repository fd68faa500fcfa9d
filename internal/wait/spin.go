package wait

import "sync"

// SpinMutex is a mutex that event loops take often and hold briefly. Go's own gives up within a microsecond, and
// a loop that has slept gets no processor until another thread has been woken, which takes a hundred.
type SpinMutex struct{ sync.Mutex }

// Lock spins for some tens of microseconds before it sleeps.
func (m *SpinMutex) Lock() {
	const mostSpins = 20_000
	for range mostSpins {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
