package router

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// starved is a process with one slow processor, behind a door.
type starved struct {
	door
	clients sync.WaitGroup

	mu        sync.Mutex
	busyUntil time.Time
}

const requestCost = time.Millisecond

func newStarved() *starved {
	p := new(starved)
	p.init(p.backlog)
	return p
}

// backlog is how long a heartbeat would now wait for the processor.
func (p *starved) backlog() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(0, time.Until(p.busyUntil))
}

func (p *starved) work() {
	p.mu.Lock()
	wait := max(0, time.Until(p.busyUntil)) + requestCost
	p.busyUntil = time.Now().Add(wait)
	p.mu.Unlock()
	time.Sleep(wait)
}

// press has n clients make requests until ctx ends, and counts those that are let in.
func (p *starved) press(ctx context.Context, n int, key string, request func()) *atomic.Int64 {
	served := new(atomic.Int64)
	for range n {
		p.clients.Go(func() {
			for ctx.Err() == nil {
				if p.enter(ctx, nil, []byte(key)) == nil {
					request()
					p.leave()
					served.Add(1)
				}
			}
		})
	}
	return served
}

// finish checks that the door is left as it was found.
func (p *starved) finish(t *testing.T, stop context.CancelFunc) {
	stop()
	p.clients.Wait()
	time.Sleep(time.Minute)
	if p.inside.Load() != 0 || p.outside.Load() != 0 || p.limit.Load() != unlimited || p.watching.Load() {
		t.Errorf("afterwards %d are inside and %d outside, with a limit of %d", p.inside.Load(), p.outside.Load(), p.limit.Load())
	}
}

func TestOverloadWaitsOutsideAndCostsNoThroughput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		p := newStarved()
		defer p.finish(t, stop)
		heavy, light := p.press(ctx, 3000, "heavy/key", p.work), p.press(ctx, 1, "light/key", p.work)
		time.Sleep(5 * time.Second)
		heavy.Store(0)
		light.Store(0)

		const lasting = 5 * time.Second
		for range lasting / reviewInterval {
			time.Sleep(reviewInterval)
			if backlog := p.backlog(); backlog > 2*congestedDelay {
				t.Fatalf("a heartbeat would wait for %v", backlog)
			}
		}
		if served, best := heavy.Load()+light.Load(), int64(lasting/requestCost); served < best*95/100 {
			t.Errorf("%d requests were served, of a possible %d", served, best)
		}
		if each := lasting / time.Duration(light.Load()+1); each > 3*congestedDelay {
			t.Errorf("another tenant's requests took %v each", each)
		}
	})
}

func TestSlowAnswersAloneKeepNobodyOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		p := newStarved()
		defer p.finish(t, stop)
		p.press(ctx, 3000, "a/stalled", func() { time.Sleep(3 * time.Second) })
		for range 100 {
			if time.Sleep(reviewInterval); p.outside.Load() > 0 {
				t.Fatalf("%d requests are kept out", p.outside.Load())
			}
		}
	})
}

func TestAStalledRangeCannotBlockACongestedDoor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		p := new(starved)
		p.init(func() time.Duration { return 2 * congestedDelay }) // Another program has the processors.
		defer p.finish(t, stop)
		p.press(ctx, 2*minAdmitted, "a/stalled", func() { <-ctx.Done() })
		time.Sleep(time.Second)
		served := p.press(ctx, 1, "a/sound", p.work)
		if time.Sleep(time.Second); served.Load() == 0 {
			t.Error("no other request got in")
		}
	})
}
