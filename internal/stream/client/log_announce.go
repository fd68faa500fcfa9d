package client

import (
	"time"

	"strake/internal/stream"
	"strake/internal/wait"
)

// announceAfter is how soon after its last append a log tells the replicas that it was acknowledged.
const announceAfter = 50 * time.Millisecond

// With racks to spare the next owner can write, so the replicas can wait. At a few
// writes a second, announcing each of them would double a log's calls.
const lazyAnnounceInterval = time.Second

// announceSoonLocked puts off any announcement that is pending, since the append that has just ended has made it.
func (l *Log) announceSoonLocked() {
	after := announceAfter
	if l.set.client.racksToSpare.Load() {
		after = lazyAnnounceInterval + wait.UntilTick(lazyAnnounceInterval)
	}
	l.announcer.StopTimer()
	l.announcer.WakeBy(time.Now().Add(after))
}

// announceIfIdle tells the replicas that they hold nothing unacknowledged, so that a next owner can
// serve what it replays even if it cannot write.
func (l *Log) announceIfIdle(time.Time) {
	l.mu.Lock()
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
// at a takeover, and so would all the records after them, which a standby could then not replay ahead of time.
func (l *Log) announceLeftLocked(e *logExtent) {
	if e.announced < e.acknowledged && !l.closed {
		e.announced = e.acknowledged
		go l.announce(e)
	}
}

// announce tells an extent's replicas how much is acknowledged, and gives it up if one refuses.
func (l *Log) announce(e *logExtent) {
	l.mu.Lock()
	request := stream.ConfirmOwnerRequest{Extent: e.id(), Acknowledged: e.acknowledged}
	e.announced = e.acknowledged
	l.mu.Unlock()
	for i, replica := range e.replicas {
		stream.ConfirmOwner.Send(replica.peer, request, func(err error) {
			l.mu.Lock()
			defer l.mu.Unlock()
			if err != nil && !e.retired { // A retired one may have been sealed by now.
				l.failLocked(e, i, err)
			}
		})
	}
}
