package client

import (
	"time"

	"strake/internal/buffer"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// maxUnacknowledgedBytes is how far a log sends ahead of its replicas' answers. More would only
// queue, until a replica refused it or seemed to have stalled. Either would make the log send it
// all again to another extent, where the same would happen.
const maxUnacknowledgedBytes = 4 << 20

// flight is one batch on its way to one extent.
type flight struct {
	end         int64 // The extent's length with it.
	sentAt      time.Time
	round       *round
	answered    [stream.Replicas]bool
	answers     int
	secondAt    time.Time // When the second answer came.
	windowBytes int64     // What it takes of the shared window.
	watched     int       // How often watch has found it the oldest.
}

// outgoing is a flight that has been given its offset in the extent, and is yet to be sent.
type outgoing struct {
	flight *flight
	offset int64
	blocks []byte
}

// send sends the tail as many more batches as it has room for. Only the goroutine
// that runs rounds calls it, which keeps appends in order.
func (l *Log) send(r *round) {
	l.cut(l.set.client.rounds.packed[:])
	var few [4]outgoing // Nearly always enough, and on the stack.
	t, reserved := l.reserve(r, few[:0])
	for _, out := range reserved {
		l.set.client.counters.logAppends.Add(1)
		f := out.flight
		head := stream.AppendHeader{Extent: t.id(), Offset: out.offset}.AppendTo(r.scratch[:0])
		for i, replica := range t.replicas {
			replica.peer.Send(stream.Append, head, out.blocks, func(_ rpc.Reply, err error) { l.answered(t, f, i, err) })
		}
	}
}

// reserve gives waiting batches their offsets in the tail, and appends them to reserved. The caller
// sends them without the lock, since an answer may come at once.
func (l *Log) reserve(r *round, reserved []outgoing) (*tail, []outgoing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	t := l.tail
	if l.closed || t == nil || t.failed {
		return nil, nil
	}
	now := time.Now()
	for _, b := range l.batches[len(t.flights):] {
		if t.sentBytes-t.acknowledged >= maxUnacknowledgedBytes {
			break
		}
		f := &flight{end: t.sentBytes + int64(len(b.blocks)), sentAt: now, round: r}
		if !l.enterWindowLocked(f, int64(len(b.blocks))) {
			break
		}
		reserved = append(reserved, outgoing{f, t.sentBytes, b.moveTo(stream.Position{Extent: t.id(), Offset: t.sentBytes})})
		t.sentBytes = f.end
		b.flights++
		t.flights = append(t.flights, f)
		r.outstanding.Add(1)
	}
	l.startWatchingLocked()
	return t, reserved
}

// answered takes one replica's answer to one append.
func (l *Log) answered(t *tail, f *flight, replica int, err error) {
	l.mu.Lock()
	before := l.durable
	switch {
	case l.tail != t || l.closed: // The log has moved on, and no answer counts.
	case err != nil:
		l.failLocked(t, replica, err)
	default:
		l.acknowledgeLocked(t, f, replica)
	}
	durable := l.durable
	l.mu.Unlock()
	if durable > before {
		l.onDurable(durable)
	}
}

func (l *Log) acknowledgeLocked(t *tail, f *flight, replica int) {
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
	l.leaveWindowLocked(f)
	l.advanceLocked(t)
	l.judgeLagLocked(t, f, replica)
}

// advanceLocked makes durable the oldest batches, as far as all three replicas have them.
func (l *Log) advanceLocked(t *tail) {
	for len(t.flights) > 0 && t.flights[0].answers == stream.Replicas {
		t.acknowledged, l.durable = t.flights[0].end, l.batches[0].last
		l.stuckAt, l.failedExtents = time.Time{}, 0
		if b := l.batches[0]; b.flights == 1 { // An earlier flight may still be on its way out.
			buffer.Put(b.blocks)
		}
		t.flights[0], l.batches[0] = nil, nil
		t.flights, l.batches = t.flights[1:], l.batches[1:]
	}
	l.checkLocked()
	if len(l.batches) > len(t.flights) {
		l.scheduleLocked()
	}
}
