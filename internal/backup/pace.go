package backup

import (
	"context"
	"sync"
	"time"

	"strake/internal/wait"
)

const (
	// While its node has clients, a copy rests for this many times as long as it works. That time includes
	// its waits for the place, so it also backs off from a disk or a link that it shares with them.
	restRatio = 31

	workSlice, maxRest = time.Millisecond, time.Second

	// A node has clients if it gets more than a cluster's own trickle of requests.
	busyRequests, busyPeriod = 10, 100 * time.Millisecond
)

// traffic remembers whether a node had clients when its requests were last counted.
type traffic struct {
	mu        sync.Mutex
	busy      bool
	counted   int64
	countedAt time.Time
}

// hasClients says yes while it does not know.
func (w *Worker) hasClients(now time.Time) bool {
	t := &w.traffic
	t.mu.Lock()
	defer t.mu.Unlock()
	if since := now.Sub(t.countedAt); since >= busyPeriod && w.Requests != nil {
		count := w.Requests()
		t.busy = since > 2*maxRest || count-t.counted > busyRequests*int64(since/busyPeriod)
		t.counted, t.countedAt = count, now
	}
	return t.busy
}

// pace returns a function to call between pieces of work.
func (w *Worker) pace(ctx context.Context) (rest func() error) {
	restedAt := time.Now()
	return func() error {
		now := time.Now()
		worked := now.Sub(restedAt)
		if worked < workSlice {
			return nil
		}
		if w.hasClients(now) {
			_ = wait.Sleep(ctx, min(restRatio*worked, maxRest))
		}
		restedAt = time.Now()
		return ctx.Err()
	}
}
