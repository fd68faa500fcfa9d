package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"strake/internal/coordinator"
	"strake/internal/membership"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

const readBytes = 4 << 20

// Finding is what Read makes of the nodes' disks.
type Finding struct {
	coordinator.Rebuild
	Order membership.Order // For the recovery that a rebuild from this is.

	// Abandoned are the branches that were not chosen. Their nodes are also Unread.
	Abandoned []Branch

	// Unread are the nodes that did not answer, have no data, or could not give all that they hold of the
	// mirror. If they are in one rack, and the mirror has no Gap, it holds every change that was acted on.
	Unread []rpc.Node
	// ReadRacks are those with no such node. Restarted are the nodes that were read, but may have come back with an old disk, since no manager is known to have used them.
	ReadRacks []string
	Restarted []rpc.Node
	// UnknownNodes belong to another incarnation. They are also Unread.
	UnknownNodes []rpc.Node
	// Gap means that changes were made after the State, and that some before those could not be read.
	Gap bool
	// Rivals may have served under a recovery at format 6 that knew nothing of the State's, and drew a lower number. What they have may then be the later.
	Rivals []rpc.Node
}

// UnreadRacks lists the racks of the Unread nodes.
func (f Finding) UnreadRacks() []string { return racksOf(f.Unread) }

// Read is ReadBranch for nodes that follow one branch.
func Read(ctx context.Context, endpoint *rpc.Endpoint, nodes []rpc.Node) (Finding, error) {
	return ReadBranch(ctx, endpoint, nodes, "")
}

// ReadBranch puts together the latest state that the nodes hold, and any others that those know of. It changes nothing.
// If they follow several branches, it reads those of the one with that ID, and fails if there is none.
func ReadBranch(ctx context.Context, endpoint *rpc.Endpoint, nodes []rpc.Node, id string) (f Finding, err error) {
	nodes, reports, whole := survey(ctx, endpoint, nodes)
	f.Incarnation = incarnationOf(reports)
	chosen, others, choiceErr := choose(branchesOf(nodes, reports, f.Incarnation), id)
	found := &entries{lineage: chosen.Lineage, ops: map[entryKey][]byte{}}
	forEach(nodes, func(i int, n rpc.Node) {
		if choiceErr != nil {
			return
		}
		if reports[i].Incarnation != f.Incarnation || !chosen.Lineage.Extends(reports[i].Lineage) {
			whole[i] = false
			return
		}
		for _, r := range reports[i].Replicas {
			whole[i] = found.readReplica(ctx, n.Peer(endpoint), r) == nil && !r.Damaged && whole[i]
		}
	})
	var read []rpc.Node
	for i, report := range reports {
		if !whole[i] {
			f.Unread = append(f.Unread, nodes[i])
		} else {
			read = append(read, nodes[i])
		}
		if whole[i] && !report.InService {
			f.Restarted = append(f.Restarted, nodes[i])
		}
		if report.Incarnation != f.Incarnation && report.Incarnation != 0 {
			f.UnknownNodes = append(f.UnknownNodes, nodes[i])
		}
	}
	f.Order, f.Abandoned = orderFor(reports, chosen, others), others
	unreadRacks := f.UnreadRacks()
	f.Recovery, f.ReadRacks = f.Order.Number, slices.DeleteFunc(racksOf(read), func(rack string) bool { return slices.Contains(unreadRacks, rack) })
	var recoveries uint64
	f.State, recoveries, f.Gap, err = found.assemble()
	if len(chosen.Lineage) == 0 {
		f.Rivals = rivalsOf(nodes, reports, f.Incarnation, recoveries)
	}
	return f, cmp.Or(ctx.Err(), choiceErr, refuseMixture(nodes, reports, f.Incarnation, recoveries), err)
}

// NextRecovery returns the Order that Read would find. It needs no mirror to be there.
func NextRecovery(ctx context.Context, endpoint *rpc.Endpoint, nodes []rpc.Node) (membership.Order, error) {
	nodes, reports, _ := survey(ctx, endpoint, nodes)
	chosen, _, err := choose(branchesOf(nodes, reports, incarnationOf(reports)), "")
	return orderFor(reports, chosen, nil), err
}

func forEach(nodes []rpc.Node, visit func(int, rpc.Node)) {
	var calls errgroup.Group
	calls.SetLimit(parallelCalls)
	for i, n := range nodes {
		calls.Go(func() error {
			visit(i, n)
			return nil
		})
	}
	_ = calls.Wait() // None fails.
}

// incarnationOf picks that of the cluster with most data. Coordinators that have forgotten everything may have founded an empty one.
func incarnationOf(reports []stream.MirrorReport) (incarnation uint64) {
	bytes := map[uint64]int64{}
	for _, report := range reports {
		bytes[report.Incarnation] += report.DataBytes + 1
		if report.Incarnation != 0 && (incarnation == 0 || bytes[report.Incarnation] > bytes[incarnation]) {
			incarnation = report.Incarnation
		}
	}
	return incarnation
}

// entries holds one copy of each entry that has been read.
type entries struct {
	lineage membership.Lineage // Replicas of other branches are refused.

	mu   sync.Mutex
	ops  map[entryKey][]byte
	ends []entry
}

// entryKey names a change or a chunk. After a forced recovery the numbers of changes may be used again.
type entryKey struct {
	snapshot   stream.ExtentID
	recoveries uint64
	number     uint64
}

func recoveriesBefore(id stream.ExtentID) uint64 {
	return uint64(id-stream.FirstMirrorID) / coordinator.RecoveryStride
}

// readReplica takes the entries up to the first bad block. The last entry may be cut short, if its leader died.
func (es *entries) readReplica(ctx context.Context, peer *rpc.Peer, replica stream.ReplicaState) (err error) {
	var bytes []byte
	for blocks := (stream.BlockReader{At: stream.Position{Extent: replica.Extent}}); err == nil && blocks.At.Offset < replica.Length; {
		request := stream.ReadRequest{Extent: replica.Extent, Offset: blocks.At.Offset, Length: min(readBytes, replica.Length-blocks.At.Offset)}
		reading, cancel := context.WithTimeout(ctx, callTimeout)
		blocks.Rest, err = peer.Call(reading, stream.ReadBulk, nil, request.AppendTo(nil))
		cancel()
		for ends := request.Offset+request.Length == replica.Length; err == nil && (len(blocks.Rest) >= stream.BlockBytes || ends && len(blocks.Rest) > 0); {
			var part []byte
			part, _, err = blocks.Next()
			bytes = append(bytes, part...)
		}
		var malformed error
		bytes, malformed = es.take(replica.Extent, bytes)
		err = cmp.Or(err, malformed)
	}
	return err
}

// take keeps the whole entries with which bytes begins, and returns the rest.
func (es *entries) take(from stream.ExtentID, bytes []byte) (rest []byte, err error) {
	es.mu.Lock()
	defer es.mu.Unlock()
	for r := wire.NewReader(bytes); ; bytes = bytes[len(bytes)-r.Len():] {
		var e entry
		if encoded := r.Bytes(); r.Err() != nil {
			return slices.Clone(bytes), nil
		} else if err := wire.Unmarshal(encoded, &e); err != nil {
			return nil, err
		}
		switch {
		case e.Format != entryFormat:
			return nil, fmt.Errorf("the mirror has format %d, and this version knows only %d", e.Format, entryFormat)
		case e.Kind == branchEntry && (len(e.Ops) != len(membership.RecoveryID{}) || !es.lineage.Has(membership.RecoveryID(e.Ops))):
			return nil, fmt.Errorf("extent %d is the mirror of another branch", from)
		case e.Kind == changeEntry:
			es.ops[entryKey{recoveries: recoveriesBefore(from), number: e.Sequence}] = e.Ops
		case e.Kind == chunkEntry:
			es.ops[entryKey{snapshot: e.Snapshot, number: uint64(e.Index)}] = e.Ops
		case e.Kind == endEntry:
			es.ends = append(es.ends, e)
		}
	}
}

// run returns the ops of the entries that are numbered from key on, up to the first that is missing.
func (es *entries) run(key entryKey) (ops [][]byte) {
	for next, found := es.ops[key]; found; next, found = es.ops[key] {
		ops, key.number = append(ops, next), key.number+1
	}
	return ops
}

// assemble takes the latest snapshot that is complete, and the changes that follow it.
func (es *entries) assemble() (state coordinator.State, recoveries uint64, gap bool, err error) {
	slices.SortFunc(es.ends, func(a, b entry) int { return cmp.Compare(b.Snapshot, a.Snapshot) })
	for _, end := range es.ends {
		recoveries = recoveriesBefore(end.Snapshot)
		state = coordinator.State{
			Sequence: end.Sequence,
			Chunks:   es.run(entryKey{snapshot: end.Snapshot}),
			Changes:  es.run(entryKey{recoveries: recoveries, number: end.Sequence + 1}),
		}
		if len(state.Chunks) != end.Index {
			continue
		}
		for key := range es.ops {
			gap = gap || key.snapshot == 0 && cmp.Or(cmp.Compare(key.recoveries, recoveries), cmp.Compare(key.number, state.Last())) > 0
		}
		return state, recoveries, gap || es.ends[0].Sequence > state.Last(), nil
	}
	return coordinator.State{}, 0, false, errors.New("the nodes that answer hold no complete snapshot of the metadata")
}
