package cluster

import "syscall"

// EndWithParent keeps a test binary that times out or crashes from leaving nodes behind.
func EndWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}
