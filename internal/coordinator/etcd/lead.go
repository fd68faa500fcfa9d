package etcd

import (
	"context"
	"errors"
	"fmt"
	"time"

	"strake/internal/coordinator"
)

const standbyCheckInterval = time.Second

// takePart leads whenever m is the Raft leader, until ctx ends or m fails.
func (c *Coordinator) takePart(ctx context.Context, m *member) error {
	var current *term
	defer func() { current.end(errors.New("the coordinator is stopping")) }()
	for {
		elected := m.server.LeaderChangedNotify()
		if err := c.checkSeat(); err != nil {
			return err
		}
		if current != nil && current.ctx.Err() != nil {
			cause := context.Cause(current.ctx)
			if errors.Is(cause, errDamaged) {
				return fmt.Errorf("%w; once restarted, this coordinator copies the state from the others", cause)
			}
			c.config.Log.Warn("no longer leading", "epoch", current.epoch, "reason", cause)
			current = nil
		}
		if !m.leads() {
			current.end(errors.New("another member is the Raft leader, or none is"))
		} else if current == nil {
			current = c.beginTerm(ctx, m)
		} else {
			m.readdress(ctx, c.config.Roster.Current())
		}
		pause := standbyCheckInterval
		if current != nil {
			pause = heartbeatInterval // Etcd signals a new leader, but not the loss of one.
		}
		select {
		case <-ctx.Done():
			return nil
		case <-m.server.StopNotify():
			return errors.New("etcd has stopped")
		case <-c.abdicate:
			m.handOver(ctx)
		case <-elected:
		case <-time.After(pause):
		}
	}
}

// beginTerm claims a term and starts the managers. A failure comes back as a term
// that has ended.
func (c *Coordinator) beginTerm(ctx context.Context, m *member) *term {
	began := time.Now()
	t := claim(ctx, m)
	if t.ctx.Err() != nil {
		return t
	}
	identity := c.config.Endpoint.Identity()
	identity.Founding = t.founding
	c.config.Endpoint.Identify(identity)
	if err := c.config.Lead(t); err != nil {
		t.end(fmt.Errorf("starting the managers: %w", err))
		return t
	}
	c.term.Store(t)
	coordinator.Announce(c.config.Endpoint, t)
	c.config.Log.Info("leading", "epoch", t.epoch, "took", time.Since(began).Round(time.Millisecond))
	return t
}
