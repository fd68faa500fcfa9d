//go:build !linux

package local

import "syscall"

func endWithParent() *syscall.SysProcAttr { return nil }
