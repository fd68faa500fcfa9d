package bench

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of CPU time in Linux's /proc.
const clockTick = 10 * time.Millisecond

// LocalUsage returns a ServerUsage for the processes that the given files name,
// on a Linux machine. It keeps the totals of a process that has gone.
func LocalUsage(pidFiles []string) func() Usage {
	byPID := map[string]Usage{}
	return func() (total Usage) {
		for _, file := range pidFiles {
			pid, err := os.ReadFile(file)
			if usage, ok := readUsage(strings.TrimSpace(string(pid))); err == nil && ok {
				byPID[string(pid)] = usage
				total.ResidentBytes += usage.ResidentBytes
			}
		}
		for _, usage := range byPID {
			total.CPU, total.BytesWritten = total.CPU+usage.CPU, total.BytesWritten+usage.BytesWritten
		}
		return total
	}
}

func readUsage(pid string) (Usage, bool) {
	stat, _ := os.ReadFile("/proc/" + pid + "/stat")
	_, afterName, _ := strings.Cut(string(stat), ") ")
	fields := strings.Fields(afterName)
	const user, system, residentPages = 11, 12, 21
	if len(fields) <= residentPages {
		return Usage{}, false
	}
	number := func(text string) int64 {
		n, _ := strconv.ParseInt(text, 10, 64)
		return n
	}
	io, _ := os.ReadFile("/proc/" + pid + "/io")
	_, written, _ := strings.Cut(string(io), "\nwrite_bytes: ")
	written, _, _ = strings.Cut(written, "\n")
	return Usage{
		CPU:           time.Duration(number(fields[user])+number(fields[system])) * clockTick,
		BytesWritten:  number(written),
		ResidentBytes: number(fields[residentPages]) * int64(os.Getpagesize()),
	}, true
}
