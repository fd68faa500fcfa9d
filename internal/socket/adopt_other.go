//go:build !linux

package socket

import (
	"net"
	"syscall"
)

// Prepare does nothing on this system.
func Prepare(_, _ string, _ syscall.RawConn) error { return nil }

// Adopt leaves conn to Go's own poller on this system.
func Adopt(conn net.Conn) net.Conn { return conn }
