package client

import (
	"slices"
	"sync/atomic"
	"time"

	"strake/internal/experiment"
	"strake/internal/loop"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/stamps"
	"strake/internal/wait"
)

// With any of these, a round carries the calls for clocks too, and holds up the next until it has been answered.
// With the last two it also confirms reads, so that routers ask for no stamps. The number is the longest hold, in milliseconds.
var exchangeWrites, exchangeAll, exchangeShort = experiment.New("exchange-writes-4"), experiment.New("exchange-all-4"), experiment.New("exchange-all-1")

func longestHold() time.Duration {
	switch {
	case experiment.Built && exchangeWrites.On(), experiment.Built && exchangeAll.On():
		return 4 * time.Millisecond
	case experiment.Built && exchangeShort.On():
		return time.Millisecond
	}
	return maxRoundWait
}

// ConfirmsInRounds reports whether a confirmation is so cheap that routers should ask for no stamps.
func (l *Log) ConfirmsInRounds() bool {
	return experiment.Built && exchangeAll.On() || experiment.Built && exchangeShort.On()
}

// rider is a call to a log's replicas that leaves with a round.
type rider interface{ leave(r *round, now time.Time) }

func (rs *rounds) board(r rider) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.riders = append(rs.riders, r)
	if len(rs.riders) == 1 {
		rs.task.Wake()
	}
}

// gatheringCheck holds the check that has yet to leave.
type gatheringCheck struct {
	mu    wait.SpinMutex
	check *stampCheck
}

func (l *Log) checkStamps(done func(bool, error)) {
	g := &l.stampChecks
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.check == nil {
		g.check = &stampCheck{log: l}
		g.check.task.Init(l.set.client.config.Endpoint.Loops(), loop.Receive, g.check)
		l.set.client.rounds.board(g.check)
	}
	g.check.waiters = append(g.check.waiters, done)
}

// stampCheck confirms the reads of one round as a router would, by the stamps of the tail's replicas.
// If one differs or is late, it leaves them to the confirmer.
type stampCheck struct {
	log     *Log
	task    loop.Task
	waiters []func(heardReplicas bool, err error)

	extent  *logExtent
	heard   [stream.Replicas]stamps.Stamp
	missing atomic.Int32
}

func (s *stampCheck) leave(r *round, now time.Time) {
	l := s.log
	l.stampChecks.mu.Lock()
	l.stampChecks.check = nil
	l.stampChecks.mu.Unlock()
	l.mu.Lock()
	s.extent = l.tail
	l.mu.Unlock()
	s.missing.Store(stream.Replicas)
	if s.extent == nil {
		s.task.Wake()
		return
	}
	s.task.WakeBy(now.Add(l.set.client.appendTime.hedgeDelay()))
	r.outstanding.Add(stream.Replicas)
	for i, replica := range s.extent.replicas {
		replica.peer.SendShared(stream.ReadStamp, func(reply rpc.Reply, _ error) {
			s.heard[i] = stamps.Parse(reply.Body)
			if s.missing.Add(-1) == 0 {
				s.task.Wake()
			}
			r.finishOne()
		})
	}
}

// Run implements loop.Runner.
func (s *stampCheck) Run(time.Time) {
	s.task.StopTimer()
	l, confirmed := s.log, s.missing.Load() == 0
	if confirmed {
		l.mu.Lock()
		confirmed = !s.extent.retired && !l.closed && s.heard == s.extent.stamps && !slices.Contains(s.heard[:], 0)
		l.mu.Unlock()
	}
	for _, done := range s.waiters {
		if confirmed {
			done(true, nil)
		} else {
			l.confirmer.await(l, done)
		}
	}
	s.waiters = nil
}
