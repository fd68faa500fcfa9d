package socket

import (
	"net"

	"strake/internal/loop"
)

// Stream is a connection as a loop uses it. One caller at a time may read, and one may write.
type Stream interface {
	// Notify names the tasks to wake when TryRead and Flush are worth calling again. They are nil while a goroutine
	// has the connection. Earlier events are not repeated, so the caller wakes the tasks once itself.
	Notify(readable, writable *loop.Task)

	// MayRead is false only if TryRead would find nothing. It spares the caller from finding a buffer.
	MayRead() bool

	// TryRead returns 0 and nil if nothing has arrived.
	TryRead(p []byte) (int, error)

	// TryWrite takes all the buffers, and copies what cannot leave at once to a backlog. So the caller writes a
	// bounded amount, and only once Flush is done. It changes the list, but not the bytes.
	TryWrite(net.Buffers) error

	// Flush sends what it can of the backlog, and reports whether none is left.
	Flush() (done bool, err error)

	// Read and Write wait, within the connection's deadlines. They take the place of the connection's own.
	Read(p []byte) (int, error)
	Write(p []byte) (int, error)

	// Postpone is for a caller on a loop. It lets the next write, if that is short, be put off until the end of the pass. Its failure then
	// shows only to the reader. Close sends what there is room for, and an empty Write to the adopted connection waits for the rest.
	Postpone()

	// DelayAcks has TCP keep its acknowledgement of the next answer for some 40 ms, so that a write may carry it.
	// Linux does that by itself only until one has waited in vain.
	DelayAcks()
}

// NewStream needs no goroutine if conn is adopted, or wraps an adopted connection that it gives by a method NetConn,
// as a tls.Conn does. Any handshake must be over.
func NewStream(conn net.Conn) Stream {
	for inner := conn; ; {
		switch c := inner.(type) {
		case interface{ streamThrough(net.Conn) Stream }:
			return c.streamThrough(conn)
		case interface{ NetConn() net.Conn }:
			inner = c.NetConn()
		default:
			return newPump(conn)
		}
	}
}
