package nemesis

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"strake/internal/admin"
	"strake/internal/fault"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// Kinds that matter only to a cluster with racks enough for erasure coding.
const (
	FaultyEncoder Kind = "faulty-encoder" // The fragments that it computes are wrong, under good checksums.
	ErasureOff    Kind = "erasure-off"    // Coding is off for a while, and the target is killed as it is turned on again.
)

// CodingKinds lists those.
var CodingKinds = []Kind{FaultyEncoder, ErasureOff}

// eagerCoding has extents change their form while the faults strike.
var eagerCoding = stream.ErasurePolicy{Mode: stream.ErasureAuto, MinBytes: 1, Overlap: time.Second}

// Racks lists those that have an extent node.
func (n *Nemesis) Racks() []string {
	racks := map[string]bool{}
	for _, described := range n.cluster.With(admin.Extent) {
		racks[described.Rack] = true
	}
	return slices.Sorted(maps.Keys(racks))
}

// Code is the one that CodeEagerly would bring into use, if any. There must be a rack to spare, or a lost one could not be repaired.
func (n *Nemesis) Code() stream.Code {
	return eagerCoding.Mode.CodeFor(len(n.Racks()))
}

// CodeEagerly has every blob extent coded as soon as it is sealed. It returns the policy that was in force.
func (n *Nemesis) CodeEagerly(ctx context.Context) (before stream.ErasurePolicy, err error) {
	status, err := n.Admin.Status(ctx)
	if err != nil {
		return before, err
	}
	before = status.Streams.Erasure.Policy
	if before.MinBytes == 0 { // An upgraded cluster has none.
		before = stream.NewErasurePolicy(stream.ErasureOff, stream.DefaultErasureAfter)
	}
	return before, n.SetErasure(ctx, eagerCoding)
}

// SetErasure outwaits a change of leader.
func (n *Nemesis) SetErasure(ctx context.Context, policy stream.ErasurePolicy) error {
	return await(ctx, "the erasure policy to be taken", func() error {
		_, err := stream.SetErasure.CallWithin(ctx, changeTimeout, n.Admin.Leader, policy)
		return err
	})
}

func (i *injection) turnErasureOff(victims []string) error {
	off := eagerCoding
	off.Mode = stream.ErasureOff
	return errors.Join(i.SetErasure(i.ctx, off), i.wait(), i.SetErasure(context.WithoutCancel(i.ctx), eagerCoding), i.stopping(victims, nothing))
}

func spoilEncoder(s *fault.State) { s.FaultyEncoder = true }

// WithoutFragments has all blobs coded, and destroys the fragments in as many racks as the code has parities.
// Repair cannot make them again while during runs, since every encoder is faulty. It counts those that it has destroyed.
// During runs even if that fails.
func (n *Nemesis) WithoutFragments(ctx context.Context, seed uint64, during func()) (destroyed int, err error) {
	racks := n.Racks()
	rand.New(rand.NewPCG(seed, 3)).Shuffle(len(racks), func(i, j int) { racks[i], racks[j] = racks[j], racks[i] })
	racks = racks[:n.Code().ParityFragments()]
	if err := n.codeAll(ctx); err != nil {
		during()
		return 0, err
	}
	err = n.upsetting(func(_ admin.Node, s *fault.State) { spoilEncoder(s) }, func() (err error) {
		destroyed, err = n.destroyFragments(racks)
		n.Log.Info("destroyed fragments", "racks", racks, "fragments", destroyed)
		during()
		return err
	})
	return destroyed, err
}

// codeAll also has all damage repaired, which would otherwise count on top of what is destroyed.
func (n *Nemesis) codeAll(ctx context.Context) error {
	ranges, err := partition.Status.Call(ctx, n.Admin.Leader, rpc.None{})
	if err != nil {
		return err
	}
	for _, r := range ranges.Ranges { // That seals its blob extents. A range that is changing hands seals them anyway.
		_, _ = partition.Collect.CallWithin(ctx, changeTimeout, r.Owner.Peer(n.Admin.Endpoint), r.Assignment())
	}
	const quietPolls = 5
	quiet := 0
	err = await(ctx, "the conversions to end", func() error {
		status, err := stream.Status.CallWithin(ctx, changeTimeout, n.Admin.Leader, rpc.None{})
		quiet++
		if e := status.Erasure; err != nil || e.CodedBytes == 0 || e.Converting+e.OverlapBytes > 0 {
			quiet = 0
		}
		return unless(quiet >= quietPolls, fmt.Sprintf("%+v, %v", status.Erasure, err))
	})
	if err == nil {
		_, err = AwaitVerified(ctx, n.Admin)
	}
	return err
}

// destroyFragments empties the files, since a node that has one open would not miss its name.
func (n *Nemesis) destroyFragments(racks []string) (destroyed int, err error) {
	for _, described := range n.cluster.With(admin.Extent) {
		for _, dir := range described.Dirs() {
			files, listErr := filesIn(dir)
			err = errors.Join(err, listErr)
			for _, f := range files {
				number, _, _ := strings.Cut(f.Name(), "-")
				id, _ := strconv.ParseUint(number, 10, 64) // Zero is no fragment.
				if slices.Contains(racks, described.Rack) && stream.ExtentID(id).IsFragment() && f.Size() > 0 {
					destroyed, err = destroyed+1, errors.Join(err, ignoreMissing(os.Truncate(f.path, 0)))
				}
			}
		}
	}
	return destroyed, err
}
