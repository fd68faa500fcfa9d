package rest

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// timeLimit leaves some of a request's ten seconds for sending the answer.
	timeLimit = 9 * time.Second
	// deadlineGrain is how far apart requests may arrive and share a deadline.
	deadlineGrain = 250 * time.Millisecond
)

// deadlines hands out contexts that end about timeLimit later, without a timer
// for each request.
type deadlines struct{ current atomic.Pointer[deadline] }

type deadline struct {
	made   time.Time
	ctx    context.Context
	cancel context.CancelFunc
}

func (d *deadlines) at(now time.Time) context.Context {
	for {
		old := d.current.Load()
		if old != nil && now.Sub(old.made) < deadlineGrain {
			return old.ctx
		}
		fresh := &deadline{made: now}
		fresh.ctx, fresh.cancel = context.WithDeadline(context.Background(), now.Add(timeLimit))
		if !d.current.CompareAndSwap(old, fresh) {
			fresh.cancel()
		}
	}
}
