package client

import "strake/internal/invariant"

// checkLocked follows each change to what is durable.
func (l *Log) checkLocked(e *logExtent) {
	if l.durable > l.last || e.sentThrough > l.last || e.acknowledged > e.sentBytes {
		invariant.Broken("the log of set %d has %d of %d records durable; extent %d was sent record %d, and has %d of %d bytes acknowledged",
			l.set.owner.Set, l.durable, l.last, e.id(), e.sentThrough, e.acknowledged, e.sentBytes)
	}
	if !invariant.Costly {
		return
	}
	previous := l.durable
	for _, b := range l.batches {
		if b.last <= previous || b.last > l.last {
			invariant.Broken("the log of set %d has a batch that ends at record %d after %d, of %d", l.set.owner.Set, b.last, previous, l.last)
		}
		previous = b.last
	}
}

// check follows the end of each append.
func (e *blobExtent) check() {
	if e.inFlight < 0 || e.acknowledged > e.sent {
		invariant.Broken("blob extent %d has %d appends in flight, and %d of %d bytes acknowledged", e.id(), e.inFlight, e.acknowledged, e.sent)
	}
}
