package rpc

import (
	"encoding/binary"
	"fmt"
	"time"

	"strake/internal/buffer"
	"strake/internal/trace"
)

// A frame is a header (body length, call ID, tag) and a body. A request's tag
// is its method; a reply's is its Code, and the body of a failure is its message.
//
// The top bits of the length are flags, each of which puts a field between the header and the body.
const (
	idAt, tagAt = 4, 12
	headerBytes = 14

	// clockFlag adds the sender's deadline clock, in nanoseconds.
	clockFlag  = 1 << 31
	clockBytes = 8

	// creditFlag adds the number that a handler gave to Call.WithCredit.
	creditFlag  = 1 << 30
	creditBytes = 8

	// timingFlag adds what a handler gave to Call.WithTiming.
	timingFlag  = 1 << 29
	timingBytes = 8

	pingTag = 0 // In place of a method, it asks only for an empty reply.

	// In place of a method, nameTag says that the body is a node's name, and asks for no reply.
	// Added to a method, it says that the request is for the node last named on the connection.
	nameTag = 0x8000

	// In place of a method, branchTag says that the body is the caller's Branch from now on, and asks for no reply.
	// Only a recovery of the coordinators gives a node one.
	branchTag = 0x7fff

	// In place of a method, formatTag says that the body is the newest format that the caller knows. It asks for no
	// reply. A build from before format 8 answers that it has no such method, which the caller ignores.
	formatTag = 0x7ffe

	// MaxBodyBytes bounds a request or a reply.
	MaxBodyBytes = 32 << 20

	// A connection's read buffer starts small, because a node in a large cluster
	// has a thousand quiet ones, and grows when reads fill it.
	minReadBuffer = 2 << 10
	maxReadBuffer = 128 << 10

	// Bodies of at least this size are received into memory of their own.
	largeBodyBytes = 32 << 10
)

type frame struct {
	id        uint64
	tag       uint16
	body      []byte
	bodyOwned bool // False if body lies in the read buffer.
	hasClock  bool
	clock     time.Duration
	remarks

	repeatsClock bool // The frame before it came in the same read, and had the same clock.
}

// remarks are the optional fields of an answer. One that is zero is not sent.
type remarks struct {
	credit uint64
	timing trace.Timing
}

// keep returns body in memory that outlives the read of the next frame.
func keep(body []byte, owned bool) []byte {
	if owned {
		return body
	}
	return buffer.Join(nil, body)
}

// frameReader cuts a connection's bytes into frames. Its caller reads into room, reports that to fill, and calls next until no frame is whole.
type frameReader struct {
	window  []byte
	unread  []byte // It lies in window.
	crowded bool   // The last read filled the window.

	large   frame // Its body is being read into memory of its own.
	missing int   // Of that body.
}

// room ends the life of the bodies that lie in the window.
func (r *frameReader) room() []byte {
	if r.missing > 0 {
		return r.large.body[len(r.large.body)-r.missing:]
	}
	if r.window == nil || r.crowded && len(r.window) < maxReadBuffer {
		r.window, r.crowded = make([]byte, max(minReadBuffer, 2*len(r.window))), false
	}
	r.unread = r.window[:copy(r.window, r.unread)]
	return r.window[len(r.unread):]
}

func (r *frameReader) fill(n int) {
	if r.missing > 0 {
		r.missing -= n
	} else {
		r.unread = r.unread[:len(r.unread)+n]
		r.crowded = len(r.unread) == len(r.window)
	}
}

func (r *frameReader) next() (f frame, whole bool, err error) {
	if r.missing > 0 {
		return frame{}, false, nil
	}
	if r.large.bodyOwned {
		f, r.large = r.large, frame{}
		return f, true, nil
	}
	f, size, rest, whole := parseHeader(r.unread)
	switch {
	case size > MaxBodyBytes:
		return frame{}, false, fmt.Errorf("a frame of %d bytes is over the limit", size)
	case !whole:
	case size <= len(rest):
		f.body, r.unread = rest[:size:size], rest[size:]
		return f, true, nil
	case size >= largeBodyBytes:
		f.body, f.bodyOwned = buffer.Get(size), true
		r.large, r.missing, r.unread = f, size-copy(f.body, rest), nil
		r.crowded = false // A larger window would not have helped.
	}
	return frame{}, false, nil
}

// parseHeader returns a frame without its body, the size of that, and what follows the header and its fields.
func parseHeader(b []byte) (f frame, size int, rest []byte, whole bool) {
	if len(b) < headerBytes {
		return frame{}, 0, nil, false
	}
	order := binary.LittleEndian
	length := order.Uint32(b)
	f, size, rest = frame{id: order.Uint64(b[idAt:]), tag: order.Uint16(b[tagAt:])}, int(length&^(clockFlag|creditFlag|timingFlag)), b[headerBytes:]
	if length&clockFlag != 0 {
		if len(rest) < clockBytes {
			return frame{}, size, nil, false
		}
		f.hasClock, f.clock, rest = true, time.Duration(order.Uint64(rest)), rest[clockBytes:]
	}
	if length&creditFlag != 0 {
		if len(rest) < creditBytes {
			return frame{}, size, nil, false
		}
		f.credit, rest = order.Uint64(rest), rest[creditBytes:]
	}
	if length&timingFlag != 0 {
		if len(rest) < timingBytes {
			return frame{}, size, nil, false
		}
		f.timing, rest = trace.Timing(order.Uint64(rest)), rest[timingBytes:]
	}
	return f, size, rest, true
}
