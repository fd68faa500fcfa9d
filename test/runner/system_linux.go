package main

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"unsafe"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

const (
	backgroundNiceness = 10
	ticksPerSecond     = 100
)

// machineMiB is the machine's memory, or the limit of this control group if that is less.
func machineMiB() uint64 {
	total, _ := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return total >> 20
}

// start starts a command in a process group of its own, off the last few of our cores. The command is killed
// when the calling goroutine ends, and that goroutine must do nothing afterwards but wait for it.
func start(command *exec.Cmd, barred int, background bool) error {
	// A child inherits its cores and its priority from the thread that starts it. That thread is never used again.
	runtime.LockOSThread()
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return err
	}
	for core := int(unsafe.Sizeof(cores))*8 - 1; barred > 0 && cores.Count() > 1; core-- {
		if cores.IsSet(core) {
			cores.Clear(core)
			barred--
		}
	}
	if err := unix.SchedSetaffinity(0, &cores); err != nil {
		return err
	}
	if background {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, backgroundNiceness) // It is refused if we are nicer still.
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command.Start()
}

func processes() (all []process) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		id, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		stat, _ := os.ReadFile("/proc/" + entry.Name() + "/stat")
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if len(fields) < 22 {
			continue // It has ended.
		}
		field := func(n int) float64 { // As proc_pid_stat(5) numbers them.
			value, _ := strconv.ParseFloat(fields[n-3], 64)
			return value
		}
		all = append(all, process{
			id: id, parent: int(field(4)),
			cpuSeconds: (field(14) + field(15)) / ticksPerSecond, mib: field(24) * float64(os.Getpagesize()) / (1 << 20),
		})
	}
	return all
}
