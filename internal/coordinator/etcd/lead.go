package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"strake/internal/coordinator"
)

const (
	standbyCheckInterval = time.Second

	// unfitFor is how long a member whose managers failed to start leaves the lead to any other that is fit.
	unfitFor = time.Minute
)

// startFailure is why the managers last failed to start, or to go on.
type startFailure struct {
	cause error
	at    time.Time
}

// takePart leads whenever m is the Raft leader, until ctx ends or m fails.
func (c *Coordinator) takePart(ctx context.Context, m *member) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.keepProbing(ctx, m)
	go c.keepScrubbing(ctx)
	var current *term
	defer func() { current.end(errors.New("the coordinator is stopping")) }()
	for {
		elected := m.server.LeaderChangedNotify()
		if err := c.checkMember(); err != nil {
			return err
		}
		if c.permits.halted() {
			return errHalted
		}
		current = c.review(ctx, m, current)
		pause := standbyCheckInterval
		if current != nil || m.leads() && c.trouble(m) == "" {
			pause = heartbeatInterval // Etcd signals a new leader, but not the loss of one.
		}
		select {
		case <-ctx.Done():
			return nil
		case err := <-m.damage:
			return err
		case <-m.server.StopNotify():
			return errors.New("etcd has stopped")
		case <-elected:
		case <-time.After(pause):
		}
	}
}

// review ends or begins a term as need be, and returns the one that stands, if any.
func (c *Coordinator) review(ctx context.Context, m *member, current *term) *term {
	if !m.leads() {
		current.end(errors.New("another member is the Raft leader, or none is"))
	}
	if current != nil && current.ctx.Err() != nil {
		c.config.Log.Warn("no longer leading", "epoch", current.epoch, "reason", context.Cause(current.ctx))
		c.noteEnd(ctx, m, context.Cause(current.ctx))
		current = nil
	}
	if current == nil && m.follower.Load() == nil {
		m.follower.Store(startFollower(ctx, m, c.config.Standby))
	}
	if !m.leads() {
		return current
	}
	c.noteHindrance()
	switch ready := current != nil || m.follower.Load().warm.Load(); {
	case c.trouble(m) != "" && c.giveWay(ctx, m):
	case !ready && c.handOver(ctx, m, c.fitSuccessor(ctx)):
	case current != nil:
		m.readdress(ctx, c.config.Membership.Current())
	case ready:
		return c.beginTerm(ctx, m)
	}
	return current
}

// noteEnd acts on the reason for which a term has ended. If it could not commit, the probes may have
// missed whatever holds up Raft's entries. Another member can do no worse.
func (c *Coordinator) noteEnd(ctx context.Context, m *member, cause error) {
	m.noteDamage(cause)
	if errors.Is(cause, errNoCommit) && m.leads() {
		c.resign(ctx, m, c.anySuccessor(ctx), cause.Error(), c.links.Advice().Dispensable)
	}
}

// beginTerm claims a term and starts the managers. It returns nil if that fails.
func (c *Coordinator) beginTerm(ctx context.Context, m *member) *term {
	began := time.Now()
	t := claim(ctx, m, &c.permits)
	if t.ctx.Err() == nil {
		c.startManagers(t)
	}
	if cause := context.Cause(t.ctx); cause != nil {
		c.config.Log.Warn("cannot lead", "reason", cause)
		c.noteEnd(ctx, m, cause)
		return nil
	}
	c.term.Store(t)
	coordinator.Announce(c.config.Endpoint, t)
	c.deposeOthers(t)
	c.config.Log.Info("leading", "epoch", t.epoch, "took", time.Since(began).Round(time.Millisecond))
	return t
}

// startManagers ends the term if it fails.
func (c *Coordinator) startManagers(t *term) {
	if err := c.config.Memory.Keep(t.incarnation); err != nil { // Before anything is served.
		c.startFailure.Store(&startFailure{err, time.Now()})
		t.end(err)
		return
	}
	identity := c.config.Endpoint.Identity()
	identity.Incarnation = t.incarnation
	c.config.Endpoint.Identify(identity)
	follower := t.member.follower.Swap(nil)
	standby, err := follower.finish(t.ctx)
	if err == nil {
		t.origin.Lineage = follower.recoveries.lineage()
		err = c.config.Memory.Follow(t.origin.Lineage)
	}
	if err == nil {
		err = c.watchStart(t, standby.Lead)
	}
	if err == nil {
		c.startFailure.Store(nil)
		t.settle = standby.Settle
		if standby.Pulse != nil {
			go c.watchManagers(t, standby.Pulse)
		}
	} else if t.ctx.Err() == nil { // The loss of the term is no fault of the managers'.
		c.startFailure.Store(&startFailure{err, time.Now()})
		t.end(fmt.Errorf("starting the managers: %w", err))
	}
}

// noteHindrance remembers it beyond the term, so that the lead does not go round and round if all have the same.
func (c *Coordinator) noteHindrance() {
	if c.config.Hindrance == nil {
		return
	}
	if text := c.config.Hindrance(); text != "" {
		c.hindrance.Store(&startFailure{errors.New(text), time.Now()})
	}
}

// trouble says why m should not lead, if there is a reason.
func (c *Coordinator) trouble(m *member) string {
	return cmp.Or(c.localTrouble(m), c.links.Advice().Trouble)
}

func (c *Coordinator) localTrouble(m *member) string {
	if text := m.prober.trouble(); text != "" {
		return text
	}
	if failure := c.startFailure.Load(); failure != nil && time.Since(failure.at) < unfitFor {
		return fmt.Sprintf("its managers cannot run: %v", failure.cause)
	}
	if failure := c.hindrance.Load(); failure != nil && time.Since(failure.at) < unfitFor {
		return failure.cause.Error()
	}
	if f := m.follower.Load(); f != nil {
		return f.trouble()
	}
	return ""
}
