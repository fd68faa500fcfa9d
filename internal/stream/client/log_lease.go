package client

import (
	"sync/atomic"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
)

const (
	// minLease is about the longest that a takeover waits for an owner that has just died.
	minLease = 100 * time.Millisecond

	// maxConfirmWait bounds how long a reader waits while nobody can be reached.
	maxConfirmWait = 2 * time.Second

	// announceAfter is how soon after its last append a log tells the replicas that it was acknowledged.
	announceAfter = 50 * time.Millisecond
)

// leaseFor is the lease to ask for. It must outlast the call that brings it, and the next. It
// grows only for slowness that has lasted, or an owner that has begun to limp would delay its own takeover.
func leaseFor(calls *responseTime) time.Duration {
	return min(minLease+2*time.Duration(calls.lasting.Load()), stream.MaxLease)
}

// lease proves that no later owner has been able to write.
//
// A takeover must fence at least one replica of every open extent, and waits out any lease that
// this replica granted. The owner cannot know which replica that will be, so it needs a lease from
// all three, but those of any one open extent will do. Every append renews it. A log that takes
// none renews it on demand, and not by a timer.
//
// The monotonic clock stands still while a machine is suspended, so a lease also ends when the wall clock
// says so. A wall clock that is wrong can then only cost a renewal. Both stand still in a virtual
// machine that is paused, so each read is also timed by a clock in another rack (witness.go).
type lease struct {
	renewAt, expiry, wallExpiry atomic.Int64 // Of the latest grant.
	renewing                    atomic.Bool

	// Guarded by Log.mu.
	waiters    []func(error)
	confirming bool // A goroutine runs confirm.
	announcing bool // A call to announceIfIdle is due.
}

// grant is the lease that the three replicas of one extent have given. Times are as Client.uptime.
type grant struct {
	askedAt, renewAt, expiry time.Duration
	wallExpiry               int64 // In Unix nanoseconds.
	before                   readings
}

// grantLocked notes a lease. The writer counts it from before it asked, and for less than it was
// granted, which covers any plausible difference in clock rates.
func (l *Log) grantLocked(e *logExtent, asked *tally, granted time.Duration) {
	if usable := granted * 9 / 10; asked.sentAt+usable > e.lease.expiry {
		e.lease = grant{asked.sentAt, asked.sentAt + usable/2, asked.sentAt + usable, asked.sentByWall + int64(usable), asked.before}
		l.reviseLeaseLocked()
	}
}

// reviseLeaseLocked publishes the latest grant of the extents that are still open.
func (l *Log) reviseLeaseLocked() {
	latest, _ := l.latestGrantLocked()
	l.lease.renewAt.Store(int64(latest.renewAt))
	l.lease.expiry.Store(int64(latest.expiry))
	l.lease.wallExpiry.Store(latest.wallExpiry)
}

func (l *Log) latestGrantLocked() (latest grant, from *logExtent) {
	for _, e := range l.open {
		if e.lease.expiry > latest.expiry && !l.closed {
			latest, from = e.lease, e
		}
	}
	return latest, from
}

// Leased reports whether the lease runs by this machine's own clocks. They may have stood still, so a
// reader must use WhenConfirmed.
func (l *Log) Leased() bool {
	now := int64(l.set.client.uptime())
	leased := now < l.lease.expiry.Load() && time.Now().UnixNano() < l.lease.wallExpiry.Load()
	if leased && now > l.lease.renewAt.Load() && l.lease.renewing.CompareAndSwap(false, true) {
		go l.renew()
	}
	return leased
}

// renew comes ahead of need, and so may as well fail.
func (l *Log) renew() {
	defer l.lease.renewing.Store(false)
	l.seekVouch(time.Duration(l.lease.expiry.Load())-l.set.client.uptime(), false)
}

// WhenConfirmed calls done, with nil if this process was still the owner at some
// instant after the call. A reader calls it after it has read. Done must not block.
func (l *Log) WhenConfirmed(done func(error)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lease.waiters = append(l.lease.waiters, done)
	if !l.lease.confirming {
		l.lease.confirming = true
		go l.confirm()
	}
}

// confirm answers those who were waiting before each of its checks began.
func (l *Log) confirm() {
	for {
		l.mu.Lock()
		waiters := l.lease.waiters
		l.lease.waiters, l.lease.confirming = nil, len(waiters) > 0
		l.mu.Unlock()
		if len(waiters) == 0 {
			return
		}
		var err error
		if !l.witnessed() && !l.seekVouch(maxConfirmWait, true) {
			err = rpc.Errorf(rpc.NotOwner, "cannot confirm that epoch %d still owns set %d", l.set.owner.Epoch, l.set.owner.Set)
		}
		for _, done := range waiters {
			done(err)
		}
	}
}

func (l *Log) announceSoonLocked() {
	if !l.lease.announcing {
		l.lease.announcing = true
		time.AfterFunc(announceAfter, l.announceIfIdle)
	}
}

// announceIfIdle tells the replicas that they hold nothing unacknowledged, so that a next owner can
// serve what it replays even if it cannot write.
func (l *Log) announceIfIdle() {
	l.mu.Lock()
	l.lease.announcing = false
	var behind []*logExtent
	for _, e := range l.open {
		if !l.closed && l.durable == l.last && e.announced < e.acknowledged {
			behind = append(behind, e)
		}
	}
	l.mu.Unlock()
	for _, e := range behind {
		l.announce(e)
	}
}

// announceLeftLocked is for an extent that appends no longer go to. Its last ones would otherwise be in doubt
// at a takeover, and so would all the records after them, which could then not be replayed while the lease runs out.
func (l *Log) announceLeftLocked(e *logExtent) {
	if e.announced < e.acknowledged && !l.closed {
		e.announced = e.acknowledged
		go l.announce(e)
	}
}

// announce tells an extent's replicas how much is acknowledged, and gives it up if one refuses.
func (l *Log) announce(e *logExtent) {
	l.mu.Lock()
	request := stream.VouchRequest{Extent: e.id(), Acknowledged: e.acknowledged}
	e.announced = e.acknowledged
	l.mu.Unlock()
	for i, replica := range e.replicas {
		stream.Vouch.Send(replica.peer, request, func(err error) {
			l.mu.Lock()
			defer l.mu.Unlock()
			if err != nil && !e.retired { // A retired one may have been sealed by now.
				l.failLocked(e, i, err)
			}
		})
	}
}
