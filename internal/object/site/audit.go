package site

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"strake/internal/format"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

// The least version records the losses that an operator has accepted. Bytes may also be gone before anybody has accepted that,
// and nobody is asked about a sealed extent. Its nodes may yet return, so nothing records it: a step that relies on the bytes looks for itself.

// ErrBytesLost is wrapped by the error that names a blob whose bytes are out of reach.
var ErrBytesLost = errors.New("lie in an extent that has no copy within reach, or whose seal waits")

var errGivenUp error = givenUp{}

// givenUp is an ErrBytesLost that no node's return can mend.
type givenUp struct{}

func (givenUp) Error() string { return "have been given up by a forced seal" }
func (givenUp) Unwrap() error { return ErrBytesLost }

// LostExtents are those of a cluster that have no copy within reach, or whose seals wait.
type LostExtents map[stream.ExtentID]bool

// AskLostExtents costs one cheap call while there are none. It waits for a new leader to hear from the nodes, or to miss them.
func AskLostExtents(ctx context.Context, leader rpc.Caller) (LostExtents, error) {
	status, err := stream.Status.Call(ctx, leader, rpc.None{})
	for err == nil && slices.ContainsFunc(status.Nodes, func(n stream.NodeStatus) bool { return n.Presumed }) {
		if err = wait.Sleep(ctx, pollInterval); err == nil {
			status, err = stream.Status.Call(ctx, leader, rpc.None{})
		}
	}
	if err != nil || status.Extents.Lost+status.Extents.Unsealable == 0 {
		return nil, err
	}
	lost := LostExtents{}
	for from := stream.ExtentID(0); ; {
		page, err := stream.ListLost.Call(ctx, leader, from)
		if err != nil {
			return nil, fmt.Errorf("the cluster has lost extents, and its leader does not say which: %w", err)
		} else if len(page) == 0 {
			return lost, nil
		}
		for _, id := range page {
			lost[id] = true
		}
		from = page[len(page)-1] + 1
	}
}

// CheckUnused fails with ErrBytesLost if a row of the interval refers to one of the extents. It reads no row if there are none.
func (lost LostExtents) CheckUnused(ctx context.Context, executor partition.Executor, within keys.Interval) error {
	if len(lost) == 0 {
		return nil
	}
	err := visitUses(ctx, executor, within, func(_ context.Context, uses []extentUse) error {
		if n := slices.IndexFunc(uses, func(u extentUse) bool { return lost[u.extent] }); n >= 0 {
			return fmt.Errorf("the bytes of %s %w", keys.Format(uses[n].boundary), ErrBytesLost)
		}
		return nil
	})
	if err != nil && !errors.Is(err, ErrBytesLost) {
		return fmt.Errorf("the cluster has lost extents, and cannot tell whose they are: %w", err)
	}
	return err
}

// CheckSeals fails with ErrBytesLost if a row of the interval refers to bytes beyond the end of a sealed extent. That is the only
// trace of a seal that a leader of release 0.9.0 has forced. It reads every row, but for those that such a release still serves.
func CheckSeals(ctx context.Context, leader rpc.Caller, executor partition.Executor, within keys.Interval) error {
	const locatedAtOnce = 1024
	var lengths sync.Map // Of sealed extents, which never change.
	return visitUses(ctx, executor, within, func(ctx context.Context, uses []extentUse) error {
		var unknown []stream.ExtentID
		for _, u := range uses {
			if _, known := lengths.Load(u.extent); !known {
				unknown = append(unknown, u.extent)
			}
		}
		for ids := range slices.Chunk(unknown, locatedAtOnce) {
			found, err := stream.Locate.Call(ctx, leader, ids)
			if err != nil {
				return err
			}
			for _, e := range found {
				if e.Sealed {
					lengths.Store(e.ID, e.Length)
				}
			}
		}
		for _, u := range uses {
			if length, sealed := lengths.Load(u.extent); sealed && u.end > length.(int64) {
				return fmt.Errorf("the bytes of %s %w", keys.Format(u.boundary), errGivenUp)
			}
		}
		return nil
	}, rpc.Invalid)
}

// Audit looks for an account's lost bytes at each step of one command.
type Audit struct {
	Leader rpc.Caller

	// A row gets its bytes only from a new write or from another row, so an account never comes to use a lost extent that it did not.
	unused LostExtents

	checkedSeals bool
}

func (a *Audit) check(ctx context.Context, executor partition.Executor, name string) error {
	if err := a.checkSeals(ctx, executor, name); err != nil {
		return err
	}
	lost, err := AskLostExtents(ctx, a.Leader)
	if err != nil {
		return err
	}
	fresh := maps.Clone(lost)
	maps.DeleteFunc(fresh, func(id stream.ExtentID, _ bool) bool { return a.unused[id] })
	if err = fresh.CheckUnused(ctx, executor, access.AccountKeys(name)); err == nil {
		a.unused = lost
	}
	return err
}

// checkSeals reads the account once, and only if a seal since its link was made could have gone unrecorded.
func (a *Audit) checkSeals(ctx context.Context, executor partition.Executor, name string) error {
	if a.checkedSeals {
		return nil
	}
	accounts, err := account.Load(ctx, executor, account.Snapshot{})
	if err == nil && !accounts.LinkOf(name).SealsRecorded {
		err = CheckSeals(ctx, a.Leader, executor, access.AccountKeys(name))
	}
	a.checkedSeals = err == nil
	return err
}

// lossesSoFar is for a link that is being made. See replication.Link.
func (s Site) lossesSoFar(ctx context.Context, name string) (leastVersion uint64, sealsRecorded bool, _ error) {
	accounts, err := account.Load(ctx, s.Accounts.Executor, account.Snapshot{})
	if err == nil {
		leastVersion, err = LeastVersion(ctx, s.Accounts.Executor, name)
	}
	return leastVersion, accounts.Format() >= format.V10, err
}

// extentUse says how far into an extent some rows reach, and has the partition key of one that reaches so far.
type extentUse struct {
	extent   stream.ExtentID
	end      int64
	boundary []byte
}

// visitUses calls visit for each page of rows, side by side. It passes over the rest of a range whose owner fails with one of the codes.
func visitUses(ctx context.Context, executor partition.Executor, within keys.Interval, visit func(context.Context, []extentUse) error, ignored ...rpc.Code) error {
	return walkKeys(ctx, executor, within, func(ctx context.Context, left keys.Interval) ([]byte, error) {
		reply, err := executor.Execute(ctx, listExtentsCommand, partition.Request{Key: left.Start, Args: left.End})
		if err != nil && slices.Contains(ignored, rpc.CodeOf(err)) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		r := wire.NewReader(reply)
		next := r.Bytes()
		var uses []extentUse
		for r.Len() > 0 && r.Err() == nil {
			uses = append(uses, extentUse{stream.ExtentID(r.Uint()), r.Int(), r.Bytes()})
		}
		if r.Err() != nil {
			return nil, r.Err()
		}
		return next, visit(ctx, uses)
	})
}

var listExtentsCommand = &partition.Command{Op: 0xf6, Name: "site.list-extents", Effect: partition.Reads, Bulk: true, Sifts: true, Run: runListExtents}

// runListExtents replies with where to go on, and with an extentUse for each extent to which the first rows refer.
func runListExtents(tx partition.Tx, request partition.Request) ([]byte, error) {
	const maxRows = 16 * maxListedRows
	uses := map[stream.ExtentID]extentUse{}
	reply := func(next []byte) []byte {
		b := wire.AppendBytes(nil, next)
		for _, id := range slices.Sorted(maps.Keys(uses)) {
			b = wire.AppendBytes(wire.AppendInt(wire.AppendUint(b, uint64(id)), uses[id].end), uses[id].boundary)
		}
		return b
	}
	rows, bytes := tx.Scan(keys.Interval{Start: request.Key, End: request.Args}), 0
	for count := 0; rows.Next(); count++ {
		if count == maxRows || bytes > maxListedBytes {
			return reply(rows.Key()), nil
		}
		bytes += len(rows.Key()) + len(rows.Row().Value)
		var boundary []byte
		for _, span := range rows.Row().Spans {
			if earlier := uses[span.Extent]; span.End() > earlier.end {
				if boundary == nil {
					boundary = slices.Clone(keys.Boundary(rows.Key()))
				}
				uses[span.Extent], bytes = extentUse{span.Extent, span.End(), boundary}, bytes+max(0, len(boundary)-len(earlier.boundary))
			}
		}
	}
	return reply(tx.Bounds().End), rows.Err()
}
