package etcd

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	successorTimeout = 250 * time.Millisecond
	handOverTimeout  = time.Second

	// settleTimeout bounds the wait of a leader that means to resign for the changes that have stopped their ranges.
	// Its managers give up after a second unless they can commit, and hear the owners.
	settleTimeout = 4 * time.Second

	// abstainFor gives the other members time for two rounds of an election.
	abstainFor = 4 * electionTicks * heartbeatInterval

	noMember = -1
)

// giveWay has a leader that is in trouble resign if another may do better, and reports whether it has.
func (c *Coordinator) giveWay(ctx context.Context, m *member) bool {
	reason, advice := c.trouble(m), c.links.Advice()
	successor := c.config.Membership.Current().Index(advice.Successor)
	if successor == noMember {
		successor = c.fitSuccessor(ctx)
	}
	if successor != noMember {
		return c.resign(ctx, m, successor, reason, advice.Dispensable)
	}
	return c.links.ResignBlindly() && c.resign(ctx, m, c.otherMembers()[0], reason, true)
}

// resign reports whether the lead has gone. Handing it over fails if the successor cannot be sent the end of
// the log. A dispensable member then falls silent, so that the others hold an election which it cannot win.
func (c *Coordinator) resign(ctx context.Context, m *member, successor int, reason string, dispensable bool) bool {
	c.config.Log.Warn("giving up the lead", "reason", reason)
	resigning, resume := context.WithCancel(ctx)
	defer resume() // Only after the term has ended, or the managers would stop a range in its last moment.
	c.settle(resigning, m)
	c.handOver(ctx, m, successor)
	if m.leads() && !dispensable {
		return false
	}
	c.leading().end(errors.New(reason))
	if m.leads() {
		m.server.PauseSending()
		defer m.server.ResumeSending()
		_ = wait.Sleep(ctx, abstainFor)
	}
	return true
}

// settle keeps the managers from stopping a range until ctx ends, and lets them reopen those that they have stopped.
// A member whose own disk or managers are at fault does not wait for that, since its successor will do it sooner.
func (c *Coordinator) settle(ctx context.Context, m *member) {
	t := c.leading()
	if t == nil || t.settle == nil {
		return
	}
	settled := make(chan struct{})
	go func() {
		defer close(settled)
		t.settle(ctx)
	}()
	if c.localTrouble(m) == "" {
		wait.Within(ctx, settled, settleTimeout)
	}
}

// handOver offers the Raft leadership to a member, and reports whether that took it.
func (c *Coordinator) handOver(ctx context.Context, m *member, successor int) bool {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	return successor != noMember && m.server.MoveLeader(ctx, uint64(m.server.MemberID()), uint64(memberID(successor))) == nil
}

// otherMembers are in a random order, so that two members cannot pass the lead back and forth for good.
func (c *Coordinator) otherMembers() []int {
	membership := c.config.Membership.Current()
	return slices.DeleteFunc(rand.Perm(len(membership.Members)), func(index int) bool { return membership.Members[index].ID == c.self.ID })
}

// anySuccessor prefers one that is fit.
func (c *Coordinator) anySuccessor(ctx context.Context) int {
	successor, others := c.fitSuccessor(ctx), c.otherMembers()
	if successor == noMember && len(others) > 0 {
		return others[0]
	}
	return successor
}

// fitSuccessor returns a member whose coordinator says that it is fit to lead, or noMember.
func (c *Coordinator) fitSuccessor(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	membership, members := c.config.Membership.Current(), c.otherMembers()
	answers := make([]chan bool, len(members))
	for i, index := range members {
		answers[i] = make(chan bool, 1)
		go func() {
			condition, err := coordinator.Hello.Call(ctx, membership.Members[index].Peer(c.config.Endpoint), membership)
			answers[i] <- err == nil && condition.FitToLead()
		}()
	}
	for i, index := range members {
		if <-answers[i] {
			return index
		}
	}
	return noMember
}

// tellOfTerm ends any earlier term. A member whose Raft log hangs cannot hear of an election, and
// its managers would go on answering heartbeats that the new ones are waiting for.
var tellOfTerm = rpc.Procedure[coordinator.Epoch, rpc.None]{ID: 0x0113, Name: "coordinator.tell-of-term"}

func (c *Coordinator) deposeOthers(t *term) {
	for _, peer := range c.config.Membership.Current().Members {
		if peer.ID != c.self.ID {
			go func() {
				ctx, cancel := context.WithTimeout(t.ctx, handOverTimeout)
				defer cancel()
				_, _ = tellOfTerm.Call(ctx, peer.Peer(c.config.Endpoint), t.epoch) // Otherwise its next commit times out.
			}()
		}
	}
}

func (c *Coordinator) serveTerm(_ context.Context, epoch coordinator.Epoch) (rpc.None, error) {
	if t := c.leading(); t != nil && t.epoch < epoch {
		t.end(errSuperseded)
	}
	return rpc.None{}, nil
}
