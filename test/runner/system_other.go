//go:build !linux

package main

import (
	"os/exec"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func machineMiB() uint64 {
	total, _ := memlimit.FromSystem()
	return total >> 20
}

// start cannot choose a process's cores here, so only the queue's budget keeps some free.
func start(command *exec.Cmd, _ int, _ bool) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command.Start()
}

func processes() []process { return nil }
