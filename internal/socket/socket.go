// Package socket puts connections in the hands of the process's loops.
//
// An adopted connection is watched by package loop, and not by Go's poller. A task reads and writes it
// as a Stream, and never waits. A goroutine may still use it as a net.Conn, as for a handshake.
//
// Processes on one machine need not go through TCP. A listener on loopback may have a Unix socket beside it (shortcut_linux.go).
//
// Invariants:
//  1. An adopted connection behaves as the net.Conn that it replaces.
//  2. Bytes leave in the order in which they were written, whether or not the writer waits.
//  3. Bytes are never taken for newer than they are, however long the process has stalled.
package socket

import (
	"net"

	"strake/internal/prefetch"
)

// maxTransferBytes bounds one system call, which holds up a loop, or a processor that Go's
// scheduler believes to be running Go.
const maxTransferBytes = 256 << 10

// Listener adopts each connection that inner accepts.
func Listener(inner net.Listener) net.Listener { return listener{inner} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Adopt(conn), nil
}

// Suspender is a connection that a loop.Coroutine can use as a net.Conn, as adopted ones are.
type Suspender interface {
	// BeforeWaiting names the functions that a Read and a Write call when they are about to block. If that
	// reports true, they try again instead. It must come before either.
	BeforeWaiting(read, write func() (waited bool))

	// Memory is what its reads and writes use, for loop.Coroutine.AlwaysUses.
	Memory() prefetch.Region
}

// LimitUnsent has a write wait while the kernel holds so many bytes that it has yet to send, if conn allows.
// What is on its way does not count, so a long link stays full. Zero lifts the limit.
func LimitUnsent(conn net.Conn, bytes int) {
	if limiter, ok := conn.(interface{ limitUnsent(int) }); ok {
		limiter.limitUnsent(bytes)
	}
}

// WriteAll writes the buffers, in one system call if conn allows. It changes the
// list, but not the bytes.
func WriteAll(conn net.Conn, buffers net.Buffers) (written int, err error) {
	if gatherer, ok := conn.(interface {
		writeAll(net.Buffers) (int, error)
	}); ok {
		return gatherer.writeAll(buffers)
	}
	for _, b := range buffers {
		n, err := conn.Write(b)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
