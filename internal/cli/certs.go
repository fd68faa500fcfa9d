package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/local"
)

func certsCommand() *cobra.Command {
	validity := period(certs.Lifetime)
	renew := &cobra.Command{
		Use: "renew", Short: "Renew the certificates of every node, of the operator and of the authority", Args: cobra.NoArgs,
		Long: `Renew the certificates of every node, of the operator and of the authority.

Their keys stay the same. Running nodes use the new certificates at once, and no request fails.
They read the authority's own at their next start, and clients need its new ca.pem before the old expires.
A certificate of your own for clients is renewed by replacing its files, which the node notices within seconds.`,
	}
	renew.Flags().Var(&validity, "valid-for", "how long the nodes' and the operator's last, such as 365d")
	return group("certs", "Manage the cluster's certificates", onCluster(renew, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		if validity == 0 {
			return errors.New("--valid-for must be above zero")
		}
		if err := local.RenewOperator(client.Cluster, time.Duration(validity)); err != nil {
			return err
		}
		client, err := admin.Connect(client.Cluster) // The old certificate may have expired.
		if err != nil {
			return err
		}
		defer client.Close()
		outcomes, err := local.RenewNodes(cmd.Context(), client, time.Duration(validity))
		if err != nil {
			return err
		}
		err = show(cmd, map[string]any{"nodes": outcomes}, func(w io.Writer) {
			for _, o := range outcomes {
				fmt.Fprintf(w, "%s\t%s\n", o.Node, cmp.Or(o.Problem, "renewed"))
			}
		})
		if slices.ContainsFunc(outcomes, func(o local.Renewed) bool { return !o.Installed }) {
			return errors.New("some nodes still have their old certificates; run this again once they are up")
		}
		return err
	}))
}
