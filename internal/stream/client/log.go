package client

import (
	"sync"
	"time"

	"strake/internal/pack"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

// A log's payloads are batches: a format byte, the sequence number of the first
// record, and then each record after its length. A batch may instead be another
// format byte, and all that in packed form.
const (
	batchFormat, packedFormat = 1, 2

	// A shorter batch is not worth the cost of packing. A longer one has gathered
	// because its writer is behind, and would hold up the other logs of its round.
	minPackedBytes, maxPackedBytes = 2 << 10, 64 << 10

	// batchTargetBytes is where a batch is cut; its last record may take it further.
	batchTargetBytes = 512 << 10
)

// Log is a set's commit log. A record that it has taken is never dropped: it is
// sent to one extent after another until three replicas have it or the log ends.
// So a sequence number stands for the same record wherever it appears.
//
// Records gather into batches, which rounds (log_rounds.go) send to the tail
// (log_send.go). When a replica fails or lags (log_watch.go), the log moves to
// another extent (log_switch.go). The tail's replicas also grant the lease that
// guards reads (log_lease.go).
type Log struct {
	set       *Set
	onDurable func(through uint64)
	attention wait.Signal // Wakes keep.
	lease     lease
	emptied   []byte // The next memory for filling. It is cut's own.

	mu        sync.Mutex
	closed    bool
	last      uint64   // Of the records taken.
	durable   uint64   // Every record up to this one is on three replicas.
	filling   []byte   // The batch being filled, or empty.
	batches   []*batch // Cut and not yet durable, oldest first.
	scheduled bool     // It is waiting for the next round.
	watching  bool     // A call to watch is due.
	tail      *tail    // Nil until there is an extent.
	spare     *location
	retired   []retiredExtent
	stuckAt   time.Time // Since when it has wanted to make progress and made none.
	barren    int       // Extents in a row that were sent records and acknowledged none.
}

// batch is records as blocks, ready for any offset of any extent.
type batch struct {
	last    uint64
	blocks  []byte
	flights int // More than one if it was sent to an extent that the log has left.
}

// tail is the extent being appended to.
type tail struct {
	*location
	sentBytes    int64
	acknowledged int64     // The bytes that all three replicas have.
	flights      []*flight // One for each of the first len(flights) batches.

	failed   bool // It will take no more.
	unwanted bool // Another is being sought, because it has failed or is slow.
	lag      lagStreak
}

// retiredExtent is a sealed extent whose records no checkpoint covers yet.
type retiredExtent struct {
	id   stream.ExtentID
	last uint64 // No record after this one is needed from it.
}

// OpenLog returns the set's one log, which continues after the given record.
// As records become durable it calls onDurable, which must not block. Calls may
// overlap or come out of order.
func (s *Set) OpenLog(after uint64, onDurable func(through uint64)) *Log {
	l := &Log{set: s, onDurable: onDurable, attention: wait.NewSignal(), last: after, durable: after, stuckAt: time.Now()}
	for _, extent := range s.Extents(stream.Log) {
		l.retired = append(l.retired, retiredExtent{extent.ID, after})
	}
	l.attention.Notify()
	go l.keep()
	return l
}

// Append takes the record made of head and body, and returns its sequence number.
func (l *Log) Append(head, body []byte) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scheduleLocked()
	return l.takeLocked(head, body)
}

// Gather is Append for a record that need not be sent until Dispatch is called.
func (l *Log) Gather(head, body []byte) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.takeLocked(head, body)
}

// Dispatch sends the records that have been gathered.
func (l *Log) Dispatch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scheduleLocked()
}

func (l *Log) takeLocked(head, body []byte) uint64 {
	l.last++
	if len(l.filling) == 0 {
		l.filling = wire.AppendUint(append(l.filling, batchFormat), l.last)
	}
	l.filling = wire.AppendUint(l.filling, uint64(len(head)+len(body)))
	l.filling = append(append(l.filling, head...), body...)
	if len(l.filling) >= batchTargetBytes {
		l.batches, l.filling = append(l.batches, &batch{last: l.last, blocks: l.encode(l.filling, nil)}), nil
	}
	return l.last
}

// cut turns the records gathered so far into a batch. Only the goroutine that runs
// rounds calls it, or looks at blocks, so those are made without the lock.
func (l *Log) cut(scratch []byte) {
	l.mu.Lock()
	l.scheduled = false
	records := l.filling
	if len(records) == 0 {
		l.mu.Unlock()
		return
	}
	b := &batch{last: l.last}
	l.batches, l.filling, l.emptied = append(l.batches, b), l.emptied, nil
	l.mu.Unlock()

	b.blocks = l.encode(records, scratch)
	if cap(records) <= batchTargetBytes {
		l.emptied = records[:0]
	}
}

// encode returns a batch's blocks.
func (l *Log) encode(records, scratch []byte) []byte {
	if minPackedBytes <= len(records) && len(records) <= maxPackedBytes {
		if packed, ok := pack.Append(append(scratch[:0], packedFormat), records); ok {
			records = packed
		}
	}
	l.set.client.counters.logBytes.Add(int64(len(records)))
	return asBlocks(records)
}

// scheduleLocked has the next round call send.
func (l *Log) scheduleLocked() {
	if !l.scheduled {
		l.scheduled = true
		l.set.client.rounds.enter(l)
	}
}

// Unneeded returns the extents that hold no record after through. The caller
// drops them in the commit of a root that covers those records.
func (l *Log) Unneeded(through uint64) []stream.ExtentID {
	l.mu.Lock()
	defer l.mu.Unlock()
	var unneeded []stream.ExtentID
	var kept []retiredExtent
	for _, extent := range l.retired {
		if extent.last <= through {
			unneeded = append(unneeded, extent.id)
		} else {
			kept = append(kept, extent)
		}
	}
	l.retired = kept
	return unneeded
}

// Retired is the number of extents that the log has left and still needs.
func (l *Log) Retired() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.retired)
}

// Replicas names the nodes that hold the open extent, if there is one.
func (l *Log) Replicas() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tail == nil {
		return nil
	}
	return l.tail.nodes()
}

// Close stops the log and gives up its lease. Records that are not yet durable
// may or may not be found by the next owner.
func (l *Log) Close() {
	l.mu.Lock()
	l.closed = true
	if l.tail != nil {
		l.leaveWindowLocked(l.tail.flights...)
	}
	l.lease.expiry.Store(0)
	l.mu.Unlock()
	l.attention.Notify()
}
