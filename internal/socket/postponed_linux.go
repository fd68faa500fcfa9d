package socket

import (
	"net"
	"sync"
	"time"

	"strake/internal/buffer"
	"strake/internal/loop"
	"strake/internal/wait"
)

const (
	maxPostponedBytes = 16 << 10

	// So many writes go together without waiting for the end of their pass.
	maxTogether = 12
)

// together is connections whose postponed writes will be made one after another. The kernel's code and that of
// requests then take turns in a core's caches less often. See journal/sending-together.md.
type together struct {
	task loop.Task

	mu    wait.SpinMutex
	count int
	conns [maxTogether]*conn
}

// togethers gives each processor its own, as a rule, so that bytes are sent from the cache in which they were written.
var togethers sync.Pool

// sendSoon has a loop send the connection's backlog before the pass ends. If the caller holds no lock, that may be now.
func (c *conn) sendSoon(mayBeNow bool) {
	t, ok := togethers.Get().(*together)
	if !ok {
		t = new(together)
		t.task.Init(loop.Shared(), loop.Send, t)
	}
	t.mu.Lock()
	t.conns[t.count] = c
	t.count++
	count := t.count
	t.mu.Unlock()
	switch {
	case count == 1:
		t.task.Wake()
	case count == maxTogether && mayBeNow:
		t.Run(time.Time{})
	case count == maxTogether:
		return // The pool makes another, and this one's task has been woken.
	}
	togethers.Put(t)
}

// Run implements loop.Runner.
func (t *together) Run(time.Time) {
	t.mu.Lock()
	conns, count := t.conns, t.count
	clear(t.conns[:count])
	t.count = 0
	t.mu.Unlock()
	for _, c := range conns[:count] {
		if !c.trySendPostponed() {
			c.sendSoon(false)
		}
	}
}

// postpone takes a short write as the connection's backlog, unless it has one.
func (c *conn) postpone(p []byte) (taken bool) {
	c.writing.turn.Lock()
	taken = len(c.backlog) == 0 && len(p) <= maxPostponedBytes && !c.closed.Load()
	if taken {
		c.backlog = buffer.Join(p, nil)
		c.postponed.Store(true)
	}
	c.writing.turn.Unlock()
	if taken {
		c.sendSoon(true)
	}
	return taken
}

// trySendPostponed never waits. It reports false if the connection was in use, which with a write postponed is never for long.
// What finds no room stays postponed until Ready hears of some. A connection that has broken tells its reader.
func (c *conn) trySendPostponed() (tried bool) {
	if !c.postponed.Load() {
		return true
	}
	if !c.writing.turn.TryLock() {
		return false
	}
	defer c.writing.turn.Unlock()
	if memory := c.backlog; c.postponed.Load() {
		n, _, err := c.sendAll(net.Buffers{memory}, false)
		c.backlog = memory[n:]
		if err == nil {
			c.backlog = nil
			buffer.Put(memory)
		}
		c.postponed.Store(err == errWouldWait)
	}
	return true
}
