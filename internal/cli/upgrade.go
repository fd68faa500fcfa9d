package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/internal/local"
	"strake/internal/migrate"
	"strake/internal/wait"
)

func upgradeCommand() *cobra.Command {
	return group("upgrade", "See which builds the nodes run, and raise the cluster's format once all are new",
		onCluster(&cobra.Command{Use: "status", Short: "Show each node's build, and the cluster's format", Args: cobra.NoArgs}, showUpgrade),
		onCluster(&cobra.Command{Use: "finalize", Short: "Use the newest format that every node knows; there is no way back", Args: cobra.NoArgs}, finalizeUpgrade))
}

// checkRunningFormat keeps this build's commands away from a cluster that runs at a format which they would not keep to.
func checkRunningFormat(ctx context.Context, client *admin.Client) error {
	if !migrate.IsNeeded(client.Cluster.Coordinators.Format) {
		return nil
	}
	if err := migrate.CheckNotRunning(ctx, client.Endpoint, client.Cluster.Coordinators.Members); err != nil {
		return fmt.Errorf("%w; until then, use the commands of the version that it runs", err)
	}
	return nil
}

func showUpgrade(cmd *cobra.Command, client *admin.Client, _ []string) error {
	u, err := client.Upgrade(cmd.Context())
	if err != nil {
		return err
	}
	return show(cmd, u, func(w io.Writer) {
		fmt.Fprintf(w, "The cluster has format %d. ", u.Format)
		if err := u.Obstacle(); err != nil {
			fmt.Fprintf(w, "It cannot be raised: %v.\n", err)
		} else if u.Next > 0 {
			fmt.Fprintf(w, "Every node knows %d, which strake upgrade finalize brings into use.\n", u.Next)
		} else {
			fmt.Fprintln(w, "No node knows a newer one.")
		}
		fmt.Fprintln(w, "\nNODE\tBUILD\tNEWEST FORMAT")
		for _, n := range u.Nodes {
			fmt.Fprintf(w, "%s\t%s\t%d\n", n.ID, cmp.Or(n.Version, "no answer"), n.NewestFormat)
		}
	})
}

func finalizeUpgrade(cmd *cobra.Command, client *admin.Client, _ []string) error {
	format, err := finalizeAndRecord(cmd.Context(), client)
	if err != nil {
		return err
	}
	recordOwnKeys(cmd, client) // Under 0.8.0 an edit of the nodes' files replaced a key, and left the description as it was.
	return report(cmd, map[string]any{"format": format}, "The cluster has format %d, and a build that does not know it will refuse to run.", format)
}

func finalizeAndRecord(ctx context.Context, client *admin.Client) (format.Version, error) {
	raised, err := client.Finalize(ctx)
	if err != nil {
		return 0, err
	}
	return raised, local.Update(client.Cluster, func() error {
		client.Cluster.Coordinators.Format = max(client.Cluster.Coordinators.Format, raised)
		return nil
	})
}

// finalizeOnceUp is for a cluster that has just been founded, whose nodes are still joining.
func finalizeOnceUp(cmd *cobra.Command, client *admin.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
	defer cancel()
	for {
		_, err := finalizeAndRecord(ctx, client)
		if err == nil || wait.Sleep(ctx, time.Second/4) != nil {
			return err
		}
	}
}
