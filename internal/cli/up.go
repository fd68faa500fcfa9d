package cli

import (
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/local"
)

func upCommand() *cobra.Command {
	var options local.Options
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster on this machine",
		Long: `Run a cluster on this machine, one process for each node, until interrupted.

It listens on loopback only, and accepts the connection string UseDevelopmentStorage=true.
Run again on the same directory, it brings the same cluster back with its data.
Each node's log is DIR/<node>/log.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", defaultDir, "where the cluster keeps everything")
	shape := map[string]*int{
		"racks":          &options.Racks,
		"nodes-per-rack": &options.NodesPerRack,
		"port":           &options.Port,
	}
	flags.IntVar(&options.Racks, "racks", local.DefaultRacks, "how many racks; a cluster that exists keeps its own unless told")
	flags.IntVar(&options.NodesPerRack, "nodes-per-rack", local.DefaultNodesPerRack, "how many storage nodes in each rack; likewise")
	flags.IntVar(&options.Port, "port", local.DefaultPort, "the first front-end's port for Blob; Queue, Table and all others follow")
	flags.BoolVar(&options.NoRestart, "no-restart", false, "leave a node dead if it dies")
	flags.BoolVar(&options.AllowFaults, "allow-faults", false, "let strake chaos harm this cluster and destroy its disks; implies --no-restart")
	flags.Var(&options.Memory, "memory", "each storage node's memory budget (default a share of the machine's)")
	flags.IntVar(&options.CPUs, "cpus", 0, "how many processors each storage node uses at once (default a share of the machine's)")
	flags.TextVar(&options.LogLevel, "log-level", slog.LevelInfo, "the nodes' log `level`: debug, info, warn or error")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for name, value := range shape {
			if !flags.Changed(name) {
				*value = 0
			} else if *value < 1 {
				return fmt.Errorf("--%s must be positive", name)
			}
		}
		signal.Ignore(syscall.SIGPIPE) // Whoever read our output may leave; the nodes still need us.
		return local.Up(cmd.Context(), options, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)), func(cluster *admin.Cluster) {
			_ = show(cmd, cluster, func(w io.Writer) {
				fmt.Fprintf(w, "Strake is serving on %d storage nodes and %d coordinators. Interrupt to stop it.\n\n",
					len(cluster.With(admin.Extent)), len(cluster.Coordinators.Seats))
				fmt.Fprintf(w, "Dashboard:\t%s\nStatus:\tstrake status --dir %s\n\n", cluster.Dashboard, options.Dir)
				fmt.Fprintf(w, "Connection string:\n%s\n", cluster.ConnectionString)
			})
		})
	}
	return cmd
}

func initCommand() *cobra.Command {
	var options local.InitOptions
	cmd := &cobra.Command{
		Use:   "init --out DIR --hosts FILE",
		Short: "Write the configuration of a cluster on many machines",
		Long: `Write the configuration and fresh secrets of a cluster on many machines.

FILE has one node a line:

    host rack [role,role...]

The roles are frontend, partition, extent and coordinator; the default is the first three.
If no line names a coordinator, five (three, with fewer than five racks) are added in different racks.
A host may appear more than once. Copy DIR/<node> to each node's host, and start them in any order.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := local.Init(options)
			if err != nil {
				return err
			}
			return show(cmd, cluster, func(w io.Writer) {
				fmt.Fprintln(w, "NODE\tRACK\tADDRESS\tROLES")
				for _, n := range cluster.Nodes {
					fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", n.ID, n.Rack, n.Addr, joinRoles(n.Roles))
				}
				fmt.Fprintf(w, "\nCopy each node's folder from %s to its host, and there run: strake node --config <node>/%s\n", options.Dir, local.ConfigFile)
				fmt.Fprintf(w, "The connection string and the admin token are in %s. Keep that directory secret.\n", admin.ClusterFile)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "out", "", "the directory to write")
	flags.StringVar(&options.HostsFile, "hosts", "", "the file that lists the nodes")
	flags.BoolVar(&options.NoTLS, "no-tls", false, "use no encryption, and let anyone who can reach the internal ports steer the cluster")
	flags.StringVar(&options.Account, "account", "strake", "the storage account's name")
	flags.IntVar(&options.Port, "port", local.DefaultPort, "the first port on each host; a node takes five")
	flags.Var(&options.Memory, "memory", "each storage node's memory budget (default half of its machine's)")
	flags.StringVar(&options.HTTPSCertFile, "https-cert", "", "a certificate of your own to show to clients, in PEM")
	flags.StringVar(&options.HTTPSKeyFile, "https-key", "", "its key")
	return require(cmd, "out", "hosts")
}

func require(cmd *cobra.Command, flags ...string) *cobra.Command {
	for _, name := range flags {
		if err := cmd.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
	return cmd
}
