package router

import (
	"container/heap"
	"sync"
	"time"
)

// A backlog has this many requests under way, or this fraction of the most that have waited. So it
// takes at most about that many round trips, however long it is and however far away the owner.
const minBacklogWindow, backlogRoundTrips = 32, 32

// backlog paces the requests that were waiting for a range when it changed owners, and sends the
// oldest first. All at once they would find a cold cache, and fill the run queues of both processes,
// in which every other range's requests would wait too. New requests do not go through it.
type backlog struct {
	mu             sync.Mutex
	waiting        turns
	underWay, peak int
}

// turn is one request's place in a backlog.
type turn struct {
	backlog *backlog
	began   time.Time
	granted chan struct{}
	index   int // In waiting, or -1 once it has been granted.
}

// join returns a turn, which the caller must leave.
func (b *backlog) join(began time.Time) *turn {
	b.mu.Lock()
	defer b.mu.Unlock()
	t := &turn{backlog: b, began: began, granted: make(chan struct{})}
	heap.Push(&b.waiting, t)
	b.peak = max(b.peak, len(b.waiting))
	b.grantLocked()
	return t
}

// leave may be called on a nil turn.
func (t *turn) leave() {
	if t == nil {
		return
	}
	b := t.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	if t.index >= 0 {
		heap.Remove(&b.waiting, t.index)
	} else {
		b.underWay--
	}
	b.grantLocked()
}

func (b *backlog) grantLocked() {
	for len(b.waiting) > 0 && b.underWay < max(minBacklogWindow, b.peak/backlogRoundTrips) {
		b.underWay++
		close(heap.Pop(&b.waiting).(*turn).granted)
	}
}

// turns is a heap.Interface, with the oldest request on top.
type turns []*turn

func (h turns) Len() int           { return len(h) }
func (h turns) Less(i, j int) bool { return h[i].began.Before(h[j].began) }

func (h turns) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *turns) Push(x any) {
	x.(*turn).index = len(*h)
	*h = append(*h, x.(*turn))
}

func (h *turns) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.index = nil, (*h)[:last], -1
	return t
}

// awaitTurn is for a request whose route has been superseded. It returns when it is that request's
// turn on the present route, or its time is up. A transfer takes no turn: it would keep it for too long.
func (r *Router) awaitTurn(e *execution) {
	for !e.command.Bulk {
		next := r.table.Load().find(e.request.Key)
		if e.turn != nil && e.turn.backlog == &next.backlog {
			return
		}
		e.leaveTurn()
		e.turn = next.backlog.join(e.began)
		select {
		case <-next.superseded:
			continue
		case <-e.turn.granted:
		case <-e.expired:
		case <-e.ctx.Done():
		}
		return
	}
}

func (e *execution) leaveTurn() {
	e.turn.leave()
	e.turn = nil
}
