package catalog

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	// rangesAtOnce lets one request visit the thousands of ranges that a name may have.
	rangesAtOnce = 64

	busyPause = 20 * time.Millisecond
)

// errEntriesPending puts off the discard of a deleted name's rows. ResumeDeletes comes back to it.
var errEntriesPending = &partition.Refusal{Code: "ServerBusy", Detail: "Events of its last changes are still being delivered."}

// eviction is what is done to each of some ranges. It is safe to repeat, at any later time.
type eviction struct {
	minVersion partition.Guard
	prefix     []byte
	discard    bool // The rows that have the prefix go too.
	ofReplica  bool // It follows a discard at the account's other site.
}

// RaiseMinVersion raises a minimum version in every range that overlaps an interval. When it returns, each write
// there with a lower guard is visible already, or will never be applied. An interval that starts within a name must end there.
func RaiseMinVersion(ctx context.Context, executor partition.Executor, minVersion partition.Guard, within keys.Interval) error {
	_, err := eviction{minVersion: minVersion, prefix: within.Start}.apply(ctx, executor, within)
	return err
}

// apply visits the ranges side by side. They may split and merge meanwhile, since their
// successors inherit the minimum version. If it fails, it has still visited all the keys before reached.
func (e eviction) apply(ctx context.Context, executor partition.Executor, within keys.Interval) (reached []byte, err error) {
	starts := append([][]byte{within.Start}, partition.Boundaries(executor, within)...)
	ends, visited := slices.Concat(starts[1:], [][]byte{within.End}), make([]bool, len(starts))
	group, ctx := errgroup.WithContext(partition.WithCaller(ctx, nil))
	group.SetLimit(rangesAtOnce)
	for i := range starts {
		group.Go(func() error {
			err := e.walk(ctx, executor, keys.Interval{Start: starts[i], End: ends[i]})
			visited[i] = err == nil
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return starts[slices.Index(visited, false)], err
	}
	return within.End, nil
}

// walk goes by where the owners say that their ranges end, so a stale map costs only time.
func (e eviction) walk(ctx context.Context, executor partition.Executor, left keys.Interval) error {
	request, command := partition.Request{Args: e.encode()}, evict
	if e.ofReplica {
		command = evictReplica
	}
	if e.discard { // Ranges refuse it if the catalog may have forgotten the delete since, and the name be in use again.
		request.Guard.Version = e.minVersion.Version
	}
	for len(left.Start) > 0 && !left.Empty() {
		if err := ctx.Err(); err != nil {
			return err
		}
		request.Key = left.Start
		switch end, err := executor.Execute(ctx, command, request); {
		case err == nil:
			left.Start = end
		case rpc.CodeOf(err) != rpc.Busy || wait.Sleep(ctx, busyPause) != nil: // Of many ranges, one is likely to be busy.
			return err
		}
	}
	return nil
}

func (e eviction) encode() []byte {
	b := wire.AppendUint(wire.AppendBytes(nil, e.minVersion.Scope), e.minVersion.Version)
	return wire.AppendBool(wire.AppendBytes(b, e.prefix), e.discard)
}

// runEvict applies an eviction to one range, and replies with where the range ends.
func runEvict(tx partition.Tx, request partition.Request) ([]byte, error) {
	r := wire.NewReader(request.Args)
	e := eviction{minVersion: partition.Guard{Scope: r.Text(), Version: r.Uint()}, prefix: r.Bytes(), discard: r.Bool()}
	if r.Err() != nil {
		return nil, r.Err()
	}
	tx.Lock(e.prefix)
	// The delete has shut out every writer already, so no entry can come after this check.
	if e.discard && tx.HasEntries(keys.Prefixed(e.prefix)) {
		return nil, errEntriesPending
	}
	tx.RaiseMinVersionFor(e.minVersion, e.prefix)
	if e.discard {
		tx.Discard(keys.Prefixed(e.prefix).Intersect(tx.Bounds()))
	}
	return append([]byte(nil), tx.Bounds().End...), nil
}

// Touch has the range of a key log a write that changes nothing, to show that it can.
func Touch(ctx context.Context, executor partition.Executor, key []byte) error {
	const scope = "$touch" // A minimum version of 0 admits every request.
	_, err := executor.Execute(ctx, evict, partition.Request{Key: key, Args: eviction{minVersion: partition.Guard{Scope: scope}, prefix: []byte(scope)}.encode()})
	return err
}
