//go:build !linux

package socket

import (
	"net"
	"syscall"
)

// Prepare does nothing on this system.
func Prepare(_, _ string, _ syscall.RawConn) error { return nil }

// DialShortcut finds none on this system.
func DialShortcut(string) net.Conn { return nil }

// WithShortcut adds none on this system.
func WithShortcut(tcp net.Listener) net.Listener { return tcp }

// Adopt leaves conn to Go's own poller on this system.
func Adopt(conn net.Conn) net.Conn { return conn }
