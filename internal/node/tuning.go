package node

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"strake/internal/admin"
)

const (
	// A storage node lets its heap grow to three times what is live, plus twice
	// the ballast, before it collects. The ballast is never touched, so it costs no
	// memory; it keeps collections rare while the caches are still empty.
	gcPercent    = 200
	ballastBytes = 40 << 20

	// The share of the budget that Go's runtime may use; the rest is for the
	// program's own pages. However small the budget, connections and requests need
	// some room beside the caches, or the collector would never rest.
	heapPercent  = 90
	minHeapBytes = 96 << 20
)

var ballast []byte

// MachineMemory is the size of this machine's memory, or a modest guess where
// the system does not say.
func MachineMemory() Bytes {
	kibibytes := Bytes(8 << 20)
	if info, err := os.ReadFile("/proc/meminfo"); err == nil {
		_, _ = fmt.Sscanf(string(info), "MemTotal: %d", &kibibytes)
	}
	return kibibytes << 10
}

func (c *Config) memoryBudget() int64 {
	if c.Memory == 0 {
		return int64(MachineMemory() / 2)
	}
	return int64(c.Memory)
}

// tuneRuntime fits Go's runtime to the node, except where the environment has
// done so. The runtime raises the limit on open files by itself.
func tuneRuntime(config *Config) {
	unset := func(variable string) bool { return os.Getenv(variable) == "" }
	if config.CPUs > 0 && unset("GOMAXPROCS") {
		runtime.GOMAXPROCS(config.CPUs)
	}
	if config.Has(admin.Coordinator) { // The managers' memory grows with the cluster, and has no budget.
		return
	}
	if unset("GOGC") {
		ballast = make([]byte, ballastBytes)
		debug.SetGCPercent(gcPercent)
	}
	if config.Has(admin.Partition) && unset("GOMEMLIMIT") {
		debug.SetMemoryLimit(max(config.memoryBudget()*heapPercent/100, minHeapBytes) + int64(len(ballast)))
	}
}

// Version names this build, by the commit that it was made from.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
