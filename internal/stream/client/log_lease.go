package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// The writer counts a lease from before it asked and for less than it was
	// granted, which covers any plausible difference in clock rates.
	usableLease = stream.LeaseDuration * 9 / 10
	renewWithin = usableLease / 2

	confirmTimeout = 300 * time.Millisecond
	// maxConfirmWait bounds how long a reader waits while nobody can be reached.
	maxConfirmWait = 2 * time.Second
)

// lease proves that no later owner has been able to write.
//
// A takeover must fence at least one replica of every open extent, and waits out any lease that
// this replica granted. The owner cannot know which replica that will be, so it holds a lease from
// all three. It renews on demand, and not by a timer.
type lease struct {
	expiry   atomic.Int64 // As Client.uptime.
	renewing atomic.Bool

	// Guarded by Log.mu.
	waiters   []func(error)
	announced int64 // The acknowledged length that the replicas last heard.
}

// Leased reports whether this process is certainly still the owner. A reader
// asks after it has read, and falls back on WhenConfirmed.
func (l *Log) Leased() bool {
	left := time.Duration(l.lease.expiry.Load()) - l.set.client.uptime()
	if left > 0 && left < renewWithin {
		l.startRenewing()
	}
	return left > 0
}

// WhenConfirmed calls done, with nil if this process was still the owner at some
// instant after the call. Done must not block.
func (l *Log) WhenConfirmed(done func(error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lease.waiters = append(l.lease.waiters, done)
	l.startRenewing()
}

// Reachable reports whether three replicas answer for the log now. If not, the
// log looks for others, as it would after a failed append.
func (l *Log) Reachable() bool { return l.askReplicas() }

// announceIdleLocked tells the replicas that they hold nothing unacknowledged, so that
// a next owner can serve what it replays without first copying it.
func (l *Log) announceIdleLocked() {
	if l.lease.announced != l.tail.acknowledged {
		l.startRenewing()
	}
}

func (l *Log) startRenewing() {
	if l.lease.renewing.CompareAndSwap(false, true) {
		go l.renew()
	}
}

// renew answers those who were waiting before each of its checks began.
func (l *Log) renew() {
	for first := true; ; first = false {
		l.mu.Lock()
		waiters := l.lease.waiters
		l.lease.waiters = nil
		if len(waiters) == 0 && !first {
			l.lease.renewing.Store(false)
			l.mu.Unlock()
			return
		}
		l.mu.Unlock()

		var err error
		switch {
		case len(waiters) == 0: // A renewal ahead of need, which may as well fail.
			l.askReplicas()
		case first || !l.Leased():
			err = l.confirm()
		}
		for _, done := range waiters {
			done(err)
		}
	}
}

// confirm asks the replicas, or the manager while no three replicas will do.
func (l *Log) confirm() error {
	for deadline := time.Now().Add(maxConfirmWait); time.Now().Before(deadline); {
		before, closed := l.currentTail()
		if closed || l.set.ctx.Err() != nil {
			break
		}
		if l.askReplicas() {
			return nil
		}
		if after, _ := l.currentTail(); after != before {
			continue // The new tail's replicas may answer.
		}
		if l.askManager() {
			return nil
		}
	}
	return rpc.Errorf(rpc.NotOwner, "cannot confirm that epoch %d still owns set %d", l.set.owner.Epoch, l.set.owner.Set)
}

func (l *Log) currentTail() (t *tail, closed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tail, l.closed
}

// askManager reports whether the manager confirmed the epoch, which grants no
// lease. A failure takes all of confirmTimeout, and so paces the retries.
func (l *Log) askManager() bool {
	ctx, cancel := context.WithTimeout(l.set.ctx, confirmTimeout)
	defer cancel()
	_, err := stream.Confirm.Call(ctx, l.set.client.config.Leader, l.set.owner)
	if err != nil {
		l.set.endIfFenced(err)
		<-ctx.Done()
	}
	return err == nil
}

// askReplicas reports whether all three replicas of the tail vouched for it.
func (l *Log) askReplicas() bool {
	l.mu.Lock()
	t := l.tail
	if l.closed || t == nil || t.unwanted {
		l.mu.Unlock()
		return false
	}
	request := stream.VouchRequest{Extent: t.id(), Acknowledged: t.acknowledged}
	l.lease.announced = t.acknowledged
	l.mu.Unlock()

	askedAt := l.set.client.uptime()
	vouched, refuser, err := l.collectVouches(t, request)

	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.closed || l.tail != t:
	case err != nil:
		l.failLocked(t, refuser, err)
	case slices.Contains(vouched[:], false):
		l.leaveSilentLocked(t, vouched)
	default:
		l.lease.expiry.Store(int64(askedAt + usableLease))
		return true
	}
	return false
}

// collectVouches stops at the first refusal, or when the rest are overdue.
func (l *Log) collectVouches(t *tail, request stream.VouchRequest) (vouched [stream.Replicas]bool, refuser int, err error) {
	type answer struct {
		replica int
		err     error
	}
	answers := make(chan answer, stream.Replicas)
	for i, replica := range t.replicas {
		stream.Vouch.Send(replica.peer, request, func(err error) { answers <- answer{i, err} })
	}
	for awaited := stream.Replicas; awaited > 0; awaited-- {
		patience := stalledAfter
		if awaited == 1 {
			patience = l.set.client.lastReplicaPatience(t.firstWithout(vouched))
		}
		a, ok := wait.Within(l.set.ctx, answers, patience)
		if !ok || a.err != nil {
			return vouched, a.replica, a.err
		}
		vouched[a.replica] = true
	}
	return vouched, 0, nil
}
