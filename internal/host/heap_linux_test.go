// With the race detector touch does nothing, so make test runs this package without it too.

//go:build !race

package host

import (
	"runtime"
	"sync"
	"testing"
	"unsafe"
)

// Others write to the very words that are touched, and the collector runs meanwhile.
func TestTouchingMemoryInUseChangesNothing(t *testing.T) {
	const rounds = 200
	memory := make([]uint32, reservationBytes/unsafe.Sizeof(uint32(0)))
	const wordsPerPage = minPageBytes / int(unsafe.Sizeof(memory[0]))
	start := uintptr(unsafe.Pointer(&memory[0]))
	var group sync.WaitGroup
	group.Go(func() {
		for range rounds {
			touch(start, reservationBytes)
		}
	})
	group.Go(runtime.GC)
	for range rounds {
		for i := 0; i < len(memory); i += wordsPerPage {
			memory[i]++
		}
	}
	group.Wait()
	for i := 0; i < len(memory); i += wordsPerPage {
		if memory[i] != rounds {
			t.Fatalf("word %d was counted up %d times, and holds %d", i, rounds, memory[i])
		}
	}
}
