package client

import (
	"context"
	"encoding/binary"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/wait"
)

const (
	// maxRoundWait is how long a round may hold up the next. Beyond it rounds
	// overlap, so neither a long round trip nor one slow replica sets the pace.
	maxRoundWait = 2 * time.Millisecond
	// A round with this much gains too little from more to be worth holding up. One with
	// fewer logs has load that cannot be spread, whose server needs its groups deep.
	ampleRecords, ampleLogs = 20, 3
)

// rounds is the group commit of all a client's logs together. While one round
// is being synced the next gathers, and it then leaves in a single burst, which
// the transport turns into one write to each of the nodes that the logs share.
type rounds struct {
	wake, ample wait.Signal
	records     atomic.Int32         // Appended since the last round.
	packed      [maxPackedBytes]byte // Room in which to pack a batch.

	mu          sync.Mutex
	waiting     []*Log
	parked      []*Log // They wait for room in the shared window.
	windowBytes int64
}

// round is one burst of appends.
type round struct {
	outstanding atomic.Int32 // Flights that lack an answer, plus one while it is being sent.
	finished    chan struct{}
	scratch     [2 * binary.MaxVarintLen64]byte // Room for a stream.AppendHeader.
}

func (r *round) finishOne() {
	if r.outstanding.Add(-1) == 0 {
		close(r.finished)
	}
}

// count notes a record that waits for the next round.
func (rs *rounds) count() {
	if rs.records.Add(1) != ampleRecords {
		return
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if len(rs.waiting) >= ampleLogs {
		rs.ample.Notify()
	}
}

// enter adds a log to the next round.
func (rs *rounds) enter(l *Log) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.waiting = append(rs.waiting, l)
	if len(rs.waiting) == 1 {
		rs.wake.Notify()
	}
}

func (c *Client) runRounds(ctx context.Context) {
	rs := &c.rounds
	patience := time.NewTimer(maxRoundWait)
	defer patience.Stop()
	var logs []*Log
	for {
		select {
		case <-rs.wake:
		case <-ctx.Done():
			return
		}
		runtime.Gosched() // Commands that are ready to run may yet join this round.
		rs.ample.Clear()
		rs.records.Store(0)
		rs.mu.Lock()
		logs, rs.waiting = rs.waiting, logs[:0]
		rs.mu.Unlock()

		r := &round{finished: make(chan struct{})}
		r.outstanding.Store(1)
		for _, l := range logs {
			l.send(r)
		}
		clear(logs)
		r.finishOne()

		patience.Reset(maxRoundWait)
		select {
		case <-r.finished:
			patience.Stop()
		case <-rs.ample:
			patience.Stop()
		case <-patience.C:
		}
	}
}
