package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/node"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

func nodeCommand() *cobra.Command {
	var path, dataDir string
	cmd := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node, or add, drain or remove nodes",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := node.LoadConfig(path)
			if err != nil {
				return err
			}
			if dataDir != "" {
				config.DataDir = dataDir
			}
			signal.Ignore(syscall.SIGPIPE) // Losing the log's reader is no reason to die.
			log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: config.LogLevel})).With("node", config.ID)
			// SIGTERM is for one node, and SIGINT for all those of a terminal or of strake up.
			hurry, stop := signal.NotifyContext(context.WithoutCancel(cmd.Context()), syscall.SIGINT)
			defer stop()
			if err := node.Run(cmd.Context(), hurry, config, log); err != nil {
				return fmt.Errorf("node %s: %w", config.ID, err)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the node's "+local.ConfigFile)
	cmd.Flags().StringVar(&dataDir, "data-dir", "", "where to keep data, in place of the configuration's data_dir")
	cmd.AddCommand(
		addCommand(),
		onNodes("drain", "Move work off nodes, so that they can restart unnoticed", "drained, and safe to restart", drain),
		onNodes("undrain", "Take back a drain or a removal", "back in service", undrain),
		onNodes("remove", "Move all work and data off nodes for good", "removed, and safe to switch off", remove),
	)
	return require(cmd, "config")
}

func addCommand() *cobra.Command {
	var site local.Site
	cmd := &cobra.Command{Use: "add --host HOST --rack RACK", Short: "Write the configuration of a new storage node", Args: cobra.NoArgs}
	siteFlags(cmd, &site)
	names := cmd.Flags().StringSlice("roles", nil, "any of frontend, partition and extent (default all three)")
	return require(onCluster(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		var roles []admin.Role
		for _, name := range *names {
			roles = append(roles, admin.Role(name))
		}
		client.Coordinators(cmd.Context()) // For the latest roster.
		added, err := local.AddNode(client.Cluster, client.Roster.Current(), site, roles)
		if err != nil {
			return err
		}
		return reportNewNode(cmd, added, site)
	}), "host", "rack")
}

func siteFlags(cmd *cobra.Command, site *local.Site) {
	cmd.Flags().StringVar(&site.Host, "host", "", "the name or address of its machine")
	cmd.Flags().StringVar(&site.Rack, "rack", "", "its rack")
	cmd.Flags().IntVar(&site.Port, "port", 0, "the first of its five ports (default the next that the cluster has not used there)")
}

func reportNewNode(cmd *cobra.Command, n admin.Node, site local.Site) error {
	return report(cmd, n, "Copy the folder %s to %s, and there run: strake node --config %s/%s", n.ID, site.Host, n.ID, local.ConfigFile)
}

// chosen is the storage nodes that a command is about.
type chosen struct {
	client    *admin.Client
	selection stream.Selection
	ids       []string
	servers   []string // Those that serve partitions.
	hasDisks  bool
	progress  *progress
}

func onNodes(verb, short, outcome string, change func(context.Context, chosen) error) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " {NODE | --rack RACK}", Short: short, Args: cobra.MaximumNArgs(1)}
	rack := cmd.Flags().String("rack", "", "every storage node of this rack")
	return onCluster(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		c := chosen{client: client, selection: stream.Selection{Node: strings.Join(args, ""), Rack: *rack}, progress: newProgress(cmd)}
		if (c.selection.Node == "") == (c.selection.Rack == "") {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		if err := c.resolve(cmd.Context()); err != nil {
			return err
		}
		if err := change(cmd.Context(), c); err != nil {
			return err
		}
		return report(cmd, map[string]any{"nodes": c.ids}, "%s: %s.", strings.Join(c.ids, ", "), outcome)
	})
}

func (c *chosen) resolve(ctx context.Context) error {
	status, err := c.client.Status(ctx)
	if err != nil {
		return err
	}
	for _, n := range status.Nodes {
		if n.ID != c.selection.Node && n.Rack != c.selection.Rack || !n.IsStorage() {
			continue
		}
		c.ids, c.hasDisks = append(c.ids, n.ID), c.hasDisks || slices.Contains(n.Roles, admin.Extent)
		if slices.Contains(n.Roles, admin.Partition) {
			c.servers = append(c.servers, n.ID)
		}
	}
	if len(c.ids) == 0 {
		return fmt.Errorf("no storage node is called %q, or is in such a rack", c.selection.Node+c.selection.Rack)
	}
	return nil
}

func (c chosen) tellDisks(ctx context.Context, procedure rpc.Procedure[stream.Selection, rpc.None]) (err error) {
	if c.hasDisks {
		_, err = procedure.Call(ctx, c.client.Leader, c.selection)
	}
	return err
}

// vacate goes to the stream manager first, since that is who may refuse. It asks
// all servers at once, so that none is handed the ranges of another.
func (c chosen) vacate(ctx context.Context, disks rpc.Procedure[stream.Selection, rpc.None], untilRestart bool) error {
	if err := c.tellDisks(ctx, disks); err != nil {
		return err
	}
	failures := make(chan error, len(c.servers))
	for _, id := range c.servers {
		go func() {
			_, err := partition.Drain.Call(ctx, c.client.Leader, partition.DrainRequest{Server: id, UntilRestart: untilRestart})
			failures <- err
		}()
	}
	var err error
	for range c.servers {
		err = errors.Join(err, <-failures)
	}
	return err
}

func drain(ctx context.Context, c chosen) error {
	if err := c.vacate(ctx, stream.Drain, true); err != nil {
		return err
	}
	return c.await(ctx, "open extents", func(n stream.NodeStatus) (int64, bool) { return n.OpenReplicas, n.OpenReplicas == 0 })
}

func remove(ctx context.Context, c chosen) error {
	if err := c.vacate(ctx, stream.Remove, false); err != nil {
		return err
	}
	return c.await(ctx, "replicas", func(n stream.NodeStatus) (int64, bool) { return n.Replicas, n.Duty == stream.Removed })
}

func undrain(ctx context.Context, c chosen) error {
	err := c.tellDisks(ctx, stream.Undrain)
	for _, id := range c.servers {
		if err == nil {
			_, err = partition.Undrain.Call(ctx, c.client.Leader, id)
		}
	}
	return err
}

// await shows how much is left on the chosen disks until each is done. The
// manager carries on if we are interrupted.
func (c chosen) await(ctx context.Context, what string, measure func(stream.NodeStatus) (left int64, done bool)) error {
	for {
		status, err := c.client.Status(ctx)
		if err != nil {
			return err
		}
		total, allDone := int64(0), true
		for _, n := range status.Streams.Nodes {
			if !slices.Contains(c.ids, n.Node.ID) {
				continue
			} else if n.Duty == stream.Serving {
				return fmt.Errorf("%s has restarted or been put back in service meanwhile", n.Node.ID)
			}
			left, done := measure(n)
			total, allDone = total+left, allDone && done
		}
		if allDone {
			return nil
		}
		if status.Repair.BytesLeft > 0 {
			c.progress.say("%d %s to go; the cluster has %s", total, what, status.Repair)
		} else {
			c.progress.say("%d %s to go", total, what)
		}
		if err := wait.Sleep(ctx, progressInterval); err != nil {
			return err
		}
	}
}
