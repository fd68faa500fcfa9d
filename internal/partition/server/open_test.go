package server

import (
	"runtime"
	"testing"

	"strake/internal/partition"
	"strake/internal/wait"
)

func TestARangeServesByTheTimeItIsSaidToBeOpen(t *testing.T) {
	s := &Server{surveyNow: wait.NewSignal()}
	for range 20000 {
		r := &Range{server: s, opened: make(chan struct{})}
		r.phase.Store(uint32(partition.Opening))
		go r.serve()
		for spins := 1; !r.isOpen(); spins++ {
			if spins%1000 == 0 {
				runtime.Gosched()
			}
		}
		if state := r.state(); state != partition.Serving {
			t.Fatalf("it is open, and its state is %v", state)
		}
	}
}
