package rpc

import (
	"net"
	"strake/internal/lab"
	"strake/internal/prefetch"
	"sync/atomic"
	"time"

	"strake/internal/loop"
	"strake/internal/socket"
)

// turnBytes is the most that a connection reads, or writes, in one pass. So a large body holds up nobody else for long.
const turnBytes = 256 << 10

// connection carries the frames of a net.Conn that has been greeted. One task reads it, and another writes it.
type connection struct {
	stream  socket.Stream
	out     *outbox
	traffic *traffic
	receive func(frame)
	memory  prefetch.Region
	kind    int
	serves  bool // It receives requests, and takes no more while the caller is not taking the answers.

	reader, writer loop.Task
	heldBack       atomic.Bool // The reader waits for room in the outbox.
	broken         chan error

	frames frameReader // The reader's own.

	// The writer's own.
	sending        sendQueue
	pieces, unsent net.Buffers // Of sending. The second lies in the first.
	turn           net.Buffers
}

// carry has loops carry the frames until the connection breaks, and returns why it did. The caller closes conn.
func (c *connection) carry(loops *loop.Group, conn net.Conn) error {
	c.stream, c.broken = socket.NewStream(conn), make(chan error, 1)
	c.reader.Init(loops, loop.Receive, loop.Func(c.read))
	c.writer.Init(loops, loop.Send, loop.Func(c.write))
	var socketMemory prefetch.Region
	if m, ok := conn.(interface{ Memory() prefetch.Region }); ok {
		socketMemory = m.Memory()
	}
	c.reader.AlwaysUses(prefetch.Of(&c.frames), prefetch.Of(&c.stream).As(56).Shared(), socketMemory, c.memory, prefetch.Of(c.out), prefetch.OfSlice(c.frames.room()).UpTo(256))
	c.writer.AlwaysUses(prefetch.Of(&c.sending).As(176), prefetch.Of(&c.stream).As(56).Shared(), socketMemory, prefetch.Of(c.out))
	c.stream.Notify(&c.reader, &c.writer)
	c.reader.Wake()
	c.out.attach(&c.writer)
	defer c.out.close()
	return <-c.broken
}

func (c *connection) fail(err error) {
	select {
	case c.broken <- err:
	default:
	}
}

func (c *connection) read(time.Time) {
	for left := turnBytes; c.deliver(); {
		if left <= 0 {
			c.reader.Wake()
			return
		}
		n, err := c.stream.TryRead(c.frames.room())
		c.frames.fill(n)
		if n == 0 { // An error that came with bytes comes again.
			if err != nil {
				c.fail(err)
			}
			return
		}
		left -= n
	}
}

// deliver hands over the frames that have come whole, and reports whether to read more.
func (c *connection) deliver() (more bool) {
	var lastClock time.Duration
	for !c.holdBack() {
		f, whole, err := c.frames.next()
		if err != nil {
			c.fail(err)
		}
		if !whole {
			return err == nil
		}
		if len(f.body) >= minCountedBytes {
			c.traffic.received.Add(int64(len(f.body)))
		}
		f.repeatsClock, lastClock = f.clock == lastClock && f.clock != 0, f.clock
		c.receive(f)
	}
	return false
}

// holdBack looks twice, so that either it sees the room that the writer has made, or the writer sees heldBack.
func (c *connection) holdBack() bool {
	if !c.serves || !c.out.full.Load() {
		return false
	}
	c.heldBack.Store(true)
	return c.out.full.Load()
}

// write makes at most one write, of all the frames that have gathered.
func (c *connection) write(time.Time) {
	if !c.flush() {
		return
	}
	if len(c.unsent) == 0 && !c.takeFrames() {
		return
	}
	lab.Count(7 + c.kind)
	if err := c.stream.TryWrite(c.nextTurn()); err != nil {
		c.fail(err)
	} else if c.flush() && (len(c.unsent) > 0 || c.finishFrames()) {
		c.writer.Wake()
	}
}

// flush reports whether all that was written has left. If not, the stream wakes the writer.
func (c *connection) flush() bool {
	done, err := c.stream.Flush()
	if err != nil {
		c.fail(err)
	}
	return done && err == nil
}

func (c *connection) takeFrames() (any bool) {
	if c.sending.size > 0 {
		c.finishFrames()
	}
	c.out.take(&c.sending)
	if c.heldBack.Load() && c.heldBack.Swap(false) {
		c.reader.Wake()
	}
	c.pieces = c.sending.appendPieces(c.pieces[:0])
	c.unsent = c.pieces
	return len(c.unsent) > 0
}

// finishFrames follows the last byte of those that were taken, and reports whether others are waiting.
func (c *connection) finishFrames() (more bool) {
	c.traffic.sent.Add(int64(c.sending.size))
	clear(c.pieces)
	clear(c.turn[:cap(c.turn)])
	c.sending.reset()
	return c.out.finishWrite()
}

// nextTurn takes up to turnBytes from what is unsent.
func (c *connection) nextTurn() net.Buffers {
	c.turn = c.turn[:0]
	for room := turnBytes; room > 0 && len(c.unsent) > 0; {
		n := min(room, len(c.unsent[0]))
		c.turn, c.unsent[0], room = append(c.turn, c.unsent[0][:n]), c.unsent[0][n:], room-n
		if len(c.unsent[0]) == 0 {
			c.unsent = c.unsent[1:]
		}
	}
	return c.turn
}
