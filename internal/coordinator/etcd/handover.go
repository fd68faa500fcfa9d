package etcd

import (
	"context"
	"math/rand/v2"
	"time"

	"strake/internal/coordinator"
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
