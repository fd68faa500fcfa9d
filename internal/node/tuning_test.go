package node

import (
	"runtime"
	"runtime/debug"
	"testing"

	"strake/internal/admin"

	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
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

func TestOnlyALastingShortageRaisesTheMemoryLimit(t *testing.T) {
	const limit, usual, high = 84 << 20, 60 << 20, 86 << 20
	l := memoryLimiter{limit: limit}
	for i, inUse := range []int64{usual, high, usual, high, high, high, usual} {
		if got := l.afterCollection(inUse, 0); got != limit {
			t.Fatalf("collection %d raised the limit to %d MiB", i, got>>20)
		}
	}
	for range collectionsToRaiseLimit - 1 {
		l.afterCollection(high, 0)
	}
	if got := l.afterCollection(high, 0); got != high*3/2 {
		t.Errorf("in a lasting shortage the limit is %d MiB", got>>20)
	}
	if got := l.afterCollection(usual, 0); got != limit {
		t.Errorf("after the shortage the limit is %d MiB", got>>20)
	}
}

func TestTheDefaultBudgetHeedsACgroupsLimit(t *testing.T) {
	machine := memlimit.Limit(64 << 30)
	unlimited := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for want, cgroups := range map[Bytes][]memlimit.Provider{2 << 30: {memlimit.Limit(2 << 30)}, 64 << 30: {unlimited, memlimit.Limit(1 << 62)}} {
		for _, cgroup := range cgroups {
			if got := leastMemory(machine, cgroup); got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		}
	}
}

func TestEveryStorageRoleHasAMemoryLimit(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	for _, role := range []admin.Role{admin.Frontend, admin.Partition, admin.Extent} {
		config := Config{Roles: []admin.Role{role}, Memory: 256 << 20}
		if limit := config.heapLimit(); limit == 0 || limit > int64(config.Memory) {
			t.Errorf("a node that is only %s has the limit %d", role, limit)
		}
	}
}

func TestGarbageHasRoomButDoesNotMultiplyALargeHeap(t *testing.T) {
	for live := uint64(8 << 20); live < 1<<40; live += live / 8 {
		garbage := live * uint64(gcPercent(live)) / 100
		if garbage < minGarbageBytes*3/4 || garbage > max(live, 2*ampleGarbageBytes) {
			t.Errorf("%d MiB that are live allow %d of garbage", live>>20, garbage>>20)
		}
	}
}
