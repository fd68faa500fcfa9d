package client

import (
	"sync/atomic"
	"time"

	"strake/internal/loop"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
	"strake/internal/wait"
)

// Log is a set's commit log. A record that it has taken is never dropped: it is sent to one extent
// after another until all three replicas of one have it, or the log ends. So a sequence number
// stands for the same record wherever it appears.
//
// Records gather into batches (log_batch.go). The batches of all a client's logs go out together in
// rounds (log_rounds.go). A log keeps a few extents open, with no node in all of them
// (log_extents.go), and appends to the first that has no suspect node (log_send.go). When a replica
// is late (log_watch.go), the log turns to another extent, and later it turns back. That is a
// hedge: it seals nothing and asks nobody. The replicas also confirm the owner's reads, by their
// stamps (log_stamps.go) or when asked (log_confirm.go), and their clocks show whether it has been paused (clocks.go).
//
// An extent is sent records in order, and skips only those that are already durable. So however a
// crash cuts the extents short, together they hold the log with no gap (log_replay.go).
type Log struct {
	set              *Set
	allocationWanted wait.Signal // Wakes runAllocations.
	allocating       wait.Slots  // Held for the whole of a call to stock.
	secured          wait.Signal // Wakes Secure.
	confirmer        confirmer
	replicaWaits     gatheringWait
	announcer        loop.Task    // It runs announceIfIdle.
	diskTime         atomic.Int64 // See DiskTime.

	// Only the task that sends rounds touches these.
	recycled []byte // The memory that filling will use next.
	watched  bool   // It is in rounds.watched.

	mu        wait.SpinMutex
	onDurable func(through uint64)
	closed    bool
	last      uint64   // Of the records taken.
	durable   uint64   // Every record up to this one is on three replicas.
	filling   []byte   // The batch being filled, or empty.
	batches   []*batch // Cut and not yet durable, oldest first.
	scheduled bool     // It is waiting for the next round.

	open    []*logExtent // In order of preference.
	tail    *logExtent   // The one of them that is being appended to. Nil if there is none.
	retired []retiredExtent
	wants   wants
	stuckAt time.Time // Since when it has wanted to make progress and made none.
}

// logExtent is an extent that a log may append to. Log.mu guards it.
type logExtent struct {
	*location
	home     bool // It was allocated to be appended to, and not as a spare.
	outgoing bool // It is to be retired as soon as it has been replaced.
	retired  bool // No answer from it counts any more.

	others []rpc.Node                    // Its replicas' nodes, less this one,
	group  stamps.Group                  // and their name. Neither changes.
	stamps [stream.Replicas]stamps.Stamp // At which each replica was last known to be writable, or zero.

	sentThrough  uint64 // The last record that it was sent.
	sentBytes    int64
	acknowledged int64      // The bytes that all three replicas have.
	announced    int64      // What they were last told of that.
	batchEnds    []batchEnd // Of those that were acknowledged.
	flights      []*flight  // Sent and not yet acknowledged, oldest first.

	refused [stream.Replicas][]refusal // A call to resend is due for each replica that has any.
}

// retiredExtent is a sealed extent whose records no checkpoint covers yet.
type retiredExtent struct {
	id        stream.ExtentID
	last      uint64     // No record after this one is needed from it.
	batchEnds []batchEnd // Nil if an earlier owner wrote it.
}

// Append takes the record made of head and body, and returns its sequence number.
func (l *Log) Append(head, body []byte) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scheduleLocked()
	l.set.client.rounds.count()
	return l.takeLocked(head, body)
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

// Replicas names the nodes that hold the tail, if there is one.
func (l *Log) Replicas() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tail == nil {
		return nil
	}
	return l.tail.nodes()
}

// Close stops the log, and confirms no more reads. Records that are not yet durable
// may or may not be found by the next owner.
func (l *Log) Close() {
	l.mu.Lock()
	l.closed = true
	if l.tail != nil {
		l.leaveWindowLocked(l.tail.flights...)
	}
	l.mu.Unlock()
	l.allocationWanted.Notify()
}

// Abandon is Close, but once it has succeeded no owner will find the records that are not durable.
func (l *Log) Abandon() error {
	l.seal()
	return l.set.commit(stream.CommitRequest{})
}

// seal is Close, and has the set's next commit seal the extents after the last durable record.
func (l *Log) seal() {
	l.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.open) > 0 {
		l.retireLocked(l.open[0])
	}
}

func (l *Log) isClosed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.closed
}
