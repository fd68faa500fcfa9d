package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/coordinator"
	"strake/internal/membership"
	"strake/internal/object/account"
	"strake/internal/object/site"
	rangemanager "strake/internal/partition/manager"
	"strake/internal/rpc"
	"strake/internal/stream"
	streammanager "strake/internal/stream/manager"
	"strake/internal/stream/mirror"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	rebuildPieceBytes = 4 << 20
	rebuildTimeout    = 5 * time.Minute
	resumeTimeout     = 10 * time.Second
	outdatedTimeout   = 2 * time.Second
)

// Recovery is what a Client does for a cluster whose coordinators have lost their state. None of it needs a leader.
type Recovery struct {
	*Client

	// BeforeInstall, if it is set, is called once a Rebuild has passed its last check, and before it can have any effect.
	BeforeInstall func()
}

// Recovery returns that part of the client.
func (c *Client) Recovery() Recovery { return Recovery{Client: c} }

// ReadMirror asks every extent node for what it holds of the managers' state.
func (c Recovery) ReadMirror(ctx context.Context) (mirror.Finding, error) {
	return mirror.Read(ctx, c.Endpoint, c.extentNodes(ctx))
}

// ReadMirrorOfBranch is ReadMirror for nodes that may follow several branches. The ID may be empty.
func (c Recovery) ReadMirrorOfBranch(ctx context.Context, id string) (mirror.Finding, error) {
	return mirror.ReadBranch(ctx, c.Endpoint, c.extentNodes(ctx), id)
}

// NextRecovery describes a recovery that follows every one that an extent node that answers has seen.
// The coordinators that took part in the last one may all have lost their disks since.
func (c Recovery) NextRecovery(ctx context.Context) (membership.Order, error) {
	return mirror.NextRecovery(ctx, c.Endpoint, c.extentNodes(ctx))
}

// AllowRecovery has those coordinators go on from the best log that they can reach.
func (c Recovery) AllowRecovery(ctx context.Context, members []coordinator.Member, order membership.Order) error {
	return tellEach(ctx, c.Client, members, coordinator.AllowRecovery, order)
}

// FenceOldWriters follows a recovery that may have forgotten a log. The new leader fences too, but only the nodes that it reaches.
func (c Recovery) FenceOldWriters(ctx context.Context, recovery uint64) (unfenced []rpc.Node) {
	return mirror.FenceWriters(ctx, c.Endpoint, c.extentNodes(ctx), recovery)
}

func (c Recovery) extentNodes(ctx context.Context) (nodes []rpc.Node) {
	for _, n := range c.Cluster.Nodes {
		if n.Has(Extent) {
			nodes = append(nodes, rpc.Node{ID: n.ID, Rack: n.Rack, Addr: n.Addr})
		}
	}
	for _, n := range c.callers(ctx) {
		if !c.Membership.Current().Removes(n.ID) && !slices.ContainsFunc(nodes, func(listed rpc.Node) bool { return listed.ID == n.ID }) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// callers names the extent nodes that have called the coordinators that answer, some of them several times.
func (c Recovery) callers(ctx context.Context) []rpc.Node {
	states := c.Coordinators(ctx)
	callers := make([][]rpc.Node, len(states))
	var asking sync.WaitGroup
	for i, state := range states {
		if state.Err == nil {
			asking.Go(func() {
				callers[i], _ = coordinator.Callers.CallWithin(ctx, recallTimeout, state.Member.Peer(c.Endpoint), rpc.None{})
			})
		}
	}
	asking.Wait()
	return slices.Concat(callers...)
}

// StartedCoordinators is Coordinators, but waits a few seconds for a majority to answer, since an operator has often just started them.
func (c Recovery) StartedCoordinators(ctx context.Context) []CoordinatorState {
	const startTime = 5 * time.Second
	for deadline := time.Now().Add(startTime); ; {
		states := c.Coordinators(ctx)
		if answering(states) >= c.Membership.Current().Quorum() || time.Now().After(deadline) || wait.Sleep(ctx, retryPause) != nil {
			return states
		}
	}
}

// Rebuilt is what a rebuild installs beside the state that was found. The leader carries it out, so no interruption
// leaves the accounts closed, or their links broken.
type Rebuilt struct {
	Decision account.Decision

	// Lossless is zero unless every node was read. Otherwise one old disk could have hidden a loss, and two sites would differ unseen.
	Lossless site.Lossless
}

// Rebuild makes the coordinators go on from the state that was found, and returns once one of them leads. If it is interrupted it can be repeated.
func (c Recovery) Rebuild(ctx context.Context, found mirror.Finding, choice account.Choice) (r Rebuilt, err error) {
	var earlier Rebuilt
	ordered, err := rangemanager.LeastVersionIn(found.State)
	before := max(ordered, (found.Order.Number-1)*coordinator.RecoveryStride) // The partition.Tx.LeastVersion of that state.
	if err = cmp.Or(err, found.State.Replay(func(op coordinator.Op) error { return cmp.Or(earlier.Decision.Apply(op), earlier.Lossless.Apply(op)) })); err != nil {
		return r, err
	}
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	var members []coordinator.Member
	for _, state := range c.StartedCoordinators(ctx) {
		if state.Err == nil {
			members, found.Order.Number = append(members, state.Member), max(found.Order.Number, state.Condition.Recoveries+1)
		}
	}
	if quorum := c.Membership.Current().Quorum(); len(members) < quorum {
		return r, fmt.Errorf("%d coordinators must be running, with empty disks if need be, and %d are", quorum, len(members))
	}
	if found.Order.Number > coordinator.MaxRecovery {
		return r, fmt.Errorf("nothing was changed, since this would be recovery number %d, and the last is %d", found.Order.Number, coordinator.MaxRecovery)
	}
	if err := checkMasterKey(ctx, c.Client, members, found.State); err != nil {
		return r, err
	}
	found.Recovery = found.Order.Number
	after := found.Recovery * coordinator.RecoveryStride
	r.Decision = earlier.Decision.AfterRebuild(before, after, choice)
	ops := []coordinator.Op{r.Decision.Op()}
	if choice == account.AsBefore && len(found.Unread) == 0 {
		r.Lossless = earlier.Lossless.Then(before, after)
		ops = append(ops, r.Lossless.Op())
	}
	err = c.replaceState(ctx, members, found.Rebuild, found.Order, ops)
	if err != nil { // Some may be halted, and the cluster may need them. Those that miss this resume by themselves, later.
		resuming, cancel := context.WithTimeout(context.WithoutCancel(ctx), resumeTimeout)
		defer cancel()
		_ = tellEach(resuming, c.Client, members, coordinator.Resume, rpc.None{})
	}
	for err == nil && c.AwaitLeader(ctx) != nil { // A large state takes a while to load.
		states := c.Coordinators(ctx)
		if hasLostPermit(states, members) || wait.Sleep(ctx, retryPause) != nil {
			return r, fmt.Errorf("the rebuild is not finished, so run it again once a majority of the coordinators is up: %s", ExplainLeaderless(states))
		}
	}
	return r, err
}

// checkMasterKey fails if each of the members says that it lacks the state's master key, so that none could lead.
func checkMasterKey(ctx context.Context, c *Client, members []coordinator.Member, state coordinator.State) error {
	id, err := streammanager.MasterKeyIn(state)
	if err != nil || id == "" {
		return err
	}
	for _, member := range members {
		held, err := stream.ListMasterKeys.CallWithin(ctx, resumeTimeout, member.Peer(c.Endpoint), rpc.None{})
		if slices.Contains(held, id) || err != nil && rpc.CodeOf(err) != rpc.Invalid {
			return nil
		}
	}
	return fmt.Errorf("nothing was changed, since the cluster needs the master key %s, and no coordinator has it; give it to them, and run this again", id)
}

// hasLostPermit reports whether too few of the coordinators that were allowed to recover still can. A permit is kept only in memory.
func hasLostPermit(states []CoordinatorState, allowed []coordinator.Member) bool {
	able := 0
	for _, state := range states {
		// One that does not answer may only be busy with a large state.
		if state.Condition.Voting || slices.Contains(allowed, state.Member) && !state.Condition.NoPermit && rpc.CodeOf(state.Err) != rpc.Unreachable {
			able++
		}
	}
	return able <= len(states)/2
}

func (c Recovery) replaceState(ctx context.Context, members []coordinator.Member, rebuild coordinator.Rebuild, order membership.Order, ops []coordinator.Op) error {
	incarnation := rebuild.Incarnation
	if c.leaderIsOutdated(ctx) {
		incarnation = 0 // They have the cluster's state and a leader, and must halt all the same.
	}
	err := tellEach(ctx, c.Client, members, coordinator.Halt, incarnation)
	if err == nil {
		err = c.checkStillLatest(ctx, rebuild, order.Known)
	}
	if err == nil && c.BeforeInstall != nil {
		c.BeforeInstall()
	}
	rebuild.State.Changes = append(slices.Clip(rebuild.State.Changes), coordinator.EncodeOps(ops))
	encoded := wire.Marshal(rebuild)
	for offset := 0; err == nil && offset < len(encoded); offset += rebuildPieceBytes {
		piece := coordinator.Piece{Offset: offset, TotalBytes: len(encoded), Bytes: encoded[offset:min(offset+rebuildPieceBytes, len(encoded))]}
		err = tellEach(ctx, c.Client, members, coordinator.Install, piece)
	}
	if err == nil {
		err = c.AllowRecovery(ctx, members, order)
	}
	return err
}

func (c Recovery) leaderIsOutdated(ctx context.Context) bool {
	status, err := stream.Status.CallWithin(ctx, outdatedTimeout, c.Leader, rpc.None{})
	return err == nil && status.Mirror.Outdated
}

// checkStillLatest is for once the coordinators are halted. They may have been working when the mirror was read.
func (c Recovery) checkStillLatest(ctx context.Context, rebuild coordinator.Rebuild, lineage membership.Lineage) error {
	found, err := c.ReadMirrorOfBranch(ctx, mirror.Branch{Lineage: lineage}.ID())
	if err == nil && found.State.Last() > rebuild.State.Last() {
		return fmt.Errorf("the metadata went on to change %d while it was being read; see whether the coordinators work after all, and else run this again", found.State.Last())
	}
	return err
}

func tellEach[Request any](ctx context.Context, c *Client, members []coordinator.Member, p rpc.Procedure[Request, rpc.None], request Request) error {
	var calls errgroup.Group
	for _, member := range members {
		calls.Go(func() error {
			_, err := p.Call(ctx, member.Peer(c.Endpoint), request)
			return err
		})
	}
	return calls.Wait()
}
