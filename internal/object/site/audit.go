package site

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"strake/internal/object/access"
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
	return walkKeys(ctx, executor, within, func(ctx context.Context, left keys.Interval) ([]byte, error) {
		reply, err := executor.Execute(ctx, listExtentsCommand, partition.Request{Key: left.Start, Args: left.End})
		if err != nil {
			return nil, fmt.Errorf("the cluster has lost extents, and cannot tell whose they are: %w", err)
		}
		r := wire.NewReader(reply)
		next := r.Bytes()
		for r.Len() > 0 && r.Err() == nil {
			if id, boundary := stream.ExtentID(r.Uint()), r.Bytes(); lost[id] {
				return nil, fmt.Errorf("the bytes of %s %w", keys.Format(boundary), ErrBytesLost)
			}
		}
		return next, r.Err()
	})
}

// Audit looks for an account's lost bytes at each step of one command.
type Audit struct {
	Leader rpc.Caller

	// A row gets its bytes only from a new write or from another row, so an account never comes to use a lost extent that it did not.
	unused LostExtents
}

func (a *Audit) check(ctx context.Context, executor partition.Executor, account string) error {
	lost, err := AskLostExtents(ctx, a.Leader)
	if err != nil {
		return err
	}
	fresh := maps.Clone(lost)
	maps.DeleteFunc(fresh, func(id stream.ExtentID, _ bool) bool { return a.unused[id] })
	if err = fresh.CheckUnused(ctx, executor, access.AccountKeys(account)); err == nil {
		a.unused = lost
	}
	return err
}

var listExtentsCommand = &partition.Command{Op: 0xf6, Name: "site.list-extents", Effect: partition.Reads, Bulk: true, Sifts: true, Run: runListExtents}

// runListExtents replies with where to go on, and with each extent to which the first rows refer, followed by one of its partition keys.
func runListExtents(tx partition.Tx, request partition.Request) ([]byte, error) {
	const maxRows = 16 * maxListedRows
	var listed []byte
	rows, rowBytes, seen := tx.Scan(keys.Interval{Start: request.Key, End: request.Args}), 0, map[stream.ExtentID]bool{}
	for count := 0; rows.Next(); count++ {
		if count == maxRows || rowBytes+len(listed) > maxListedBytes {
			return append(wire.AppendBytes(nil, rows.Key()), listed...), nil
		}
		rowBytes += len(rows.Key()) + len(rows.Row().Value)
		for _, span := range rows.Row().Spans {
			if !seen[span.Extent] {
				seen[span.Extent], listed = true, wire.AppendBytes(wire.AppendUint(listed, uint64(span.Extent)), keys.Boundary(rows.Key()))
			}
		}
	}
	return append(wire.AppendBytes(nil, tx.Bounds().End), listed...), rows.Err()
}
