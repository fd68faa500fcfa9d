package local

import "syscall"

// endWithParent keeps strake up from leaving nodes behind if it is killed. The signal comes
// when the thread that started the child ends, so the caller keeps to its thread.
func endWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
