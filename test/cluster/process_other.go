//go:build !linux

package cluster

import "syscall"

// EndWithParent can do no more here than give the child a group for KillAll to end.
func EndWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
