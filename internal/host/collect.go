package host

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// A collection starts when this fraction of the room for garbage is left.
	earlyDivisor = 8

	// The heap is looked at often enough for this pace of allocation.
	brisklyBytesPerSecond = 500 << 20
	minLookPause          = 20 * time.Millisecond
)

// CollectEarly starts each garbage collection a little before Go would, and never returns.
// Go starts as late as it dares, and then has whoever allocates help with the marking,
// so for its length every request is slow. With room to spare, none has to help.
func CollectEarly() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	var cycles, allocatedBefore int64
	for {
		metrics.Read(samples)
		read := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
		room, allocated := read(0)-read(1), read(2)
		if read(3) != cycles {
			cycles, allocatedBefore = read(3), allocated
		}
		left := room - room/earlyDivisor - (allocated - allocatedBefore)
		if left <= 0 && allocated > allocatedBefore {
			runtime.GC()
		}
		pause := time.Duration(min(left, brisklyBytesPerSecond)) * time.Second / brisklyBytesPerSecond
		time.Sleep(max(pause, minLookPause))
	}
}
