package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// chosen is the storage nodes that a command is about.
type chosen struct {
	client    *admin.Client
	leader    rpc.Caller
	selection stream.Selection
	status    *admin.Status
	ids       []string
	gone      []string // Those that have been shut out already, but are still in the description.
	servers   []string // Those that serve partitions.
	hasDisks  bool
	progress  *progress
}

// onNodes makes a command that changes the chosen nodes, and reports the outcome.
func onNodes(verb, short, outcome string, change func(context.Context, chosen) error) *cobra.Command {
	return onChosen(verb, short, func(cmd *cobra.Command, c chosen) error {
		if err := change(cmd.Context(), c); err != nil {
			return err
		}
		return report(cmd, map[string]any{"nodes": c.ids}, "%s: %s.", strings.Join(c.ids, ", "), outcome)
	})
}

func onChosen(verb, short string, act func(*cobra.Command, chosen) error) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " {NODE | --rack RACK}", Short: short, Args: cobra.MaximumNArgs(1)}
	rack := cmd.Flags().String("rack", "", "every storage node of this rack")
	return onCluster(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		c := chosen{client: client, leader: client.Leader, selection: stream.Selection{Node: strings.Join(args, ""), Rack: *rack}, progress: newProgress(cmd)}
		if (c.selection.Node == "") == (c.selection.Rack == "") {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		if err := c.resolve(cmd.Context()); err != nil {
			return err
		}
		if verb == "remove" && len(c.ids) == 0 { // It was interrupted at its very end.
			c.ids = c.gone
		}
		if len(c.ids) == 0 {
			return fmt.Errorf("no storage node is called %q, or is in such a rack", c.selection.Node+c.selection.Rack)
		}
		return act(cmd, c)
	})
}

func (c *chosen) resolve(ctx context.Context) error {
	c.client.Coordinators(ctx) // For the latest membership.
	status, err := c.client.Status(ctx)
	if err != nil {
		return err
	}
	c.choose(status)
	return nil
}

func (c *chosen) choose(status *admin.Status) {
	c.status = status
	for _, n := range c.client.Cluster.Nodes {
		if (n.ID == c.selection.Node || n.Rack == c.selection.Rack) && c.isShutOut(n.ID) {
			c.gone = append(c.gone, n.ID)
		}
	}
	for _, n := range status.Nodes {
		if selected := n.ID == c.selection.Node || n.Rack == c.selection.Rack; !selected || !n.IsStorage() {
			continue
		}
		c.ids = append(c.ids, n.ID)
		// The stream manager has no record of a node that never started.
		c.hasDisks = c.hasDisks || slices.ContainsFunc(status.Streams.Nodes, func(disks stream.NodeStatus) bool { return disks.Node.ID == n.ID })
		if slices.Contains(n.Roles, admin.Partition) {
			c.servers = append(c.servers, n.ID)
		}
	}
}

// isShutOut is true too of a coordinator's earlier machine, once its storage has been removed.
func (c chosen) isShutOut(id string) bool {
	stored := slices.ContainsFunc(c.status.Streams.Nodes, func(n stream.NodeStatus) bool { return n.Node.ID == id })
	return c.client.Membership.Current().Removes(id) || stored && !c.status.Node(id).IsStorage()
}

func (c chosen) tellDisks(ctx context.Context, procedure rpc.Procedure[stream.Selection, rpc.None]) (err error) {
	if c.hasDisks {
		_, err = procedure.Call(ctx, c.leader, c.selection)
	}
	return err
}

// assign goes to the stream manager first, and takes that back if the partition manager refuses. It asks
// all servers at once, so that none is handed the ranges of another.
func (c chosen) assign(ctx context.Context, state stream.AdminState) error {
	disks, untilRestart := stream.Remove, state == stream.Draining
	if untilRestart {
		disks = stream.Drain
	}
	if err := c.tellDisks(ctx, disks); err != nil {
		return err
	}
	failures := make(chan error, len(c.servers))
	for _, id := range c.servers {
		go func() {
			_, err := partition.Drain.Call(ctx, c.leader, partition.DrainRequest{Server: id, UntilRestart: untilRestart})
			failures <- err
		}()
	}
	var err error
	refused := false
	for range c.servers {
		failure := <-failures
		err, refused = errors.Join(err, failure), refused || failure != nil && rpc.NotApplied(failure)
	}
	if refused && ctx.Err() == nil {
		return c.takeBack(ctx, err)
	}
	return err
}

// takeBack follows a refusal. It puts the nodes back in service, unless an earlier command has begun to remove them.
func (c chosen) takeBack(ctx context.Context, refusal error) error {
	for _, id := range c.ids {
		one := chosen{client: c.client, leader: c.leader, selection: stream.Selection{Node: id}}
		one.choose(c.status)
		if before := c.status.Node(id).AdminState; before != stream.Serving.String() && before != stream.Draining.String() {
			continue
		}
		if err := undrain(ctx, one); err != nil {
			return fmt.Errorf("%w; run strake node undrain, since %s could not be put back in service: %v", refusal, id, err)
		}
	}
	return refusal
}

func drainCommand() *cobra.Command {
	var awayFor time.Duration
	cmd := onNodes("drain", "Move work off nodes, so that they can restart unnoticed", "drained, and safe to restart", func(ctx context.Context, c chosen) error {
		c.selection.AwayFor = awayFor
		return drain(ctx, c)
	})
	cmd.Flags().DurationVar(&awayFor, "for", 0, "do not copy the nodes' replicas elsewhere unless they are down for longer than this, such as 30m")
	return cmd
}

// checkAQuorumStays is for nodes that are coordinators too. One that restarts rejoins only through a majority of all.
func (c chosen) checkAQuorumStays(status *admin.Status) error {
	var all, staying, leaving int
	for _, n := range status.Nodes {
		if !slices.Contains(n.Roles, admin.Coordinator) {
			continue
		}
		all++
		if slices.Contains(c.ids, n.ID) {
			leaving++
			if !slices.Contains(n.Roles, admin.Partition) && !slices.Contains(n.Roles, admin.Extent) { // No manager could record its drain.
				return rpc.Errorf(rpc.Invalid, "%s has no ranges or extents to drain, and is a coordinator: restart it while all the others vote", n.ID)
			}
		} else if n.State == admin.Up && n.AdminState != stream.Draining.String() {
			staying++
		}
	}
	if leaving > 0 && staying <= all/2 {
		return rpc.Errorf(rpc.Invalid, "only %d of the %d coordinators would be left running, and none could lead; start or undrain the others first", staying, all)
	}
	return nil
}

func drain(ctx context.Context, c chosen) error {
	if err := c.checkAQuorumStays(c.status); err != nil {
		return err
	}
	return c.vacate(ctx, stream.Draining, "extents that are open, or short of copies elsewhere", func(n stream.NodeStatus) (int64, bool) {
		left := n.OpenReplicas + n.NeededReplicas
		return left, left == 0
	})
}

func undrain(ctx context.Context, c chosen) error {
	err := c.tellDisks(ctx, stream.Undrain)
	for _, id := range c.servers {
		if err == nil {
			_, err = partition.Undrain.Call(ctx, c.leader, id)
		}
	}
	if err == nil && c.hasFrontend() {
		err = c.client.WithdrawRemoval(ctx, c.ids)
	}
	return err
}
