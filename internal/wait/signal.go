package wait

// Signal wakes the one goroutine that receives from it. A notification is kept
// until it is received, and any that come meanwhile count as the same one.
type Signal chan struct{}

// NewSignal returns a signal that has not been notified.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Clear discards any notification that has not been received.
func (s Signal) Clear() {
	select {
	case <-s:
	default:
	}
}
