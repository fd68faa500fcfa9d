package client

import (
	"context"
	"slices"
	"strake/internal/lab"
	"sync/atomic"
	"time"

	"strake/internal/loop"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// maxRoundWait is how long a round may hold up the next. Beyond it rounds
	// overlap, so neither a long round trip nor one slow replica sets the pace.
	// It is less than a sync, since a replica's journal gathers what arrives during one in any case.
	maxRoundWait = 300 * time.Microsecond
	// A round with this much gains too little from more to be worth holding up. One with
	// fewer logs has load that cannot be spread, whose server needs its groups deep.
	ampleRecords, ampleLogs = 20, 3

	// While appends wait slowDisks or more for their disks, a round holds up the next for 1/slowWaitDivisor of that time, however ample it is, up to maxSlowWait.
	// The journals would gather those appends anyway, and longer batches pack into fewer bytes. See journal/swamped-disks.md.
	slowDisks, slowWaitDivisor, maxSlowWait = 4 * time.Millisecond, 4, 5 * time.Millisecond
)

// rounds is the group commit of all a client's logs together. While one round
// is being synced the next gathers. It then leaves at the end of a pass, in
// one write to each of the nodes that the logs share.
type rounds struct {
	task       loop.Task
	unfinished atomic.Int32
	running    atomic.Bool
	records    atomic.Int32             // Appended since the last round.
	compressed [maxCompressedBytes]byte // Room in which to pack a batch.

	mu          wait.SpinMutex
	waiting     []*Log
	parked      []*Log       // They wait for room in the shared window.
	windowBytes atomic.Int64 // Changed under mu.

	// Only the task touches these.
	latest   *round
	sentAt   time.Time // Of latest.
	spare    []*Log    // Memory for waiting.
	watched  []*Log    // They may have appends in flight.
	lookedAt time.Duration
}

// round is one burst of appends.
type round struct {
	outstanding atomic.Int32 // Flights that lack an answer, plus one while it is being sent.
	task        *loop.Task   // It is woken when the round has finished.
	u           *atomic.Int32
	timed       atomic.Bool // Its flights travel together, so only one is a sample of their time.
	scratch     [stream.MaxAppendHeaderBytes]byte
}

func (r *round) finishOne() {
	if r.outstanding.Add(-1) == 0 {
		if r.u != nil {
			r.u.Add(-1)
		}
		r.task.Wake()
	}
}

// count notes a record that waits for the next round.
func (rs *rounds) count() {
	if rs.records.Add(1) == ampleRecords {
		rs.task.Wake()
	}
}

// enter adds a log to the next round.
func (rs *rounds) enter(l *Log) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.waiting = append(rs.waiting, l)
	if len(rs.waiting) == 1 || len(rs.waiting) == ampleLogs {
		rs.task.Wake()
	}
}

// runUntil lets rounds leave until ctx ends.
func (rs *rounds) runUntil(ctx context.Context) {
	rs.running.Store(true)
	rs.task.Wake()
	<-ctx.Done()
	rs.running.Store(false)
}

// advanceRounds sends a round if one is due, and looks for appends that are late. An idle client is not woken for that.
func (c *Client) advanceRounds(now time.Time) {
	rs := &c.rounds
	if !rs.running.Load() {
		return
	}
	if loop.Alarms.On() {
		c.advanceLazily(now)
		return
	}
	if logs := rs.takeIfDue(now, time.Duration(c.diskTime.usual.Load())); len(logs) > 0 {
		rs.latest, rs.sentAt = c.sendRound(logs, nil), now
		clear(logs)
		rs.spare = logs[:0]
	}
	if len(rs.watched) > 0 {
		c.watchLogs(now)
	}
}

// takeIfDue returns the logs that wait for a round, unless the latest round is to hold them up.
func (rs *rounds) takeIfDue(now time.Time, diskTime time.Duration) (logs []*Log) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if len(rs.waiting) == 0 {
		return nil
	}
	longest, ample := maxRoundWait, rs.records.Load() >= ampleRecords && len(rs.waiting) >= ampleLogs
	if diskTime >= slowDisks {
		longest, ample = min(diskTime/slowWaitDivisor, maxSlowWait), false
	}
	if due := rs.sentAt.Add(longest); now.Before(due) && rs.latest.outstanding.Load() > 0 && !ample {
		rs.task.WakeBy(due)
		return nil
	}
	rs.records.Store(0)
	logs, rs.waiting, rs.spare = rs.waiting, rs.spare, nil
	return logs
}

func (c *Client) sendRound(logs []*Log, u *atomic.Int32) *round {
	lab.Count(6)
	r := &round{task: &c.rounds.task, u: u}
	r.outstanding.Store(1)
	for _, l := range logs {
		l.send(r)
		if !l.watched {
			l.watched, c.rounds.watched = true, append(c.rounds.watched, l)
		}
	}
	r.finishOne()
	return r
}

// watchLogs has the logs look for late appends, if it is time, and forgets those that have none in flight.
func (c *Client) watchLogs(now time.Time) {
	rs, delay, uptime := &c.rounds, c.appendTime.hedgeDelay(), c.uptime()
	if uptime-rs.lookedAt >= delay/looksPerDelay {
		rs.lookedAt = uptime
		rs.watched = slices.DeleteFunc(rs.watched, func(l *Log) bool {
			l.watched = l.watch(delay, uptime)
			return !l.watched
		})
	}
	if len(rs.watched) > 0 {
		rs.task.WakeBy(now.Add(rs.lookedAt + delay/looksPerDelay - uptime))
	}
}

func (c *Client) advanceLazily(now time.Time) {
	rs := &c.rounds
	rs.task.StopTimer()
	if logs := rs.takeIfDue(now, time.Duration(c.diskTime.usual.Load())); len(logs) > 0 {
		if rs.unfinished.Add(1) == 1 {
			rs.lookedAt = c.uptime() + c.appendTime.hedgeDelay()*(looksPerDelay-1)/looksPerDelay
		}
		rs.latest, rs.sentAt = c.sendRound(logs, &rs.unfinished), now
		clear(logs)
		rs.spare = logs[:0]
	}
	if len(rs.watched) > 0 && rs.unfinished.Load() > 0 {
		c.watchLogs(now)
	}
}
