package cli

import (
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/frontend/rest"
	"strake/internal/local"
)

func upCommand() *cobra.Command {
	var options local.Options
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster on this machine",
		Long: `Run a cluster on this machine, one process for each node, until interrupted.

It listens on loopback, and accepts the connection string UseDevelopmentStorage=true.
With --listen it serves other machines too, and then has a fresh key unless --emulator-key is given.
Run again on the same directory, it brings the same cluster back with its data.
Each node's log is DIR/<node>/log.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "dir", defaultDir, "where the cluster keeps everything")
	shape := map[string]*int{
		"racks":          &options.Racks,
		"nodes-per-rack": &options.NodesPerRack,
		"disks":          &options.Disks,
		"port":           &options.Port,
	}
	flags.IntVar(&options.Racks, "racks", local.DefaultRacks, "how many racks; a cluster that exists keeps its own unless told")
	flags.IntVar(&options.NodesPerRack, "nodes-per-rack", local.DefaultNodesPerRack, "how many storage nodes in each rack; a cluster that exists keeps its own unless told")
	flags.IntVar(&options.Disks, "disks", 1, "how many disks each storage node has, as directories; a cluster that exists keeps its own unless told")
	flags.IntVar(&options.HardDisks, "hard-disks-per-node", 0, "how many hard disks each storage node has besides, as directories for old blobs; a cluster that exists keeps its own unless told")
	flags.IntVar(&options.Port, "port", local.DefaultPort, "the first front-end's port for Blob; Queue, Table and all others follow")
	flags.BoolVar(&options.TLS, "tls", false, "serve HTTPS, from now on, with certificates from an authority of the cluster's own")
	flags.StringVar(&options.Domain, "domain", "", "have the certificates cover ACCOUNT.blob.`NAME`, and likewise queue, table and dfs (default with --tls "+local.DefaultDomain+")")
	flags.StringVar(&options.Listen, "listen", "", "the `address` on which to serve clients, such as 0.0.0.0; the other ports stay on loopback (default 127.0.0.1)")
	flags.StringVar(&options.Host, "host", "", "the `name` by which clients reach this machine, for connection strings and certificates")
	flags.BoolVar(&options.EmulatorKey, "emulator-key", false, "accept the emulator's well-known key from anyone who can reach --listen")
	accessLogFlag(cmd, &options.AccessLog)
	sites := flags.Int("sites", 1, "with 2, run another cluster in DIR-second, 1,000 ports higher, as the account's second site")
	flags.BoolVar(&options.NoEncryption, "no-encryption", false, "have a new cluster store its data in the clear")
	flags.BoolVar(&options.NoRestart, "no-restart", false, "leave a node dead if it dies")
	flags.BoolVar(&options.AllowFaults, "allow-faults", false, "let strake chaos harm this cluster and destroy its disks; implies --no-restart")
	flags.Var(&options.Memory, "memory", "each storage node's memory budget (default a share of the machine's)")
	flags.IntVar(&options.CPUs, "cpus", 0, "how many processors each storage node uses at once (default a share of the machine's)")
	flags.TextVar(&options.LogLevel, "log-level", slog.LevelInfo, "the nodes' log `level`: debug, info, warn or error")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for name, value := range shape {
			if !flags.Changed(name) {
				*value = 0 // What the cluster has already, or else the default.
			} else if *value < 1 {
				return fmt.Errorf("--%s must be positive", name)
			}
		}
		signal.Ignore(syscall.SIGPIPE) // Whoever read our output may leave; the nodes still need us.
		log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		if *sites == 2 {
			return upTwoSites(cmd.Context(), options, log, func(first, second *admin.Cluster) {
				_ = show(cmd, first, func(w io.Writer) {
					printServing(w, first, options.Dir)
					fmt.Fprintf(w, "\nAt the second site:\n%s\n", first.ConnectionStringVia(second.With(admin.Frontend)[0]))
					fmt.Fprintf(w, "\nFail over:\tstrake site failover %s --dir %s --to %s\n", first.Account, options.Dir, secondSiteDir(options.Dir))
				})
			})
		} else if *sites != 1 {
			return errSites
		}
		return local.Up(cmd.Context(), options, log, func(cluster *admin.Cluster) {
			_ = show(cmd, cluster, func(w io.Writer) { printServing(w, cluster, options.Dir) })
		})
	}
	return cmd
}

func printServing(w io.Writer, cluster *admin.Cluster, dir string) {
	fmt.Fprintf(w, "Strake is serving on %d storage nodes and %d coordinators. Interrupt to stop it.\n\n",
		len(cluster.With(admin.Extent)), len(cluster.Coordinators.Members))
	fmt.Fprintf(w, "Dashboard:\t%s\nStatus:\tstrake status --dir %s\n\n", cluster.Dashboard, dir)
	fmt.Fprintf(w, "Connection string:\n%s\n", cluster.ConnectionString)
	if cluster.Domain != "" {
		fmt.Fprintf(w, "\nUnder Azure's host names, with every service on one port:\n%s\n", cluster.DomainConnectionString)
	}
	printClientSetUp(w, cluster, "this machine", cluster.CAFile)
}

// printClientSetUp says what clients need besides a connection string. The authority is empty unless they must trust the cluster's.
func printClientSetUp(w io.Writer, cluster *admin.Cluster, frontends, authority string) {
	if cluster.Domain != "" {
		fmt.Fprintf(w, "\nThese names must lead to %s, by DNS or in /etc/hosts:\n", frontends)
		for _, label := range rest.HostLabels {
			fmt.Fprintf(w, "  %s.%s.%s\n", cluster.Account, label, cluster.Domain)
		}
	}
	if authority != "" {
		fmt.Fprintf(w, `
Clients must trust the cluster's authority:
  Go, Python, curl, Node:	export SSL_CERT_FILE=%[1]s; export REQUESTS_CA_BUNDLE=$SSL_CERT_FILE NODE_EXTRA_CA_CERTS=$SSL_CERT_FILE
  Java:	keytool -importcert -keystore strake.jks -alias strake -file %[1]s, and run with -Djavax.net.ssl.trustStore=strake.jks
`, authority)
	}
}
