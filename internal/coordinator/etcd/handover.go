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

	// abstainFor gives the other members time for two rounds of an election.
	abstainFor = 4 * electionTicks * heartbeatInterval

	noSeat = -1
)

// giveWay has a leader that is in trouble resign if another may do better, and reports whether it has.
func (c *Coordinator) giveWay(ctx context.Context, m *member) bool {
	reason, advice := c.trouble(m), c.links.Advice()
	successor := c.config.Roster.Current().Index(advice.Successor)
	if successor == noSeat {
		successor = c.fitSuccessor(ctx)
	}
	if successor != noSeat {
		return c.resign(ctx, m, successor, reason, advice.Dispensable)
	}
	return c.links.ResignBlindly() && c.resign(ctx, m, c.otherSeats()[0], reason, true)
}

// resign reports whether the lead has gone. Handing it over fails if the successor cannot be sent the end of
// the log. A dispensable member then falls silent, so that the others hold an election which it cannot win.
func (c *Coordinator) resign(ctx context.Context, m *member, successor int, reason string, dispensable bool) bool {
	c.config.Log.Warn("giving up the lead", "reason", reason)
	if c.handOver(ctx, m, successor); !m.leads() || !dispensable {
		return !m.leads()
	}
	c.leading().end(errors.New(reason))
	m.server.PauseSending()
	defer m.server.ResumeSending()
	_ = wait.Sleep(ctx, abstainFor)
	return true
}

// handOver offers the Raft leadership to a seat, and reports whether that took it.
func (c *Coordinator) handOver(ctx context.Context, m *member, successor int) bool {
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	return successor != noSeat && m.server.MoveLeader(ctx, uint64(m.server.MemberID()), uint64(memberID(successor))) == nil
}

// otherSeats are in a random order, so that two members cannot pass the lead back and forth for good.
func (c *Coordinator) otherSeats() []int {
	roster := c.config.Roster.Current()
	return slices.DeleteFunc(rand.Perm(len(roster.Seats)), func(index int) bool { return roster.Seats[index].ID == c.seat.ID })
}

// anySuccessor prefers one that is fit.
func (c *Coordinator) anySuccessor(ctx context.Context) int {
	successor, others := c.fitSuccessor(ctx), c.otherSeats()
	if successor == noSeat && len(others) > 0 {
		return others[0]
	}
	return successor
}

// fitSuccessor returns a seat whose coordinator says that it is fit to lead, or noSeat.
func (c *Coordinator) fitSuccessor(ctx context.Context) int {
	ctx, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	roster, seats := c.config.Roster.Current(), c.otherSeats()
	answers := make([]chan bool, len(seats))
	for i, index := range seats {
		answers[i] = make(chan bool, 1)
		go func() {
			condition, err := coordinator.Hello.Call(ctx, roster.Seats[index].Peer(c.config.Endpoint), roster)
			answers[i] <- err == nil && condition.FitToLead()
		}()
	}
	for i, index := range seats {
		if <-answers[i] {
			return index
		}
	}
	return noSeat
}

// tellOfTerm ends any earlier term. A member whose Raft log hangs cannot hear of an election, and
// its managers would go on answering heartbeats that the new ones are waiting for.
var tellOfTerm = rpc.Procedure[coordinator.Epoch, rpc.None]{ID: 0x0113, Name: "coordinator.tell-of-term"}

func (c *Coordinator) deposeOthers(t *term) {
	for _, seat := range c.config.Roster.Current().Seats {
		if seat.ID != c.seat.ID {
			go func() {
				ctx, cancel := context.WithTimeout(t.ctx, handOverTimeout)
				defer cancel()
				_, _ = tellOfTerm.Call(ctx, seat.Peer(c.config.Endpoint), t.epoch) // Otherwise its next commit times out.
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
