package admission

import (
	"math"
	"sync"
	"time"
)

const (
	// With n refusals waiting, about the square root of n are sent in each refusalInterval.
	refusalInterval = 25 * time.Millisecond

	// The first refusals of a crowd are held for no longer than firstHold.
	firstHold = 100 * time.Millisecond
)

// Refusals paces the answers to refused requests. Even a refusal costs two system calls, so a crowd that
// was refused at once and came straight back would leave no time to serve anyone. A lone refusal waits
// for one interval. With a hundred times the crowd, each waits ten times as long, and they cost ten times as much.
//
// Only time tells a crowd that keeps coming back from a burst that one retry will settle. So no refusal
// is held much longer than twice what the crowd had lasted when it came, nor than maxWait.
type Refusals struct {
	mu    sync.Mutex
	queue Queue[verdict]
	crowd episode // Of refusals that have to wait for longer than firstHold.
}

// Wait returns when it is the turn of one of tenant's refusals.
func (r *Refusals) Wait(tenant string) {
	turn := make(verdict, 1)
	r.mu.Lock()
	if r.queue.Next() == nil {
		time.AfterFunc(refusalInterval, r.release)
	}
	r.queue.Push(Work{Class: Request, Tenant: tenant, Cost: 1}, turn, time.Now())
	r.mu.Unlock()
	<-turn
}

func (r *Refusals) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range int(math.Sqrt(float64(r.queue.Len(Request)))) {
		r.queue.Take(r.queue.Next()).Admitted(nil)
	}
	now := time.Now()
	if waitOf(r.queue.Oldest(Request), now) >= firstHold {
		r.crowd.extend(now)
	}
	for e := r.queue.Oldest(Request); e != nil && waitOf(e, now) >= r.longestHold(e.Since); e = r.queue.Oldest(Request) {
		r.queue.Remove(e).Admitted(nil)
	}
	if r.queue.Next() != nil {
		time.AfterFunc(refusalInterval, r.release)
	}
}

func (r *Refusals) longestHold(refused time.Time) time.Duration {
	lasted := min(max(0, refused.Sub(r.crowd.began)), maxWait)
	return min(firstHold+2*lasted, maxWait)
}
