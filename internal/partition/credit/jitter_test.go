package credit

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"strake/test/known"
)

// jitter has others' traffic add 2 to 60 ms to each round trip, and change its mind several times a second.
func (w *world) jitter() {
	w.ambient = time.Duration(between(w.random, 1e6, 30e6))
	w.after(time.Duration(between(w.random, 20e6, 200e6)), w.jitter)
}

func offerAmidJitter(w *world, l *load) string {
	l.bytes = min(l.bytes, 16<<10)
	w.jitter()
	w.offer(l, 0.6*w.capacity(l))
	w.settle(6*time.Second, l)
	w.run(4 * time.Second)
	if l.refused+l.expired > 0 || l.longestWait() > time.Second {
		return fmt.Sprintf("%.2f of the link was used, and requests waited for %v", float64(len(l.waits))/4/w.capacity(l), l.longestWait())
	}
	return ""
}

func TestJitterThatAnOwnerDoesNotCauseDoesNotStarveIt(t *testing.T) { forEachWorld(t, offerAmidJitter) }

func TestJitterStarvesNoOwnerThatHasNeverFilledItsLink(t *testing.T) {
	w := newWorld(121)
	l := w.drawLoad(w.newRange())
	var symptom error
	if problem := offerAmidJitter(w, l); problem != "" {
		symptom = errors.New(problem)
	}
	known.Bug(t, "jitter-holds-requests", symptom)
	if l.refused+l.expired > 0 || l.longestWait() > 2*time.Second {
		t.Error(symptom)
	}
}

// steal stops the owner's machine for 2 to 60 ms at a time, and three tenths of the time in all.
func (w *world) steal() {
	pause := time.Duration(between(w.random, 2e6, 60e6))
	w.in.freeAt, w.out.freeAt = max(w.in.freeAt, w.now)+pause, max(w.out.freeAt, w.now)+pause
	w.after(pause+time.Duration(w.random.ExpFloat64()*40e6), w.steal)
}

func TestPausesDoNotMakeAnOwnerWithRoomHoldRequestsBack(t *testing.T) {
	forEachWorld(t, func(w *world, _ *load) string {
		w.shape = shape{routers: 200, bytesPerSecond: 40e6, roundTrip: 2 * time.Millisecond, sync: 20 * time.Millisecond}
		w.detour = func(router int) time.Duration {
			if router%5 == 0 {
				return time.Duration(between(w.random, 1e6, 100e6))
			}
			return time.Duration(w.random.ExpFloat64() * 2e6)
		}
		var loads []*load
		for range 4 {
			to := w.newRange()
			loads = append(loads, &load{to: to, keys: 1000, bytes: 800}, &load{to: to, keys: 1000, bytes: 800, writes: true})
		}
		for _, l := range loads {
			w.offer(l, 250)
		}
		w.settle(5*time.Second, loads...)
		w.steal()
		w.run(3 * time.Second)
		for _, l := range loads {
			if held := slices.Max(l.held); held > 100*time.Millisecond {
				return fmt.Sprintf("a request waited %v for credit", held)
			}
		}
		return ""
	})
}

func TestABacklogAtManyRoutersIsAQueueThoughNothingWaitsAtTheOwner(t *testing.T) {
	const routers = 40
	for withBacklog, want := range map[int]bool{2: false, 30: true} {
		b, now := NewBudget(32<<20), time.Minute
		accounts := b.NewAccounts()
		for i := range 10 * routers {
			now += 5 * time.Millisecond
			c, d := &Claim{Size: 50}, Demand{Router: uint32(1 + i%routers)}
			if i%routers < withBacklog {
				d.Backlog, d.Age = 100<<10, 3*time.Second
			}
			if b.Enter(c, &accounts[LongReads], d, now) != Admitted {
				t.Fatal("a request had to wait at the owner")
			}
			b.Leave(c, Served, 100, now)
		}
		if q, exists := b.Queue(accounts, now); exists != want || want && (q.Lasted < time.Second || q.Delay < time.Second) {
			t.Errorf("with a backlog at %d routers of %d, the owner reports %+v", withBacklog, routers, q)
		}
	}
}
