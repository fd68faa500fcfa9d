package host

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

// idleInterval keeps an idle node from spending much on finding that out.
const idleInterval = time.Second

// IdleProcessors returns a function that gives how many more processors this process could
// lately have used: what it left of its own, or what the machine had idle if that is less.
// The function is not safe for concurrent use.
func IdleProcessors(own int) func() float64 {
	then, used, idle, left := time.Now(), processTime(), machineIdleTime(), float64(own)
	return func() float64 {
		if elapsed := time.Since(then); elapsed >= idleInterval {
			usedBefore, idleBefore := used, idle
			then, used, idle = time.Now(), processTime(), machineIdleTime()
			left = float64(own) - float64(used-usedBefore)/float64(elapsed)
			if idle > 0 {
				left = min(left, float64(idle-idleBefore)/float64(elapsed))
			}
		}
		return max(left, 0)
	}
}

// processTime is the processor time that this process has used.
func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// machineIdleTime is summed over the processors, and is 0 where the system does not say.
func machineIdleTime() time.Duration {
	const tick = 10 * time.Millisecond
	var user, nice, system, idle, awaitingDisks time.Duration
	if text, err := os.ReadFile("/proc/stat"); err == nil {
		_, _ = fmt.Sscanf(string(text), "cpu %d %d %d %d %d", &user, &nice, &system, &idle, &awaitingDisks)
	}
	return (idle + awaitingDisks) * tick
}
