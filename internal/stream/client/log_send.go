package client

import (
	"sort"
	"time"

	"strake/internal/buffer"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
	"strake/internal/trace"
)

// maxUnacknowledgedBytes is how far a log sends ahead of an extent's answers. More would only
// queue, until a replica refused it or seemed to have stalled. Either would make the log send it
// all again, and the same would happen.
const maxUnacknowledgedBytes = 4 << 20

// flight is one batch on its way to one extent.
type flight struct {
	tally
	first, last uint64 // The batch's records.
	end         int64  // The extent's length with it.
	round       *round
	windowBytes int64         // What it takes of the shared window.
	diskTime    time.Duration // The longest that a replica has reported.

	// These stay as they are until every replica has answered.
	header stream.AppendHeader
	blocks []byte
}

// send sends the tail as many more batches as it has room for. Only the task
// that sends rounds calls it, which keeps appends in order.
func (l *Log) send(r *round) {
	l.cut(l.set.client.rounds.compressed[:])
	var few [4]*flight // Nearly always enough, and on the stack.
	e, reserved := l.reserve(r, few[:0])
	for _, f := range reserved {
		l.set.client.counters.logAppends.Add(1)
		head := f.header.AppendTo(r.scratch[:0])
		for i := range e.replicas {
			l.sendTo(e, f, i, head)
		}
	}
}

func (l *Log) sendTo(e *logExtent, f *flight, replica int, head []byte) {
	e.replicas[replica].peer.Send(stream.Append, head, f.blocks, func(reply rpc.Reply, err error) {
		l.answered(e, f, replica, stamps.Parse(reply.Body), reply.Timing.Of(trace.Disk), err)
	})
}

// reserve gives the tail every batch that is not durable and that it has not been sent, and appends
// them to reserved. The caller sends them without the lock, since an answer may come at once.
func (l *Log) reserve(r *round, reserved []*flight) (*logExtent, []*flight) {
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
		f := &flight{tally: tally{sentAt: now}, first: b.first, last: b.last, end: e.sentBytes + int64(len(b.blocks)), round: r}
		if !l.enterWindowLocked(f, int64(len(b.blocks))) {
			break
		}
		f.header = stream.AppendHeader{Extent: e.id(), Offset: e.sentBytes, Acknowledged: e.acknowledged}
		f.blocks = b.launch(e.extent.Key, f.header.Start(), now)
		reserved = append(reserved, f)
		e.sentThrough, e.sentBytes, e.announced = f.last, f.end, e.acknowledged
		e.flights = append(e.flights, f)
		r.outstanding.Add(1)
	}
	return e, reserved
}

// answered takes one replica's answer to one append.
func (l *Log) answered(e *logExtent, f *flight, replica int, stamp stamps.Stamp, diskTime time.Duration, err error) {
	c := l.set.client
	l.mu.Lock()
	if err != nil && l.holdLocked(e, f, replica, err) {
		l.mu.Unlock()
		return
	}
	before, now := l.durable, c.uptime()
	f.count(e.location, replica, now)
	e.stamps[replica], f.diskTime = stamp, max(f.diskTime, diskTime)
	switch {
	case err != nil:
		l.failLocked(e, replica, err)
	case e.retired || l.closed:
	case f.answers == stream.Replicas-1 && !f.round.timed.Swap(true):
		c.appendTime.note(now - f.sentAt)
		c.diskTime.note(f.diskTime)
	case f.complete():
		l.leaveWindowLocked(f)
		l.diskTime.Store(int64(f.diskTime))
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

// DiskTime is how long the slowest replica's disk took over the batch that last became durable.
func (l *Log) DiskTime() time.Duration { return time.Duration(l.diskTime.Load()) }

// advanceLocked makes durable the oldest batches, as far as all three replicas of e have them.
func (l *Log) advanceLocked(e *logExtent) {
	for len(e.flights) > 0 && e.flights[0].complete() {
		e.acknowledged, l.durable = e.flights[0].end, max(l.durable, e.flights[0].last)
		e.batchEnds = append(e.batchEnds, batchEnd{e.flights[0].first, e.flights[0].last, e.acknowledged})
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
