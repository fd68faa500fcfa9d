package node

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestTheMemoryLimitLeavesTheCollectorRoom(t *testing.T) {
	const limit = 64 << 20
	awaitLimit := func(what string, wanted func(int64) bool) {
		for began := time.Now(); !wanted(debug.SetMemoryLimit(-1)); runtime.GC() {
			if time.Since(began) > time.Minute {
				t.Fatalf("the limit did not %s: it is %d", what, debug.SetMemoryLimit(-1))
			}
		}
	}
	limitMemory(limit)
	live := make([]byte, 2*limit)
	awaitLimit("rise", func(now int64) bool { return now >= 3*limit })
	runtime.KeepAlive(live)
	awaitLimit("fall", func(now int64) bool { return now == limit })
}
