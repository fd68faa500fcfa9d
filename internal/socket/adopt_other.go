//go:build !linux

package socket

import "net"

// Adopt leaves conn to Go's own poller on this system.
func Adopt(conn net.Conn) net.Conn { return conn }
