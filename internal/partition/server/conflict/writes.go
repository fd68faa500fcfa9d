// Package conflict keeps track of the requests to one range that bear on each other: the writes that are under way, and the latches that commands hold.
package conflict

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"strake/internal/flatmap"
	"strake/internal/invariant"
	"strake/internal/partition/keys"
	"strake/internal/wait"
)

// Writes keeps an overdue write from taking effect behind a later request.
//
// A write's deadline is a time on the owner's deadline clock. That stands still while the machine is paused, and catches up
// when a machine that ran is heard. So each request's own messages bring the time:
//
//   - A write first waits for the replicas. It then goes by a clock that has caught up, and so does each earlier write that has no place yet.
//   - A read is checked against the replicas' clocks by its router, or runs only after they have confirmed the owner.
//   - The stream manager can confirm the owner too, but may have been paused with it. After such a confirmation
//     a read waits for other racks if a write that bears on it is still in time.
//   - A write that goes beyond its partition key bears on every read.
//
// It is a state machine, and is safe for concurrent use.
type Writes struct {
	mu       wait.SpinMutex
	byKey    flatmap.Map[int] // How many are active, by hash of their partition key.
	spanning int              // How many of them count against every key.

	// latestDeadline is the latest deadline of any write that has started.
	latestDeadline time.Duration
}

// Write is one client's write, from its arrival until it is answered. The zero value is not active.
type Write struct {
	key      uint64
	Active   bool
	Spanning bool
	Heard    bool // It has waited for the replicas.
}

// Overlap says whether some writes bear on a read: if it keeps to its partition key, and if it goes beyond.
type Overlap struct{ WithinKey, AcrossKeys bool }

func (c Overlap) BearsOn(spansKeys bool) bool { return c.WithinKey || c.AcrossKeys && spansKeys }

func partitionHash(key []byte) uint64 { return xxhash.Sum64(keys.Boundary(key)) }

// Enter counts a write that has arrived.
func (a *Writes) Enter(key []byte) Write {
	w := Write{key: partitionHash(key), Active: true}
	a.mu.Lock()
	defer a.mu.Unlock()
	count, _ := a.byKey.Add(w.key)
	*count++
	return w
}

// Start comes before a write's command runs, and again after span. If it reports true, the write must first wait for the replicas, and then set heard.
func (a *Writes) Start(w *Write, deadline time.Duration) (mustWait bool) {
	if w.Heard {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.latestDeadline = max(a.latestDeadline, deadline)
	return true
}

// Span counts a write against every key. An earlier wait does not do for it, since the
// manager may have confirmed a read of another key after the replicas answered.
func (a *Writes) Span(w *Write) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !w.Active || w.Spanning {
		invariant.Broken("a write spans keys, and was %+v", *w)
	}
	a.spanning++
	w.Spanning, w.Heard = true, false
}

// Leave stops counting a write, if it was counted. The write is durable, or will never be logged, or its range has closed.
func (a *Writes) Leave(w *Write) {
	if !w.Active {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch count := a.byKey.Find(w.key); {
	case count == nil:
		invariant.Broken("a write leaves a partition key that has none")
	case *count == 1:
		a.byKey.Delete(w.key)
	default:
		*count--
	}
	if w.Spanning {
		a.spanning--
	}
	*w = Write{}
}

// InTime returns the conflict between a read of key and the active writes that may not be overdue yet by the owner's clock.
func (a *Writes) InTime(key []byte, now time.Duration) Overlap {
	hash := partitionHash(key)
	a.mu.Lock()
	defer a.mu.Unlock()
	if now >= a.latestDeadline {
		return Overlap{}
	}
	return Overlap{WithinKey: a.byKey.Find(hash) != nil || a.spanning > 0, AcrossKeys: a.byKey.Len() > 0}
}
