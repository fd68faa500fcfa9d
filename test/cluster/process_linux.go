package cluster

import "syscall"

// endWithParent keeps a test binary that times out or crashes from leaving nodes behind.
func endWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}
