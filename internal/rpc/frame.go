package rpc

import (
	"encoding/binary"
	"fmt"
	"io"

	"strake/internal/buffer"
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

	// Bodies of at least this size are received into memory of their own.
	largeBodyBytes = 32 << 10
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
	return buffer.Join(nil, body)
}

// readFrames hands each frame on conn to receive, until the connection breaks.
func readFrames(conn io.Reader, receive func(frame)) error {
	window := make([]byte, minReadBuffer)
	filled := 0
	for {
		n, err := conn.Read(window[filled:])
		if err != nil {
			return err
		}
		unread := window[:filled+n]
		crowded := len(unread) == len(window)
		for len(unread) >= headerBytes {
			size := int(binary.LittleEndian.Uint32(unread))
			f := frame{id: binary.LittleEndian.Uint64(unread[4:]), tag: binary.LittleEndian.Uint16(unread[12:])}
			rest := unread[headerBytes:]
			if size > MaxBodyBytes {
				return fmt.Errorf("a frame of %d bytes is over the limit", size)
			}
			if size <= len(rest) {
				f.body, unread = rest[:size:size], rest[size:]
			} else if size >= largeBodyBytes {
				f.body, f.bodyOwned, unread, crowded = buffer.Get(size), true, nil, false
				if _, err := io.ReadFull(conn, f.body[copy(f.body, rest):]); err != nil {
					return err
				}
			} else {
				break
			}
			receive(f)
		}
		if crowded && len(window) < maxReadBuffer {
			window = make([]byte, 2*len(window))
		}
		filled = copy(window, unread)
	}
}
