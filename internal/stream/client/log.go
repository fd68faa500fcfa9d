package client

import (
	"sync"
	"time"

	"strake/internal/stream"
	"strake/internal/wait"
)

// Log is a set's commit log. A record that it has taken is never dropped: it is sent to one extent
// after another until three replicas have it or the log ends. So a sequence number stands for the
// same record wherever it appears.
//
// Records gather into batches (log_batch.go). The batches of all a client's logs go out together in
// rounds (log_rounds.go), each to its log's tail, the extent that is open for appends
// (log_send.go). When a replica fails or lags (log_watch.go), the log moves to a spare extent that
// it has allocated ahead (log_switch.go). The tail's replicas also grant the lease that guards
// reads (log_lease.go).
type Log struct {
	set              *Set
	onDurable        func(through uint64)
	allocationWanted wait.Signal // Wakes runAllocations.
	lease            lease
	recycled         []byte // The memory that filling will use next. Only cut touches it.

	mu            sync.Mutex
	closed        bool
	last          uint64   // Of the records taken.
	durable       uint64   // Every record up to this one is on three replicas.
	filling       []byte   // The batch being filled, or empty.
	batches       []*batch // Cut and not yet durable, oldest first.
	scheduled     bool     // It is waiting for the next round.
	watching      bool     // A call to watch is due.
	tail          *tail    // Nil until there is an extent.
	spare         *location
	retired       []retiredExtent
	stuckAt       time.Time // Since when it has wanted to make progress and made none.
	failedExtents int       // Extents in a row that were sent records and acknowledged none.
}

// tail is the extent being appended to.
type tail struct {
	*location
	sentBytes    int64
	acknowledged int64     // The bytes that all three replicas have.
	flights      []*flight // One for each of the first len(flights) batches.

	failed   bool // A replica has refused an append or a lease, so nothing more is sent to it.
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
	l := &Log{set: s, onDurable: onDurable, allocationWanted: wait.NewSignal(), last: after, durable: after, stuckAt: time.Now()}
	for _, extent := range s.Extents(stream.Log) {
		l.retired = append(l.retired, retiredExtent{extent.ID, after})
	}
	l.allocationWanted.Notify()
	go l.runAllocations()
	return l
}

// Append takes the record made of head and body, and returns its sequence number.
func (l *Log) Append(head, body []byte) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scheduleLocked()
	l.set.client.rounds.count()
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
	l.allocationWanted.Notify()
}
