package prefetch

import (
	"math"
	"testing"
)

// A region that is stale, or half of one and half of another, must neither fault nor take for ever.
func TestAnyRegionMayBeFetched(t *testing.T) {
	for _, from := range []uintptr{0, 1, 4095, math.MaxInt, math.MaxInt - 100, math.MaxUint, math.MaxUint - 100} {
		for _, bytes := range []uint16{0, 1, 64, math.MaxUint16} {
			All([]Region{{from, bytes, false}, {from, bytes, true}})
		}
	}
	Goroutine().Fetch()
	if long := OfSlice(make([]uint64, 1<<13)); long.bytes != math.MaxUint16 {
		t.Errorf("a long slice has a region of %d bytes", long.bytes)
	}
}

func TestFramesAreBoundedThoughTheStackHasMoved(t *testing.T) {
	inner := Region{from: 1 << 20}
	for outer, want := range map[uintptr]uint16{1<<20 + 1000: 1256, 1 << 30: 12544, 1 << 10: 12544} {
		if got := Frames(inner, Region{from: outer}); got != (Region{from: 1<<20 - 256, bytes: want}) {
			t.Errorf("up to %#x the frames are %+v, want %d bytes", outer, got, want)
		}
	}
}
