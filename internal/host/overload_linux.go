package host

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Work queues for processors from these shares of them on. A machine has more of them to even out bursts.
const fullProcessShare, fullMachineShare = 0.85, 0.9

// The kernel leaves a sixth of a machine idle even while threads queue for the rest. So a crowded one
// is also full when it has this many threads ready to run for each processor.
const fullRunQueue = 3

// Overloaded returns a function that reports whether, since it was last called, this process has
// used nearly all the processors that Go allows it, or those that it may run on had none to
// spare. A process that is paused or throttled is neither. The function is not safe for concurrent use.
func Overloaded() func() bool {
	last, processors := readUsage(), runtime.GOMAXPROCS(0)
	return func() bool {
		earlier := last
		last = readUsage()
		return last.overloadedSince(earlier, processors)
	}
}

// idleInterval keeps an idle node from spending much on finding that out.
const idleInterval = time.Second

// A process that uses less of a processor than restingShare does not look whether its quota has changed.
const restingShare = 0.02

// quotaInterval is two of the kernel's usual periods. A process's own time is cheap to read.
const quotaInterval = 200 * time.Millisecond

// IdleProcessors returns a function that gives how many more processors this process could lately
// have used: the least of what it left of those that Go allows it, what it left of its quota, and what was idle
// of those that it may run on. The function is not safe for concurrent use.
func IdleProcessors() func() float64 {
	last, processors := readUsage(), runtime.GOMAXPROCS(0)
	idle, quota := float64(processors), processorQuota(os.DirFS("/"))
	lastOwn, used := last, 0.0
	return func() float64 {
		if earlier := last; time.Since(earlier.at) >= idleInterval {
			last = readUsage()
			idle = last.idleSince(earlier, processors)
			if last.processShareSince(earlier) > restingShare {
				quota = processorQuota(os.DirFS("/"))
			}
		}
		if earlier := lastOwn; time.Since(earlier.at) >= quotaInterval {
			lastOwn = usage{at: time.Now(), process: ProcessTime()}
			used = lastOwn.processShareSince(earlier)
		}
		return min(idle, max(quota-used, 0))
	}
}

// usage is cumulative, but for the run queue. Whatever the system does not tell stays zero.
type usage struct {
	at                  time.Time
	process             time.Duration
	busyTicks, allTicks int64   // Of the processors that this process may run on.
	runQueue            float64 // Threads that are ready to run, for each of the machine's processors.
}

func (u usage) overloadedSince(earlier usage, processors int) bool {
	const crowdedAbove = 0.6 // Of the machine.
	machine := u.machineShareSince(earlier)
	return u.processShareSince(earlier) > fullProcessShare*float64(processors) ||
		machine > fullMachineShare || machine > crowdedAbove && u.runQueue > fullRunQueue
}

func (u usage) idleSince(earlier usage, processors int) float64 {
	const tick = 10 * time.Millisecond
	elapsed := u.at.Sub(earlier.at)
	idle := elapsed*time.Duration(processors) - (u.process - earlier.process)
	if all := u.allTicks - earlier.allTicks; all > 0 {
		idle = min(idle, time.Duration(all-(u.busyTicks-earlier.busyTicks))*tick)
	}
	return max(idle.Seconds()/elapsed.Seconds(), 0)
}

// ProcessTime is the processor time that this process has used.
func ProcessTime() time.Duration {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // It fails only for bad arguments.
	return time.Duration(own.Utime.Nano() + own.Stime.Nano())
}

func readUsage() usage {
	u := usage{at: time.Now(), process: ProcessTime()}
	stat, ticks := readStat()
	u.busyTicks, u.allTicks = ticks.Busy, ticks.Busy+ticks.Idle // Time that the hypervisor took was not ours to use.
	u.runQueue = runQueueOf(stat)
	return u
}

// ReadTicks sums the processors that this process may run on. It gives zeros if the system does not tell.
func ReadTicks() Ticks {
	_, ticks := readStat()
	return ticks
}

func readStat() ([]byte, Ticks) {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return nil, Ticks{}
	}
	return stat, countTicks(stat, allowed.IsSet)
}

func runQueueOf(stat []byte) float64 {
	_, rest, _ := bytes.Cut(stat, []byte("\nprocs_running "))
	count, _, _ := bytes.Cut(rest, []byte("\n"))
	threads, _ := strconv.Atoi(string(count))
	return float64(threads) / float64(max(1, bytes.Count(stat, []byte("\ncpu"))))
}

// countTicks sums the lines of /proc/stat that describe the chosen processors.
func countTicks(stat []byte, chosen func(processor int) bool) (sum Ticks) {
	const idle, awaitingDisk, stolen = 4, 5, 8 // Columns.
	for line := range bytes.Lines(stat) {
		rest, isProcessor := bytes.CutPrefix(line, []byte("cpu"))
		if !isProcessor {
			break
		}
		columns := bytes.Fields(rest)
		if number, _ := strconv.Atoi(string(columns[0])); rest[0] == ' ' || len(columns) <= stolen || !chosen(number) {
			continue
		}
		for column := 1; column <= stolen; column++ {
			ticks, _ := strconv.ParseInt(string(columns[column]), 10, 64)
			switch column {
			case idle, awaitingDisk:
				sum.Idle += ticks
			case stolen:
				sum.Stolen += ticks
			default:
				sum.Busy += ticks
			}
		}
	}
	return sum
}

// processShareSince is in processors.
func (u usage) processShareSince(earlier usage) float64 {
	return float64(u.process-earlier.process) / float64(u.at.Sub(earlier.at))
}

// machineShareSince is 0 if the system does not tell.
func (u usage) machineShareSince(earlier usage) float64 {
	return float64(u.busyTicks-earlier.busyTicks) / float64(max(1, u.allTicks-earlier.allTicks))
}
