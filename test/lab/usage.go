//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"strake/internal/wait"
	"strake/test/lab/network"
)

const usageInterval = 500 * time.Millisecond

// recordUsage adds what each link carries, and the processor time of each process, to two files among the logs, until ctx ends.
// They show what had run out when a run missed a target.
func (c *cluster) recordUsage(ctx context.Context) error {
	var links, processors []byte
	for wait.Sleep(ctx, usageInterval) == nil {
		now := time.Now().UTC().Format(time.RFC3339Nano)
		addLink := func(name string, host *network.Host) {
			add := func(direction string, u network.Usage) {
				links = fmt.Appendf(links, "time=%s node=%s address=%s direction=%s bytes=%d packets=%d dropped=%d longest_wait_ms=%d\n",
					now, name, host.Addr, direction, u.Bytes, u.Packets, u.Dropped, u.LongestWait.Milliseconds())
			}
			out, in := host.TakeUsage()
			add("out", out)
			add("in", in)
		}
		addProcess := func(name string, pid int) {
			if used, err := processorTime(pid); err == nil { // The process may have just ended.
				processors = fmt.Appendf(processors, "time=%s process=%s total_ms=%d\n", now, name, used.Milliseconds())
			}
		}
		addLink("clients", c.clientHost())
		listed := map[*network.Host]bool{}
		for _, n := range c.nodes {
			if !listed[n.host] { // A machine's link has the name of its first node.
				addLink(n.ID, n.host)
			}
			listed[n.host] = true
		}
		addProcess("lab", os.Getpid())
		for _, p := range c.running() {
			addProcess(p.name, p.cmd.Process.Pid)
		}
	}
	return errors.Join(appendToFile(c.logFile("links"), links), appendToFile(c.logFile("processors"), processors))
}

// processorTime reads the clock that clock_getcpuclockid(3) would name.
func processorTime(pid int) (time.Duration, error) {
	const schedulerClock = 2
	var used unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &used)
	return time.Duration(used.Nano()), err
}

func appendToFile(path string, text []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}
