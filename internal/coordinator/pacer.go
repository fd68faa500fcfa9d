package coordinator

import (
	"context"
	"sync/atomic"
	"time"

	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	// RestingHeartbeatInterval is how often a node reports to a manager while nothing happens to it.
	RestingHeartbeatInterval = time.Second

	// restAfter gives a new leader, or any other change, several prompt heartbeats to settle by.
	restAfter = 3 * time.Second
)

// Pacer times a node's heartbeats to one manager. Each heartbeat says how late the next may be,
// so the manager's timeouts stay short for a node that is in use. Only Wake and Greet may be called concurrently.
type Pacer struct {
	interval time.Duration
	leader   *Leader // Nil if the heartbeats go through something else.

	sentAt  time.Time // Of the last heartbeat.
	eventAt time.Time // When something last happened.
	changed <-chan struct{}
	resting atomic.Bool
	woken   wait.Signal
	greeted wait.Signal
}

// NewPacer takes the interval of a node that is in use.
func NewPacer(interval time.Duration, leader rpc.Caller) *Pacer {
	p := &Pacer{interval: interval, eventAt: time.Now(), woken: wait.NewSignal(), greeted: wait.NewSignal()}
	if l, ok := leader.(*Leader); ok {
		p.leader = l
		l.hasHeartbeats.Store(true)
	}
	return p
}

// Promise comes before each heartbeat, and returns how much later than usual the next may be.
func (p *Pacer) Promise(isCalm bool) (rest time.Duration) {
	p.sentAt = time.Now()
	if !isCalm || wait.Closed(p.changed) {
		p.eventAt = time.Now()
	}
	if p.leader != nil {
		p.changed = p.leader.NextChange()
	}
	p.resting.Store(time.Since(p.eventAt) >= restAfter)
	if !p.resting.Load() {
		return 0
	}
	return RestingHeartbeatInterval - p.interval
}

// Wait comes after each heartbeat, and returns when the next is due. It reports false if ctx has ended.
// The answer is not calm if there was none, or if it asked for anything.
func (p *Pacer) Wait(ctx context.Context, answerIsCalm bool) bool {
	if !answerIsCalm {
		p.eventAt = time.Now()
	}
	if !answerIsCalm || !p.resting.Load() {
		wait.Within(ctx, p.greeted, p.interval-time.Since(p.sentAt))
		return ctx.Err() == nil
	}
	timer := time.NewTimer(min(wait.UntilTick(RestingHeartbeatInterval), RestingHeartbeatInterval-time.Since(p.sentAt)))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-p.changed:
	case <-p.greeted:
	case <-p.woken:
		p.eventAt = time.Now()
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Wake ends a rest at once. It is cheap enough for every request, and does nothing to a nil Pacer.
func (p *Pacer) Wake() {
	if p != nil && p.resting.Load() {
		p.woken.Notify()
	}
}

// Greet is for a node that has had an order from a new term. It looks for that term's leader, and then makes the next heartbeat due.
func (p *Pacer) Greet(ctx context.Context, term Epoch) {
	ctx, cancel := context.WithTimeout(ctx, RestingHeartbeatInterval) // By then a heartbeat has looked for itself.
	defer cancel()
	if p.leader == nil || p.leader.find(ctx, term) {
		p.greeted.Notify()
	}
}
