package client

import (
	"sync"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

// A log's payloads are batches: a format byte, the sequence number of the first
// record, and then each record after its length.
const (
	batchFormat = 1
	// batchTargetBytes is where a batch is cut; its last record may take it further.
	batchTargetBytes = 512 << 10
	// maxUnacknowledgedBytes is how far a log sends ahead of its replicas' answers.
	// More would only queue: until it is refused, or taken for a stalled replica.
	// Either makes the log send it all again, to another extent, with no better luck.
	maxUnacknowledgedBytes = 4 << 20
)

// Log is a set's commit log. A record that it has taken is never dropped: it is
// sent to one extent after another until three replicas have it or the log ends.
// So a sequence number stands for the same record wherever it appears.
type Log struct {
	set       *Set
	onDurable func(through uint64)
	attention wait.Signal // Wakes keep.
	lease     lease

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
	last   uint64
	blocks []byte
}

// tail is the extent being appended to.
type tail struct {
	*location
	sentBytes    int64
	acknowledged int64
	flights      []*flight // One for each of the first len(flights) batches.

	failed bool // It will take no more.
	slow   bool // It works, but another is wanted.
	lag    lagStreak
}

// flight is one batch on its way to one extent.
type flight struct {
	end         int64
	sentAt      time.Time
	round       *round
	answered    [stream.Replicas]bool
	answers     int
	secondAt    time.Time
	windowBytes int64 // What it takes of the shared window.
	watched     int   // How often watch has found it the oldest.
}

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
	l.last++
	if len(l.filling) == 0 {
		l.filling = wire.AppendUint(append(l.filling, batchFormat), l.last)
	}
	l.filling = wire.AppendUint(l.filling, uint64(len(head)+len(body)))
	l.filling = append(append(l.filling, head...), body...)
	if len(l.filling) >= batchTargetBytes {
		l.cut()
	}
	l.schedule()
	return l.last
}

func (l *Log) cut() {
	if len(l.filling) == 0 {
		return
	}
	l.set.client.counters.logBytes.Add(int64(len(l.filling)))
	l.batches = append(l.batches, &batch{l.last, stream.AppendBlocks(nil, l.filling)})
	l.filling = l.filling[:0]
	if cap(l.filling) > batchTargetBytes {
		l.filling = nil
	}
}

func (l *Log) schedule() {
	if !l.scheduled {
		l.scheduled = true
		l.set.client.rounds.enter(l)
	}
}

// send sends the tail as many more batches as it has room for. Only the goroutine
// that runs rounds calls it, which keeps appends in order.
func (l *Log) send(r *round) {
	l.mu.Lock()
	l.scheduled = false
	l.cut()
	t := l.tail
	if l.closed || t == nil || t.failed {
		l.mu.Unlock()
		return
	}
	type unsent struct {
		flight *flight
		blocks []byte
	}
	all := make([]unsent, 0, 4)
	now := time.Now()
	for _, b := range l.batches[len(t.flights):] {
		if t.sentBytes-t.acknowledged >= maxUnacknowledgedBytes {
			break
		}
		f := &flight{end: t.sentBytes + int64(len(b.blocks)), sentAt: now, round: r}
		if !l.enterWindow(f, int64(len(b.blocks))) {
			break
		}
		t.sentBytes = f.end
		t.flights = append(t.flights, f)
		all = append(all, unsent{f, b.blocks})
		r.outstanding.Add(1)
	}
	l.startWatching()
	l.mu.Unlock()

	for _, u := range all {
		l.set.client.counters.logAppends.Add(1)
		f := u.flight
		head := stream.AppendHeader{Extent: t.extent.ID, Offset: f.end - int64(len(u.blocks))}.AppendTo(r.scratch[:0])
		for i, replica := range t.replicas {
			replica.peer.Send(stream.Append, head, u.blocks, func(_ rpc.Reply, err error) { l.answered(t, f, i, err) })
		}
	}
}

// answered takes one replica's answer to one append.
func (l *Log) answered(t *tail, f *flight, replica int, err error) {
	l.mu.Lock()
	before := l.durable
	switch {
	case l.tail != t || l.closed:
	case err != nil:
		l.fail(t, replica, err)
	default:
		l.acknowledge(t, f, replica)
	}
	durable := l.durable
	l.mu.Unlock()
	if durable > before {
		l.onDurable(durable)
	}
}

func (l *Log) acknowledge(t *tail, f *flight, replica int) {
	c := l.set.client
	f.answered[replica] = true
	f.answers++
	if f.answers == stream.Replicas-1 {
		f.secondAt = time.Now()
		c.worstAppend.note(f.secondAt.Sub(f.sentAt), f.secondAt.Sub(c.started))
	}
	if f.answers < stream.Replicas {
		return
	}
	f.round.finishOne()
	l.leaveWindow(f)
	for len(t.flights) > 0 && t.flights[0].answers == stream.Replicas {
		t.acknowledged, l.durable, l.stuckAt = t.flights[0].end, l.batches[0].last, time.Time{}
		l.barren = 0
		t.flights[0], l.batches[0] = nil, nil
		t.flights, l.batches = t.flights[1:], l.batches[1:]
	}
	if len(l.batches) > len(t.flights) {
		l.schedule()
	}
	now := time.Now()
	if lag := now.Sub(f.secondAt) - c.worstAppend.get(now.Sub(c.started))/2; t.lag.add(replica, lag, now) {
		c.roster.shun(t.replicas[replica].node)
		l.wantAnother(t, "one replica is persistently slow")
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
		l.leaveWindow(l.tail.flights...)
	}
	l.lease.expiry.Store(0)
	l.mu.Unlock()
	l.attention.Notify()
}
