package admission

import (
	"math"
	"sync"
	"time"
)

// With n refusals waiting, about the square root of n are sent in each refusalInterval.
const (
	refusalInterval = 25 * time.Millisecond
)

// Refusals paces the answers to refused requests. Even a refusal costs two system calls, so a crowd that
// was refused at once and came straight back would leave no time to serve anyone. A lone refusal waits
// for one interval. With a hundred times the crowd, each waits ten times as long, and they cost ten times as much.
// None waits much longer than maxWait.
type Refusals struct {
	mu    sync.Mutex
	queue Queue[verdict]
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
	for e := r.queue.Oldest(Request); waitOf(e, time.Now()) > maxWait; e = r.queue.Oldest(Request) {
		r.queue.Remove(e).Admitted(nil)
	}
	if r.queue.Next() != nil {
		time.AfterFunc(refusalInterval, r.release)
	}
}
