package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"strake/internal/admin"
	"strake/internal/buffer"
	"strake/internal/host"
	"strake/internal/wait"
)

const (
	// A storage node lets garbage grow to several times what is live, within its budget, until that is about ampleGarbageBytes. More would
	// cost more than it saved, since memory is dear when it is first touched (journal/heap-size.md). While the caches are still
	// empty there would be a collection every few milliseconds under load, so the percentage rises until it allows minGarbageBytes.
	minGarbageBytes, ampleGarbageBytes = 96 << 20, 384 << 20
	maxGCPercent                       = 2000

	// The share of the budget that Go's runtime may use; the rest, and at least
	// programBytes, is for the program's own pages. However small the budget, connections
	// and requests need some room beside the caches, or the collector would never rest.
	heapPercent  = 90
	programBytes = 44 << 20
	minHeapBytes = 84 << 20

	// The heap may pass that share only once so many collections in a row have found it too small.
	collectionsToRaiseLimit = 8

	// Huge pages round memory up, which a small budget cannot spare.
	minHugePageBudget = 512 << 20

	// A prepared heap is resident even where Go takes it for free, so Go's limit does not cover it. It must
	// end short of that limit, by enough for the runtime's records and for what holes push beyond it.
	preparedPercent = 85

	// A buffer that is kept for reuse counts as live. None may be over this part of the budget.
	recycledDivisor = 64

	// Reads of coded blobs may take this part of the budget, and as much again to decode.
	decodeDivisor = 16

	// A failover brings a node thousands of waiting requests, and the logs of a few ranges.
	burstDivisor, maxBurstBytes = 8, 256 << 20
)

// MachineMemory is the memory that this process may have: the machine's, or its cgroup's limit if
// that is lower. It is a modest guess where the system does not say.
func MachineMemory() Bytes { return leastMemory(memlimit.FromSystem, memlimit.FromCgroup) }

func leastMemory(machine, cgroup memlimit.Provider) Bytes {
	const guess = 8 << 30
	bytes, err := machine()
	if err != nil {
		bytes = guess
	}
	if limit, err := cgroup(); err == nil {
		bytes = min(bytes, limit)
	}
	return Bytes(bytes)
}

func (c *Config) memoryBudget() int64 {
	if c.Memory == 0 {
		return int64(MachineMemory()) / 2 / int64(max(1, c.NodesOnHost))
	}
	return int64(c.Memory)
}

// logCacheMemory is what the extent node may keep of its neighbours' logs.
func (c *Config) logCacheMemory() int64 {
	const share, most = 16, 1 << 30
	return min(c.serverMemory()/share, most)
}

// serverMemory is the part of the budget that the partition server divides. The
// program and the other roles need much the same whatever the budget.
func (c *Config) serverMemory() int64 {
	const otherBytes = programBytes + 20<<20
	return max(c.memoryBudget()-otherBytes, c.memoryBudget()/2)
}

// tuneRuntime fits Go's runtime to the node, except where the environment has
// done so. The runtime raises the limit on open files by itself.
func tuneRuntime(config *Config) {
	unset := func(variable string) bool { return os.Getenv(variable) == "" }
	if config.CPUs > 0 && unset("GOMAXPROCS") {
		runtime.GOMAXPROCS(config.CPUs)
	}
	if config.PlainRuntime {
		host.UsePlainRuntime()
	}
	host.ShortenTimeSlices()
	if config.Has(admin.Coordinator) {
		// Storage nodes that overload its machine would have it miss their heartbeats, and call them all down.
		host.RaisePriority()
		return // The managers' memory grows with the cluster, and has no budget.
	}
	host.ReleaseProgramPages()
	wait.AlignTicks()
	host.ForgoPreemptionWhileBusy()
	buffer.KeepAtMost(config.memoryBudget() / recycledDivisor)
	if config.memoryBudget() >= minHugePageBudget && unset("GOMEMLIMIT") {
		host.PrepareHeap(heapShare(config.memoryBudget())*preparedPercent/100, min(config.memoryBudget()/burstDivisor, maxBurstBytes))
	}
	if unset("GOGC") {
		paceCollector(0)
	}
	if limit := config.heapLimit(); limit > 0 {
		limitMemory(limit)
	}
}

// heapLimit is what Go's runtime may use, or 0 if the node sets no limit.
func (c *Config) heapLimit() int64 {
	if c.Has(admin.Coordinator) || os.Getenv("GOMEMLIMIT") != "" {
		return 0
	}
	return heapShare(c.memoryBudget())
}

func heapShare(budget int64) int64 {
	return max(min(budget*heapPercent/100, budget-programBytes), minHeapBytes)
}

// addTuning has a partition server give up its cache to keep the node to its memory.
func (p *process) addTuning() {
	if limit := p.config.heapLimit(); limit > 0 && p.config.Has(admin.Partition) {
		p.parts = append(p.parts, part{name: "memory", run: infallible(func(ctx context.Context) {
			yieldCache(ctx, limit, p.cedeMemory)
			<-ctx.Done()
		})})
	}
}

// limitMemory holds the runtime to limit, except that after each collection it makes sure of some
// room for garbage, in proportion to what is in use. Clients that pile up during a stall can take
// more than a small budget, and a collector that then never rested would make the stall last.
func limitMemory(limit int64) { (&memoryLimiter{limit: limit}).adjust() }

// memoryLimiter chooses the runtime's limit. All that is allocated during a collection counts as live, so one slow
// collection can overstate what is in use by much. The limiter therefore goes by the least of the last few.
type memoryLimiter struct {
	limit  int64
	needed [collectionsToRaiseLimit]int64 // What each of the last collections called for.
	next   int                            // The oldest of those.
}

func (l *memoryLimiter) adjust() {
	wanted := l.afterCollection(heapUse())
	if wanted != debug.SetMemoryLimit(-1) { // Setting it stops the world.
		debug.SetMemoryLimit(wanted)
	}
	afterNextCollection((*memoryLimiter).adjust, l)
}

// afterCollection takes the results of heapUse, and returns the limit until the next collection.
func (l *memoryLimiter) afterCollection(inUse, fragments int64) int64 {
	garbage := inUse / 2
	if inUse < l.limit { // The budget is within reach, and worth collecting more often for.
		garbage = inUse / 6
	}
	l.needed[l.next] = inUse + garbage + fragments
	l.next = (l.next + 1) % len(l.needed)
	return max(l.limit, slices.Min(l.needed[:]))
}

// heapUse is what was live at the last collection, with the stacks, and what is lost between those.
func heapUse() (inUse, fragments int64) {
	used := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}}
	metrics.Read(used)
	return int64(used[0].Value.Uint64() + used[1].Value.Uint64()), int64(used[2].Value.Uint64())
}

// yieldCache has a cache give way after each collection, until a quarter of the limit is left for garbage, and some for
// whatever comes before the next. It takes its memory back more slowly. That goes on until ctx ends.
func yieldCache(ctx context.Context, limit int64, cede func(bytes int64)) {
	const regainDivisor, maxSpareBytes = 4, 24 << 20
	inUse, fragments := heapUse()
	excess := inUse + fragments + min(limit/12, maxSpareBytes) - limit*3/4
	cede(max(excess, excess/regainDivisor))
	if ctx.Err() == nil {
		afterNextCollection(func(ctx context.Context) { yieldCache(ctx, limit, cede) }, ctx)
	}
}

// paceCollector sets the collector's percentage now, and again after each collection.
func paceCollector(current int) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	percent := gcPercent(live[0].Value.Uint64())
	if percent != current { // Setting it stops the world.
		debug.SetGCPercent(percent)
	}
	afterNextCollection(paceCollector, percent)
}

// gcPercent goes in steps, so that it seldom changes.
func gcPercent(liveBytes uint64) int {
	switch {
	case liveBytes >= ampleGarbageBytes:
		return 100
	case liveBytes >= ampleGarbageBytes/2:
		return 200
	}
	return min(max(100*int(minGarbageBytes/(1+liveBytes)), 400), maxGCPercent)
}

// afterNextCollection ties f to an object that the next collection finds dead.
// The object holds a pointer, so that it shares its memory with no other.
func afterNextCollection[T any](f func(T), arg T) { runtime.AddCleanup(new(*byte), f, arg) }
