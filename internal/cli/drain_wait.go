package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"strake/internal/admin"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// A command that may run for hours outlasts a change of leader.
	statusTimeout = time.Minute
	// The space that a removal waits for may be on its way, from garbage or from erasure coding.
	roomTimeout = 30 * time.Second
)

// remainder is what a status says of a drain or a removal.
type remainder struct {
	left           int64
	done, draining bool
}

// vacate gives the chosen nodes an administrative state, which is Draining or Leaving. It then shows how much is left on their disks until
// each is done, and the cluster can still do without them. The manager carries on if we are interrupted.
//
// That is judged by a status which is read after the state has been stored. So of two commands that overlap, one sees the other's.
func (c chosen) vacate(ctx context.Context, state stream.AdminState, what string, measure func(stream.NodeStatus) (left int64, done bool)) error {
	if err := c.assign(ctx, state); err != nil {
		return err
	}
	heard, hadRoom := time.Now(), time.Now()
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; pause = progressInterval {
		status, err := c.client.Status(ctx)
		if err != nil && time.Since(heard) > statusTimeout {
			return err
		} else if err != nil {
			c.progress.say("waiting: %v", err)
			continue
		}
		heard = time.Now()
		r, err := c.remainderIn(status, state, measure)
		if err != nil {
			return err
		}
		if repair := status.Streams.Repair; r.done || !repair.LacksSpace || repair.Copying > 0 {
			hadRoom = heard
		} else if heard.Sub(hadRoom) > roomTimeout {
			return fmt.Errorf("the copying has stopped for want of room, with %d %s to go: make room and run this again, or take it back with strake node undrain", r.left, what)
		}
		if finished, err := c.confirm(ctx, status, r); finished {
			return err
		}
		if status.Repair.BytesLeft > 0 {
			c.progress.say("%d %s to go; the cluster has %s", r.left, what, status.Repair)
		} else {
			c.progress.say("%d %s to go", r.left, what)
		}
	}
	return ctx.Err()
}

func (c chosen) remainderIn(status *admin.Status, state stream.AdminState, measure func(stream.NodeStatus) (int64, bool)) (r remainder, err error) {
	const putBack = "%s has restarted or been put back in service meanwhile"
	for _, server := range status.Partitions.Servers {
		if slices.Contains(c.servers, server.Node.ID) && !server.Drained {
			return r, fmt.Errorf(putBack, server.Node.ID)
		}
	}
	r.draining = state == stream.Draining
	r.done = !slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool {
		return n.Note == admin.DisksAreChanging && !slices.Contains(c.ids, n.ID)
	})
	for _, n := range status.Streams.Nodes {
		if !slices.Contains(c.ids, n.Node.ID) {
			continue
		} else if n.AdminState == stream.Serving {
			return r, fmt.Errorf(putBack, n.Node.ID)
		} else if r.draining != (n.AdminState == stream.Draining) {
			return r, fmt.Errorf("%s is now %v, by another command", n.Node.ID, n.AdminState)
		}
		left, done := measure(n)
		r.left, r.done = r.left+left, r.done && done
	}
	return r, nil
}

// confirm repeats the order, which the manager refuses if the other racks have become too few meanwhile, and the command's own checks.
// A drain then ends at once. A removal waits for the other nodes, and is checked only before the nodes are shut out.
func (c chosen) confirm(ctx context.Context, status *admin.Status, r remainder) (finished bool, err error) {
	switch {
	case r.draining:
		err = cmp.Or(c.checkAQuorumStays(status), c.tellDisks(ctx, stream.Drain))
		if rpc.CodeOf(err) == rpc.Invalid {
			return true, c.takeBack(ctx, err)
		}
	case r.done:
		if err = cmp.Or(c.tellDisks(ctx, stream.Remove), c.checkAFrontendStays(status), c.checkAServerStays(status)); err != nil {
			err = fmt.Errorf("nothing is left to copy, but nobody is shut out yet; run this again later, or strake node undrain: %w", err)
		}
	}
	return r.done, err
}
