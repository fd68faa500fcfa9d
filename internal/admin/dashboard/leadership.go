package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// No manager runs while the coordinators have no majority, so none can record that. Each coordinator that
// lives through such an outage remembers it, and the next leader asks them all.

const (
	majorityCheckInterval = time.Second
	askOutageTimeout      = time.Second

	// outageMemory is how long a coordinator remembers an outage once it knows of a leader again. It may only
	// have been cut off from a majority that went on, and then no election follows to ask about it.
	outageMemory = 5 * time.Second

	maxLeadershipEvents = 20
)

var askOutage = rpc.Procedure[rpc.None, *Event]{ID: 0x0607, Name: "dashboard.outage"}

// WatchMajority runs on each coordinator until ctx ends. It sends nothing while its member knows of a leader.
func (s *Service) WatchMajority(ctx context.Context, condition func() coordinator.Condition) {
	var leaderlessAt time.Time
	for hadLeader := false; wait.Sleep(ctx, majorityCheckInterval) == nil; {
		if condition().Voting {
			hadLeader = true
			if time.Since(leaderlessAt) > outageMemory {
				s.outage.Store(nil)
			}
			continue
		}
		leaderlessAt = time.Now()
		if hadLeader && s.noteOutage(ctx, leaderlessAt) {
			hadLeader = false
		}
	}
}

// noteOutage reports whether too few coordinators answer to elect a leader.
func (s *Service) noteOutage(ctx context.Context, at time.Time) bool {
	var silent []string
	states := s.client.Coordinators(ctx)
	for _, state := range states {
		if state.Err != nil {
			silent = append(silent, state.Member.ID)
		}
	}
	if len(states)-len(silent) >= s.client.Membership.Current().Quorum() {
		return false
	}
	s.outage.Store(&Event{
		Time: at.UnixMilli(), Kind: "majority-lost", Text: "the coordinators lost their majority",
		Reason: fmt.Sprintf("%s got no answer from %s", s.self, strings.Join(silent, ", ")),
	})
	return true
}

// recordElection notes that this coordinator has become the leader, and what came before.
func (r *Recorder) recordElection(self string) {
	election := Event{Time: time.Now().UnixMilli(), Kind: "leader", Text: self + " has become the leader"}
	members := r.client.Membership.Current()
	outages, failures := make([]*Event, len(members.Members)), make([]error, len(members.Members))
	var asking sync.WaitGroup
	for i, member := range members.Members {
		asking.Go(func() {
			outages[i], failures[i] = askOutage.CallWithin(r.term.Context(), askOutageTimeout, member.Peer(r.client.Endpoint), rpc.None{})
		})
	}
	asking.Wait()
	r.notebook.write(r.term, func(n *notes) {
		if n.Leader == self {
			election.Text += " again"
		} else if n.Leader != "" {
			election.Text += " in place of " + n.Leader
		}
		if i := members.Index(n.Leader); i >= 0 && failures[i] != nil {
			election.Reason = n.Leader + " does not answer"
		}
		events := slices.Clone(n.Events)
		if outage := cmp.Or(outages...); outage != nil && !slices.Contains(events, *outage) {
			events = append(events, *outage)
		}
		events = append(events, election)
		n.Leader, n.Events = self, events[max(0, len(events)-maxLeadershipEvents):]
	})
}
