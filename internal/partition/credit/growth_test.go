package credit

import (
	"fmt"
	"testing"
	"time"
)

// joinLargeCluster gives the owner 200 routers, a fifth of which are slow, on a network whose round trips take 2 to 10 ms.
func (w *world) joinLargeCluster() {
	w.shape = shape{routers: 200, bytesPerSecond: between(w.random, 20e6, 200e6), roundTrip: time.Duration(between(w.random, 2e6, 10e6)), sync: 10 * time.Millisecond}
	w.detour = func(router int) time.Duration {
		if router%5 == 0 {
			return time.Duration(between(w.random, 1e6, 30e6))
		}
		return time.Duration(w.random.ExpFloat64() * 2e6)
	}
}

// The backlog has waited for a split, and the part's owner has had little to do.
func TestAFreshOwnerSoonDrainsABacklog(t *testing.T) {
	forEachWorld(t, func(w *world, _ *load) string {
		const backlog, perSecond = 1500, 1000
		w.joinLargeCluster()
		w.offer(&load{to: w.newRange(), keys: 1000, bytes: 800}, between(w.random, 1, 1000))
		w.run(3 * time.Second)
		part := w.newRange()
		reads, writes := &load{to: part, keys: 1000, bytes: 800}, &load{to: part, keys: 1000, bytes: 800, writes: true}
		for _, l := range []*load{reads, writes} {
			for range backlog {
				w.begin(l)
			}
			w.offer(l, perSecond)
		}
		w.run(2 * time.Second)
		least := time.Duration(backlog * (1/w.capacity(reads) + 1/w.capacity(writes)) * 1e9)
		if took := max(reads.longestWait(), writes.longestWait()); took > least*3/2+200*time.Millisecond {
			return fmt.Sprintf("it took %v, where the link needs %v", took, least)
		}
		return ""
	})
}

func TestSyncsThatBecomeSlowDoNotShrinkARangesRate(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		const span = 5 * time.Second
		l.writes, l.bytes, w.bytesPerSecond = true, min(l.bytes, 16<<10), 10*w.bytesPerSecond
		perSecond := min(2000, w.capacity(l)/10)
		w.offer(l, perSecond)
		w.settle(2*time.Second, l)
		w.sync, w.groupCommit = time.Duration(between(w.random, 60e6, 200e6)), true
		w.run(span)
		if served := float64(len(l.waits)) / span.Seconds() / perSecond; served < 0.8 {
			return fmt.Sprintf("%.2f of the load was served, and one waited for %v", served, l.longestWait())
		}
		return ""
	})
}
