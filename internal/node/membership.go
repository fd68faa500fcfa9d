package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/coordinator"
	"strake/internal/coordinator/links"
	"strake/internal/membership/nodes"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	gossipInterval = 2 * time.Second
	gossipTimeout  = time.Second
	joinPause      = 100 * time.Millisecond
	remindInterval = time.Second
	warnEvery      = 30 * time.Second
)

// addMembership keeps the node's idea of its cluster up to date.
func (p *process) addMembership() error {
	coordinator.TellMembership.Serve(p.endpoint, func(ctx context.Context, membership coordinator.Membership) (coordinator.Membership, error) {
		if !wait.For(ctx, p.membership.Adopt(membership)) {
			return coordinator.Membership{}, ctx.Err()
		}
		return p.membership.Current(), nil
	})
	coordinator.AskFounded.Serve(p.endpoint, p.serveFounded)
	links.Answer(p.endpoint, p.membership)
	p.parts = append(p.parts, part{name: "gossip", run: p.gossip}, part{name: "membership", run: p.enforceMembership})
	if p.config.Has(admin.Extent) {
		p.parts = append(p.parts, part{name: "introductions", run: infallible(p.introduce)})
	}
	if !p.config.storesOrServes() {
		return nil
	}
	var joined atomic.Bool
	p.parts = append(p.parts, part{
		name: "joining",
		run: func(ctx context.Context) error {
			joined.Store(p.join(ctx))
			<-ctx.Done()
			return nil
		},
		waiting: waitingUntil(joined.Load, "it has not reached the leading coordinator"),
	}, part{name: "lineage", run: infallible(p.trackLineage), waiting: p.lineage.waiting}, part{name: "lineage", run: p.endOnLeavingBranch})
	return nil
}

// checkMembership fails if a node must not take part in its cluster.
func checkMembership(membership coordinator.Membership, id string) error {
	if membership.Removes(id) {
		return errors.New("this node has been removed from its cluster; strake node add makes a new one")
	}
	if err := membership.Format.Check(); err != nil {
		return fmt.Errorf("the cluster %w", err)
	}
	return nil
}

// enforceMembership fails if this node has been removed, or its build is too old.
func (p *process) enforceMembership(ctx context.Context) error {
	for wait.For(ctx, p.membershipChanged) {
		if err := checkMembership(p.membership.Current(), p.config.ID); err != nil {
			wait.Within(ctx, p.membership.Adopt(coordinator.Membership{}), dataDirHungAfter) // So that it does not start again.
			return err
		}
	}
	return nil
}

func waitingUntil(done func() bool, reason string) func() string {
	return func() string {
		if done() {
			return ""
		}
		return reason
	}
}

// join asks the leader for the number that the coordinators drew when the cluster was founded, and
// records it in every disk's label. From then on the node refuses coordinators that have started
// afresh, to which all its replicas would look like garbage.
func (p *process) join(ctx context.Context) bool {
	for {
		incarnation, err := coordinator.Incarnation.Call(ctx, p.leader, rpc.None{})
		if err == nil {
			err = p.keepIncarnation(incarnation)
		}
		if err == nil {
			return true
		}
		if wait.Sleep(ctx, joinPause) != nil {
			return false
		}
	}
}

// gossip exchanges memberships with each coordinator in turn. A node that was shut out while it was away
// can hear no membership, and knows only that most of them refuse its certificate.
func (p *process) gossip(ctx context.Context) error {
	warned, refusing := map[string]time.Time{}, map[string]bool{}
	for turn := rand.IntN(len(p.membership.Current().Members)); wait.Sleep(ctx, wait.UntilTick(gossipInterval)) == nil; turn++ {
		membership := p.membership.Current()
		member := membership.Members[turn%len(membership.Members)]
		attempt, cancel := context.WithTimeout(ctx, gossipTimeout)
		condition, err := coordinator.Hello.Call(attempt, member.Peer(p.endpoint), membership)
		cancel()
		p.membership.Adopt(condition.Membership)
		delete(refusing, member.ID)
		if certs.RefusedAsRevoked(err) {
			refusing[member.ID] = true
			if len(refusing) >= membership.Quorum() {
				return errors.New("the coordinators refuse this node's certificate: it has been replaced or removed, and must not run again")
			}
		}
		if err != nil && ctx.Err() == nil && time.Since(warned[member.ID]) > warnEvery {
			p.log.Warn("cannot reach a coordinator", "coordinator", member.ID, "error", err)
			warned[member.ID] = time.Now()
		}
	}
	return nil
}

// introduce calls all coordinators at once, since a rebuild waits only so long for those that it has no list of.
func (p *process) introduce(ctx context.Context) {
	for range wait.Ticks(ctx, coordinator.IntroduceInterval) {
		if p.endpoint.Identity().Incarnation == 0 {
			continue
		}
		p.leader.IntroduceToAll(ctx, p.self, p.membership.Current().Members, p.monitor.RestsAmongMany())
	}
}

// remindOfMembership has the leader tell the membership to silent nodes, whose every known coordinator may have been replaced.
func (p *process) remindOfMembership(term context.Context, registry *nodes.Registry) {
	for wait.Sleep(term, remindInterval) == nil {
		membership := p.membership.Current()
		if membership.Version <= 1 {
			continue
		}
		status, _ := stream.Status.Call(term, p.self.Peer(p.endpoint), rpc.None{}) // It fails only with the term.
		_, silent := registry.WithoutExtents()
		for _, n := range status.Nodes {
			if n.Silence > remindInterval/2 && n.AdminState != stream.Removed {
				silent = append(silent, n.Node)
			}
		}
		ctx, cancel := context.WithTimeout(term, gossipTimeout)
		var telling sync.WaitGroup
		for _, n := range silent {
			telling.Go(func() { _, _ = coordinator.TellMembership.Call(ctx, n.Peer(p.endpoint), membership) }) // Most are simply down.
		}
		telling.Wait()
		cancel()
	}
}
