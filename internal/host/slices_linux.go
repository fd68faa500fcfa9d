package host

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const timeSlice = 300 * time.Microsecond

// ShortenTimeSlices asks that the process's threads run in short turns. The kernel
// often queues a waking thread behind a running one although other processors are
// idle, and with its usual turns the wait is milliseconds. Threads that start later
// inherit this. Linux heeds it from version 6.12.
func ShortenTimeSlices() {
	for _, id := range threads() {
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(timeSlice.Nanoseconds())
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}

// RaisePriority asks that the process get processors ahead of others, however many threads those have
// ready. The kernel grants that only to root, or within RLIMIT_NICE. Threads that start later inherit it.
func RaisePriority() {
	const nice = -15
	for _, id := range threads() {
		_ = unix.Setpriority(unix.PRIO_PROCESS, id, nice)
	}
}

func threads() (ids []int) {
	tasks, _ := os.ReadDir("/proc/self/task")
	for _, task := range tasks {
		if id, err := strconv.Atoi(task.Name()); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}
