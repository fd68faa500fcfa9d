//go:build !linux

package cluster

import "syscall"

// endWithParent can do no more here than give the child a group for KillAll to end.
func endWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
