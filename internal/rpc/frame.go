package rpc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
)

// A frame is a header (body length, call ID, tag) and a body. A request's tag
// is its method; a reply's is 0, or the Code of its failure.
const (
	headerBytes = 4 + 8 + 2
	pingTag     = 0

	// MaxBodyBytes bounds a request or a reply.
	MaxBodyBytes = 32 << 20

	// A connection's read buffer starts small, because a node in a large cluster
	// has a thousand quiet ones, and grows when reads fill it.
	minReadBuffer = 2 << 10
	maxReadBuffer = 128 << 10

	// Bodies of at least this size are sent from where they lie and received
	// into memory of their own.
	largeBodyBytes = 32 << 10

	maxOutboxBytes = 64 << 20
)

type frame struct {
	id        uint64
	tag       uint16
	body      []byte
	bodyOwned bool // False if body lies in the read buffer.
}

func keep(body []byte, owned bool) []byte {
	if owned {
		return body
	}
	return bytes.Clone(body)
}

func join(head, body []byte) []byte {
	if len(head) == 0 {
		return body
	}
	return slices.Concat(head, body)
}

// readFrames hands each frame on conn to receive, until the connection breaks.
func readFrames(conn io.Reader, receive func(frame)) error {
	buffer := make([]byte, minReadBuffer)
	filled := 0
	for {
		n, err := conn.Read(buffer[filled:])
		if err != nil {
			return err
		}
		unread := buffer[:filled+n]
		crowded := len(unread) == len(buffer)
		for len(unread) >= headerBytes {
			size := int(binary.LittleEndian.Uint32(unread))
			f := frame{id: binary.LittleEndian.Uint64(unread[4:]), tag: binary.LittleEndian.Uint16(unread[12:])}
			rest := unread[headerBytes:]
			if size > MaxBodyBytes {
				return fmt.Errorf("a frame of %d bytes is over the limit", size)
			} else if size <= len(rest) {
				f.body, unread = rest[:size:size], rest[size:]
			} else if size >= largeBodyBytes {
				f.body, f.bodyOwned, unread, crowded = make([]byte, size), true, nil, false
				if _, err := io.ReadFull(conn, f.body[copy(f.body, rest):]); err != nil {
					return err
				}
			} else {
				break
			}
			receive(f)
		}
		if crowded && len(buffer) < maxReadBuffer {
			buffer = make([]byte, 2*len(buffer))
		}
		filled = copy(buffer, unread)
	}
}

// outbox queues frames for one connection and writes all that are waiting in
// one system call.
type outbox struct {
	mu      sync.Mutex
	changed sync.Cond
	chunks  net.Buffers // Queued ahead of tail.
	tail    []byte
	queued  int
	closed  bool
}

func newOutbox() *outbox {
	o := new(outbox)
	o.changed.L = &o.mu
	return o
}

func (o *outbox) push(id uint64, tag uint16, head, body []byte) {
	size := len(head) + len(body)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed {
		return
	}
	o.tail = binary.LittleEndian.AppendUint32(o.tail, uint32(size))
	o.tail = binary.LittleEndian.AppendUint64(o.tail, id)
	o.tail = binary.LittleEndian.AppendUint16(o.tail, tag)
	o.tail = append(o.tail, head...)
	if len(body) < largeBodyBytes {
		o.tail = append(o.tail, body...)
	} else {
		o.chunks = append(o.chunks, o.tail, body)
		o.tail = o.tail[len(o.tail):]
	}
	if o.queued == 0 {
		o.changed.Broadcast()
	}
	o.queued += headerBytes + size
}

func (o *outbox) full() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.queued > maxOutboxBytes
}

// awaitRoom holds back a reader whose peer is not taking its replies.
func (o *outbox) awaitRoom() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.queued > maxOutboxBytes && !o.closed {
		o.changed.Wait()
	}
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed, o.chunks, o.tail = true, nil, nil
	o.changed.Broadcast()
}

// drainTo writes frames until the outbox closes or the connection breaks.
func (o *outbox) drainTo(conn net.Conn) {
	defer conn.Close()
	defer o.close()
	var spare []byte
	for o.awaitFrames() {
		runtime.Gosched() // Goroutines that are ready to run may have frames to add.
		o.mu.Lock()
		chunks, tail := o.chunks, o.tail
		o.chunks, o.tail, o.queued = nil, spare[:0], 0
		o.changed.Broadcast()
		o.mu.Unlock()

		var err error
		if len(chunks) == 0 {
			_, err = conn.Write(tail)
		} else {
			all := append(chunks, tail)
			_, err = all.WriteTo(conn)
		}
		if err != nil {
			return
		}
		if spare = tail; cap(spare) > 2*maxReadBuffer {
			spare = nil
		}
	}
}

func (o *outbox) awaitFrames() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.queued == 0 && !o.closed {
		o.changed.Wait()
	}
	return !o.closed
}
