package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/host"
	"strake/internal/local"
	"strake/internal/node"
)

// lastLinesTimeout is how long a node that has stopped waits for its log.
const lastLinesTimeout = 500 * time.Millisecond

func nodeCommand() *cobra.Command {
	var path string
	var overrides node.Overrides
	cmd := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node, or add, drain or remove nodes",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := overrides.Load(path)
			if err != nil {
				return err
			}
			signal.Ignore(syscall.SIGPIPE) // Losing the log's reader is no reason to die.
			queue := node.NewLogQueue(cmd.ErrOrStderr())
			log := slog.New(slog.NewTextHandler(queue, &slog.HandlerOptions{Level: config.LogLevel})).With("node", config.ID)
			// SIGTERM is for one node, and SIGINT for all those of a terminal or of strake up.
			hurry, stop := signal.NotifyContext(context.WithoutCancel(cmd.Context()), syscall.SIGINT)
			defer stop()
			err = node.Run(cmd.Context(), hurry, config, log)
			flushed := queue.Flush(lastLinesTimeout)
			if errors.Is(err, node.ErrStartAfresh) && cmd.Context().Err() == nil {
				err = errors.Join(err, host.Reexecute())
			}
			if err != nil && !flushed {
				return errNowhereToSay
			} else if err != nil {
				return fmt.Errorf("node %s: %w", config.ID, err)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the node's "+local.ConfigFile)
	cmd.Flags().StringVar(&overrides.WorkDir, "work-dir", "", "where to keep all that the node would write in the configuration's folder")
	cmd.Flags().StringVar(&overrides.DataDir, "data-dir", "", "where to keep data, in place of the configuration's data_dir")
	cmd.Flags().StringVar(&overrides.StateDir, "state-dir", "", "likewise for state_dir")
	cmd.Flags().StringVar(&overrides.ID, "id", "", "likewise for id")
	cmd.Flags().StringVar(&overrides.Rack, "rack", "", "likewise for rack")
	cmd.Flags().StringVar(&overrides.Host, "host", "", "likewise for network.host")
	cmd.AddCommand(
		addCommand(),
		drainCommand(),
		onNodes("undrain", "Take back a drain, or a removal that has not finished", "back in service", undrain),
		removeCommand(),
		writeOffCommand(),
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
		joined, err := client.Joined(cmd.Context())
		if err != nil {
			return err
		}
		added, err := local.AddNode(client.Cluster, client.Membership.Current(), joined, site, roles)
		if err != nil {
			return err
		}
		warnOfLayout(cmd, client.Cluster)
		return reportNewNode(cmd, added, site)
	}), "host", "rack")
}

func siteFlags(cmd *cobra.Command, site *local.Site) {
	cmd.Flags().StringVar(&site.Host, "host", "", "the name or address of its machine")
	cmd.Flags().StringVar(&site.Rack, "rack", "", "its rack")
	cmd.Flags().IntVar(&site.Port, "port", 0, "the first of its five ports (default the next that the cluster has not used there)")
}

func reportNewNode(cmd *cobra.Command, n admin.Node, site local.Site) error {
	return report(cmd, n, "Copy the folder %s to %s on %s, and there run: %s", n.ID, foldersDir, site.Host, startCommand(n.ID))
}

// foldersDir is where a machine keeps its nodes' folders, whose secrets belong on no data disk. The systemd unit has the same paths.
const foldersDir = "/etc/strake"

func startCommand(id string) string {
	return fmt.Sprintf("strake node --config %s/%s/%s --work-dir /var/lib/strake/%[2]s", foldersDir, id, local.ConfigFile)
}
