package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

const (
	cutsPerSplit  = 32
	changesAtOnce = 32
)

// Scatter makes each of the keys the start of a range, and deals those ranges
// out to the servers in turn.
func (c *Client) Scatter(ctx context.Context, account string, at []Key) error {
	return c.ScatterAmong(ctx, account, at, 0)
}

// ScatterAmong is Scatter for no more than so many servers, unless that is zero.
func (c *Client) ScatterAmong(ctx context.Context, account string, at []Key, owners int) error {
	boundaries, err := c.Resolve(ctx, account, at...)
	if err != nil {
		return err
	}
	return scatter(ctx, c, boundaries, owners)
}

// ScatterAt is Scatter for keys of the partition layer.
func (c *Client) ScatterAt(ctx context.Context, boundaries [][]byte) error {
	return scatter(ctx, c, boundaries, 0)
}

func scatter(ctx context.Context, c *Client, boundaries [][]byte, owners int) (err error) {
	for i := range boundaries {
		boundaries[i] = keys.Boundary(boundaries[i])
	}
	slices.SortFunc(boundaries, bytes.Compare)
	boundaries = slices.CompactFunc(boundaries, bytes.Equal)

	var status partition.ClusterStatus
	for done := false; !done; {
		if status, err = ask(ctx, c, partition.Status, rpc.None{}); err != nil {
			return err
		}
		splits := newChanges()
		done = true
		for _, r := range status.Ranges {
			if cuts := nextCuts(r.Bounds, boundaries); len(cuts) > 0 {
				done = false
				splits.Go(func() error { return change(ctx, c, partition.Split, partition.SplitRequest{Range: r.ID, At: cuts}) })
			}
		}
		if err := splits.Wait(); err != nil {
			return err
		}
	}

	servers := chooseOwners(status.Servers, owners)
	if len(servers) == 0 {
		return errors.New("no partition server is up")
	}
	moves := newChanges()
	for _, r := range status.Ranges {
		if i, ok := slices.BinarySearchFunc(boundaries, r.Bounds.Start, bytes.Compare); ok {
			request := partition.MoveRequest{Range: r.ID, To: servers[i%len(servers)].ID}
			moves.Go(func() error {
				if err := change(ctx, c, partition.Move, request); rpc.CodeOf(err) != rpc.Unavailable {
					return err
				}
				return nil // That server is ailing, and the range has gone to another.
			})
		}
	}
	return moves.Wait()
}

// chooseOwners takes every server that may have ranges, or else so many of them, evenly spaced. Servers that
// share a machine or a rack are neighbours, so those then share as few as can be.
func chooseOwners(servers []partition.ServerStatus, count int) (chosen []rpc.Node) {
	servers = slices.DeleteFunc(servers, func(s partition.ServerStatus) bool { return !s.Up || s.Drained })
	if count <= 0 || count >= len(servers) {
		count = len(servers)
	} else {
		slices.SortStableFunc(servers, func(a, b partition.ServerStatus) int {
			return cmp.Or(cmp.Compare(a.Node.Rack, b.Node.Rack), cmp.Compare(a.Node.Addr, b.Node.Addr))
		})
	}
	for i := range count {
		chosen = append(chosen, servers[i*len(servers)/count].Node)
	}
	return chosen
}

// nextCuts picks, evenly, as many of the boundaries inside a range as one split should take.
func nextCuts(bounds keys.Interval, boundaries [][]byte) (cuts [][]byte) {
	inside := slices.DeleteFunc(slices.Clone(boundaries), func(b []byte) bool { return !bounds.Contains(b) || bytes.Equal(b, bounds.Start) })
	for chunk := range slices.Chunk(inside, len(inside)/cutsPerSplit+1) {
		cuts = append(cuts, chunk[0])
	}
	return cuts
}

func newChanges() *errgroup.Group {
	changes := new(errgroup.Group)
	changes.SetLimit(changesAtOnce)
	return changes
}

// change does not mind that the balancer has replaced the range meanwhile.
func change[Request any](ctx context.Context, c *Client, procedure rpc.Procedure[Request, []partition.RangeStatus], request Request) error {
	if _, err := procedure.Call(ctx, c.Leader, request); rpc.CodeOf(err) != rpc.NotFound {
		return err
	}
	return nil
}
