package client

import (
	"sort"
	"time"

	"strake/internal/buffer"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// maxUnacknowledgedBytes is how far a log sends ahead of an extent's answers. More would only
// queue, until a replica refused it or seemed to have stalled. Either would make the log send it
// all again to another extent, where the same would happen.
const maxUnacknowledgedBytes = 4 << 20

// flight is one batch on its way to one extent.
type flight struct {
	tally
	last        uint64 // The batch's last record.
	end         int64  // The extent's length with it.
	round       *round
	windowBytes int64 // What it takes of the shared window.
}

// outgoing is a flight that has been given its offset in the extent, and is yet to be sent.
type outgoing struct {
	flight *flight
	header stream.AppendHeader
	blocks []byte
}

// send sends the tail as many more batches as it has room for. Only the goroutine
// that runs rounds calls it, which keeps appends in order.
func (l *Log) send(r *round) {
	l.cut(l.set.client.rounds.packed[:])
	var few [4]outgoing // Nearly always enough, and on the stack.
	e, reserved := l.reserve(r, few[:0])
	for _, out := range reserved {
		l.set.client.counters.logAppends.Add(1)
		f := out.flight
		head := out.header.AppendTo(r.scratch[:0])
		for i, replica := range e.replicas {
			replica.peer.Send(stream.Append, head, out.blocks, func(_ rpc.Reply, err error) { l.answered(e, f, i, err) })
		}
	}
}

// reserve gives the tail every batch that is not durable and that it has not been sent, and appends
// them to reserved. The caller sends them without the lock, since an answer may come at once.
func (l *Log) reserve(r *round, reserved []outgoing) (*logExtent, []outgoing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.set.client.uptime()
	l.steerLocked(now)
	e := l.tail
	if l.closed || e == nil {
		return nil, nil
	}
	unsent := sort.Search(len(l.batches), func(i int) bool { return l.batches[i].last > e.sentThrough })
	for _, b := range l.batches[unsent:] {
		if e.sentBytes-e.acknowledged >= maxUnacknowledgedBytes {
			break
		}
		f := &flight{tally: tally{sentAt: now}, last: b.last, end: e.sentBytes + int64(len(b.blocks)), round: r}
		if !l.enterWindowLocked(f, int64(len(b.blocks))) {
			break
		}
		header := stream.AppendHeader{Extent: e.id(), Offset: e.sentBytes, Acknowledged: e.acknowledged, Lease: r.lease}
		reserved = append(reserved, outgoing{f, header, b.launch(header.Start(), now)})
		e.sentThrough, e.sentBytes, e.announced = f.last, f.end, e.acknowledged
		e.flights = append(e.flights, f)
		r.outstanding.Add(1)
	}
	return e, reserved
}

// answered takes one replica's answer to one append.
func (l *Log) answered(e *logExtent, f *flight, replica int, err error) {
	c := l.set.client
	l.mu.Lock()
	before, now := l.durable, c.uptime()
	f.count(e.location, replica, now)
	switch {
	case err != nil:
		l.failLocked(e, replica, err)
	case e.retired || l.closed:
	case f.answers == stream.Replicas-1 && !f.round.timed.Swap(true):
		c.appendTime.note(now-f.sentAt, now)
	case f.complete():
		l.leaveWindowLocked(f)
		l.advanceLocked(e)
	}
	durable, complete, onDurable := l.durable, f.complete(), l.onDurable
	l.mu.Unlock()
	if complete {
		f.round.finishOne()
	}
	if durable > before {
		onDurable(durable)
	}
}

// advanceLocked makes durable the oldest batches, as far as all three replicas of e have them.
func (l *Log) advanceLocked(e *logExtent) {
	for len(e.flights) > 0 && e.flights[0].complete() {
		e.acknowledged, l.durable = e.flights[0].end, max(l.durable, e.flights[0].last)
		e.flights[0], e.flights = nil, e.flights[1:]
	}
	for len(l.batches) > 0 && l.batches[0].last <= l.durable {
		if b := l.batches[0]; b.flights == 1 { // Another flight may still be on its way out.
			buffer.Put(b.blocks)
		}
		l.batches[0], l.batches = nil, l.batches[1:]
		l.stuckAt = time.Time{}
	}
	l.checkLocked(e)
	if len(l.batches) == 0 {
		l.announceSoonLocked()
	} else if l.batches[len(l.batches)-1].last > l.tail.sentThrough {
		l.scheduleLocked()
	}
}
