package cli

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"strake/internal/local"
)

func kubernetesCommand() *cobra.Command {
	return group("kubernetes", "Make what the Helm chart needs", secretsCommand(), describePodsCommand())
}

func secretsCommand() *cobra.Command {
	var r local.Release
	cmd := &cobra.Command{
		Use: "secrets --dir DIR", Short: "Print the Secrets that the chart mounts, for kubectl", Args: cobra.NoArgs,
		Long: `Print the Secrets that the chart mounts, for kubectl.

With --new it draws a new cluster's secrets, and keeps them in DIR. Without, it prints those of DIR
again with fresh certificates, which running nodes take up by themselves. DIR remembers the names too.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := r.Recall(); err != nil {
				return err
			}
			secrets, err := local.KubernetesSecrets(r)
			if err != nil {
				return err
			}
			if r.New {
				tellToKeepMasterKey(cmd.ErrOrStderr(), r.Dir)
			}
			type object = map[string]any
			var items []object
			for _, name := range slices.Sorted(maps.Keys(secrets)) {
				items = append(items, object{"apiVersion": "v1", "kind": "Secret", "metadata": object{"name": name, "namespace": r.Namespace}, "data": secrets[name]})
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(object{"apiVersion": "v1", "kind": "List", "items": items})
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&r.Dir, "dir", "", "the directory that keeps the secrets")
	flags.BoolVar(&r.New, "new", false, "draw those of a new cluster")
	flags.StringVar(&r.Name, "name", "", "the name of the Helm release (default strake)")
	flags.StringVar(&r.Namespace, "namespace", "", "its namespace (default default)")
	flags.StringVar(&r.ClusterDomain, "cluster-domain", "", "as the chart's clusterDomain (default cluster.local)")
	flags.StringSliceVar(&r.Hosts, "hosts", nil, "further `NAMES` or addresses by which clients come, such as a load balancer's")
	flags.StringVar(&r.Domain, "domain", "", "have the certificate cover ACCOUNT.blob.`NAME`, and likewise queue, table and dfs")
	authorityFlags(cmd, &r.Authority)
	return require(cmd, "dir")
}

func describePodsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "describe PODS --dir DIR", Short: "Keep the directory for commands up to date; the chart runs this", Args: operands(1)}
	dir := cmd.Flags().String("dir", "", "the cluster's directory")
	stay := cmd.Flags().Bool("stay", false, "then wait until stopped, so that the pod can run other commands")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		pods, err := filepath.Abs(args[0])
		if err == nil {
			err = local.DescribePods(*dir, pods)
		}
		if err == nil && *stay {
			<-cmd.Context().Done()
		}
		return err
	}
	return require(cmd, "dir")
}
