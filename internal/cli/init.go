package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/local"
)

func initCommand() *cobra.Command {
	var options local.InitOptions
	cmd := &cobra.Command{
		Use:   "init --out DIR --hosts FILE",
		Short: "Write the configuration of a cluster on many machines",
		Long: `Write the configuration and fresh secrets of a cluster on many machines.

FILE has one node a line:

    host rack [role,role...]

The roles are frontend, partition, extent and coordinator; the default is the first three.
Beyond 100 nodes, only about 100 nodes are front-ends by default, as many in each rack.
If no line names a coordinator, five (three, with fewer than five racks) are added in different racks.
A host may appear more than once, but in one rack. Only loopback may be in several, for tests.
Copy DIR/<node> to each node's host, start them in any order, and then run
strake coordinator found --dir DIR. They serve nothing until then.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := local.Init(options)
			if err != nil {
				return err
			}
			warnOfLayout(cmd, cluster)
			return show(cmd, cluster, func(w io.Writer) {
				fmt.Fprintln(w, "NODE\tRACK\tADDRESS\tROLES")
				for _, n := range cluster.Nodes {
					fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", n.ID, n.Rack, n.Addr, joinRoles(n.Roles))
				}
				fmt.Fprintf(w, "\nCopy each node's folder from %s to %s on its host. It has secrets, so it belongs on no data disk. There run:\n", options.Dir, foldersDir)
				fmt.Fprintln(w, "   ", startCommand("<node>"))
				fmt.Fprintln(w, "They serve nothing until you then run, once: strake coordinator found --dir", options.Dir)
				fmt.Fprintf(w, "The connection string and the admin token are in %s. Keep that directory secret.\n", admin.ClusterFile)
				if cluster.Encrypted && options.MasterKey == "" {
					tellToKeepMasterKey(w, options.Dir)
					fmt.Fprintln(w, "Each coordinator's folder has only a share of it, and it takes a majority of those to make the key.")
				}
				authority := cluster.CAFile
				if options.HTTPSCertFile != "" {
					authority = ""
				}
				printClientSetUp(w, cluster, "the front-ends or their load balancer", authority)
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Dir, "out", "", "the directory to write")
	flags.StringVar(&options.HostsFile, "hosts", "", "the file that lists the nodes")
	flags.Var(&options.FrontendsPerRack, "frontends-per-rack", "how many nodes of each rack serve clients (default all, up to about 100 in the cluster)")
	flags.BoolVar(&options.NoTLS, "no-tls", false, "send everything in the clear, and let anyone who can reach the internal ports steer the cluster")
	flags.BoolVar(&options.NoEncryption, "no-encryption", false, "store data in the clear, and make no master key")
	flags.StringVar((*string)(&options.MasterKey), "master-key", "", "the `SOURCE` from which coordinators get the master key: file:PATH or command:PROGRAM (default a new key in DIR/master.key)")
	flags.StringVar(&options.Domain, "domain", "", "have the certificates cover ACCOUNT.blob.`NAME`, and likewise queue, table and dfs")
	accessLogFlag(cmd, &options.AccessLog)
	flags.StringSliceVar(&options.TrustedProxies, "trusted-proxies", nil, "the `ADDRESSES` or networks of HTTP proxies whose X-Forwarded-For header names the client")
	flags.StringVar(&options.Account, "account", "strake", "the storage account's name")
	flags.IntVar(&options.Port, "port", local.DefaultPort, "the first port on each host; a node takes five")
	flags.Var(&options.Memory, "memory", "each storage node's memory budget (default half of its machine's, shared with the others there)")
	flags.StringVar(&options.HTTPSCertFile, "https-cert", "", "a certificate of your own to show to clients, in PEM")
	flags.StringVar(&options.HTTPSKeyFile, "https-key", "", "its key")
	authorityFlags(cmd, &options.Authority)
	return require(cmd, "out", "hosts")
}

func authorityFlags(cmd *cobra.Command, authority *local.FirmsAuthority) {
	cmd.Flags().StringVar(&authority.CertFile, "ca-cert", "", "an authority of your own, for this cluster alone, and then its chain, in PEM (default new ones)")
	cmd.Flags().StringVar(&authority.KeyFile, "ca-key", "", "its key, which is kept in the directory")
}

func warnOfLayout(cmd *cobra.Command, cluster *admin.Cluster) {
	for _, warning := range local.Warnings(cluster) {
		fmt.Fprintln(cmd.ErrOrStderr(), "WARNING:", warning)
	}
}
