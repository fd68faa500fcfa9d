package etcd

import (
	"context"
	"math/rand/v2"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
)

const (
	successorTimeout = 250 * time.Millisecond
	handOverTimeout  = time.Second
)

// successors says to whom a member may hand the lead.
type successors bool

const (
	toFit successors = false // Only to one that could take over at once.
	toAny successors = true  // To such a one if there is any, and else to any other.
)

// handOver offers the Raft leadership to one other member, and reports whether that one took it.
// If not, the caller either tries again later or stops, which causes an election.
func (c *Coordinator) handOver(ctx context.Context, m *member, to successors) bool {
	roster := c.config.Roster.Current()
	var others []int
	for _, index := range rand.Perm(len(roster.Seats)) { // So that two members cannot pass it back and forth for good.
		if roster.Seats[index].ID != c.seat.ID {
			others = append(others, index)
		}
	}
	successor, found := c.findFit(ctx, roster, others)
	if !found && (to == toFit || len(others) == 0) {
		return false
	} else if !found {
		successor = others[0]
	}
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	return m.server.MoveLeader(ctx, uint64(m.server.MemberID()), uint64(memberID(successor))) == nil
}

// findFit returns the first of the seats whose coordinator says that it is fit to lead.
func (c *Coordinator) findFit(ctx context.Context, roster coordinator.Roster, seats []int) (index int, found bool) {
	ctx, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	answers := make([]chan bool, len(seats))
	for i, index := range seats {
		answers[i] = make(chan bool, 1)
		go func() {
			condition, err := coordinator.Hello.Call(ctx, c.config.Endpoint.Peer(roster.Seats[index].Addr), roster)
			answers[i] <- err == nil && condition.FitToLead()
		}()
	}
	for i, index := range seats {
		if <-answers[i] {
			return index, true
		}
	}
	return 0, false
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
				_, _ = tellOfTerm.Call(ctx, c.config.Endpoint.Peer(seat.Addr), t.epoch) // Otherwise its next commit times out.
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
