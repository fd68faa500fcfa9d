package credit

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// uploaders are clients that each put one blob after another, and repeat a put until it is served.
type uploaders struct {
	*load
	began []time.Duration // By client, when it first tried its present blob.
	took  []time.Duration // With the retries.
}

func (w *world) startUploaders(l *load, clients int) *uploaders {
	l.writes, l.bytes = true, 1<<20
	u := &uploaders{load: l, began: make([]time.Duration, clients)}
	for client := range clients {
		u.began[client] = w.now
		w.upload(u, client, w.random.Uint64())
	}
	return u
}

func (w *world) upload(u *uploaders, client int, key uint64) {
	w.after(time.Duration(between(w.random, 10e6, 200e6)), func() {
		r := w.newRequest(u.load)
		r.atRouter.Key = key
		r.ended = func(served bool) {
			if served {
				u.took = append(u.took, w.now-u.began[client])
				u.began[client], key = w.now, w.random.Uint64()
			}
			w.upload(u, client, key)
		}
		w.enter(r)
	})
}

func (u *uploaders) longest(now time.Duration) time.Duration {
	return max(slices.Max(u.took), now-slices.Min(u.began))
}

// joinBusyCluster gives the owner a wide link and many routers. An upload spends 0.2 s on average at other machines.
func (w *world) joinBusyCluster(l *load) {
	w.routers, w.bytesPerSecond = 100, 200e6
	w.elsewhere = func() time.Duration { return time.Duration(between(w.random, 10e6, 400e6)) }
	w.jitter()
	l.to = w.newRange()
}

func TestACrowdOfUploadsIsServedInTimeIfTheOwnersLinkHasRoom(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		w.joinBusyCluster(l)
		if w.random.IntN(2) == 0 {
			w.offer(&load{to: w.newRange(), keys: 1000, bytes: 500}, 300)
		}
		u := w.startUploaders(l, 128)
		w.settle(2*timeout, l)
		w.run(time.Minute)
		if l.refused+l.expired > len(l.waits)/100 || u.longest(w.now) > 2*timeout {
			return fmt.Sprintf("%d were served and %d failed, and one took %v", len(l.waits), l.refused+l.expired, u.longest(w.now))
		}
		return ""
	})
}

func TestAnUploadThatIsRetriedKeepsItsPlace(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		const clients, span = 128, 5 * time.Minute
		w.routers = 100
		l.to = w.newRange()
		u := w.startUploaders(l, clients)
		w.run(span)
		inTurn, used := span*clients/time.Duration(len(u.took)), float64(len(u.took))/span.Seconds()/w.capacity(l)
		if u.longest(w.now) > inTurn*3/2+timeout || used < 0.8 {
			return fmt.Sprintf("one took %v, where a turn comes every %v, and %.2f of the link was used", u.longest(w.now), inTurn, used)
		}
		return ""
	})
}

func TestACrowdOfUploadsDoesNotQueueOnTheOwnersLink(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		w.startUploaders(l, 256)
		w.run(time.Minute)
		if queued := max(w.in.longest, w.out.longest).Seconds() * w.capacity(l); queued > 3 {
			return fmt.Sprintf("packets waited behind %.1f uploads", queued)
		}
		return ""
	})
}

func TestNoUploadWaitsMuchLongerThanItsTurnHoweverManyShareItsRouter(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		const span = 3 * time.Minute
		w.joinBusyCluster(l)
		w.routers = int(between(w.random, 1, 100))
		clients := int(between(w.random, 128, 2000))
		u := w.startUploaders(l, clients)
		w.run(span)
		inTurn, used := span*time.Duration(clients)/time.Duration(len(u.took)), float64(len(u.took))/span.Seconds()/w.capacity(l)
		if u.longest(w.now) > inTurn*3/2+timeout || used < 0.25 {
			return fmt.Sprintf("of %d clients one took %v, where a turn comes every %v, and %.2f of the link was used", clients, u.longest(w.now), inTurn, used)
		}
		return ""
	})
}

// An upload that waits holds memory at its front-end, which uploads to other ranges need.
func TestFewUploadsOfACrowdWaitInVain(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		w.routers = int(between(w.random, 1, 100))
		l.to, l.writes, l.bytes, l.keys = w.newRange(), true, 128<<10, []int{1, 1 << 30}[w.random.IntN(2)]
		w.offer(l, 5*w.capacity(l))
		w.settle(2*timeout, l)
		w.run(2 * timeout)
		if l.expired > l.refused/10 || len(l.waits) < l.refused/10 {
			return fmt.Sprintf("on %d keys %d were served, %d were refused at once, and %d waited in vain", l.keys, len(l.waits), l.refused, l.expired)
		}
		return ""
	})
}

func TestAnUploadThatIsPartlyStoredPassesACrowd(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		w.startUploaders(l, 256)
		w.run(3 * timeout)
		finishing := *l
		finishing.waits, finishing.refused, finishing.expired = nil, 0, 0
		r := w.newRequest(&finishing)
		r.atRouter.Finishing = true
		w.enter(r)
		w.run(timeout)
		if len(finishing.waits) == 0 || finishing.longestWait().Seconds()*w.capacity(l) > 8 {
			return fmt.Sprintf("it waited for %v, where %.1f are served in a second", finishing.waits, w.capacity(l))
		}
		return ""
	})
}

func TestFewUploadsAskAnOwnerThatHasFailed(t *testing.T) {
	w, admitted := NewWindow(Uploads), 0
	w.Hear(NewGrant(0, true), true, time.Minute)
	w.Shut(time.Minute)
	for key := range uint64(100) {
		if w.TryEnter(&Claim{Key: key, Size: 1 << 20}, time.Minute) {
			admitted++
		}
	}
	if admitted != minClaims {
		t.Errorf("%d were admitted", admitted)
	}
}
