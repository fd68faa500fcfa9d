package cli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/local"
	"strake/internal/object/account"
)

func coordinatorCommand() *cobra.Command {
	return group("coordinator", "See, replace or recover the coordinators", listCommand(), foundCommand(), replaceCommand(), rebuildCommand(), recoverCommand())
}

type coordinatorRow struct {
	ID    string `json:"id"`
	Addr  string `json:"address"`
	State string `json:"state"`
	Note  string `json:"note,omitempty"`
}

func listCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "Show what each coordinator is doing; works without a majority", Args: cobra.NoArgs}
	return onCluster(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		var rows []coordinatorRow
		for _, c := range client.DescribeCoordinators(cmd.Context()) {
			row := coordinatorRow{c.Member.ID, c.Member.Addr, "waiting", cmp.Or(c.Condition.Trouble, c.Condition.Waiting)}
			switch {
			case c.Err != nil:
				row.State, row.Note = "down", c.Err.Error()
			case c.Condition.Leading:
				row.State = "leading"
			case c.Condition.Voting:
				row.State = "voting"
			}
			rows = append(rows, row)
		}
		return show(cmd, map[string]any{"coordinators": rows}, func(w io.Writer) {
			fmt.Fprintln(w, "COORDINATOR\tADDRESS\tSTATE\tNOTE")
			for _, row := range rows {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", row.ID, row.Addr, row.State, row.Note)
			}
		})
	})
}

func foundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "found", Short: "Begin a new cluster, once its nodes have been started", Args: cobra.NoArgs,
		Long: `Begin a new cluster, once its nodes have been started.

Nodes that have no data cannot tell a new cluster from one whose disks are lost or not mounted, so
they serve nothing until this command. It waits until every node has said that it holds nothing.
Name with --without any that cannot be started; they join when they are. A majority of the
coordinators must be running.

It changes nothing in a cluster that has been founded. If such a cluster has lost its disks, mount
them, or use strake coordinator rebuild. To give it up and begin again, run strake init.`,
	}
	var options admin.FoundOptions
	cmd.Flags().StringSliceVar(&options.Without, "without", nil, "go on without these `NODES`, which have never run")
	cmd.Flags().DurationVar(&options.Wait, "wait", time.Minute, "how long to wait for nodes that are still starting")
	finalize := cmd.Flags().Bool("finalize", false, "give a cluster that this founds the newest format, though its nodes' files name an earlier one")
	cmd.MarkFlagsMutuallyExclusive("finalize", "without")
	return onCluster(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		options.Record = local.FoundingRecord(client.Cluster)
		changed, err := client.Found(cmd.Context(), options)
		if err != nil {
			return err
		}
		outcome := "The cluster had been founded already, and nothing was changed."
		if changed {
			outcome = "The cluster has been founded."
		}
		if changed && *finalize {
			if err := finalizeOnceUp(cmd, client, options.Wait); err != nil {
				return fmt.Errorf("the cluster has been founded, but still needs strake upgrade finalize: %w", err)
			}
		}
		return report(cmd, map[string]bool{"founded": true, "changed": changed}, "%s strake status --wait 5m returns when every node is up.", outcome)
	})
}

func replaceCommand() *cobra.Command {
	var site local.Site
	cmd := &cobra.Command{
		Use: "replace COORDINATOR --host HOST", Short: "Give the seat of a coordinator that is gone for good to another machine", Args: operands(1),
		Long: `Give the seat of a coordinator that is gone for good to another machine.

This rewrites the coordinator's folder and tells the cluster its new address. Started there with
an empty disk, it copies the state from the others. The old machine is refused if it comes back.
A coordinator that has lost only its disk needs no command: start it again.`,
	}
	siteFlags(cmd, &site)
	return require(onCluster(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		if err := client.HearMembership(cmd.Context()); err != nil {
			return err
		}
		for _, c := range client.Coordinators(cmd.Context()) {
			if c.Member.ID == args[0] && c.Err == nil {
				return fmt.Errorf("%s is running at %s; stop it first", c.Member.ID, c.Member.Addr)
			}
		}
		replacement, err := local.ReplaceCoordinator(client.Cluster, client.Membership.Current(), args[0], site, client.RunningCoordinators(cmd.Context())...)
		if err != nil {
			return err
		}
		client.Membership.Hear(client.Cluster.Coordinators)
		client.Coordinators(cmd.Context()) // Those that miss this hear it from the others.
		client.TellOfCoordinators(cmd.Context())
		warnOfLayout(cmd, client.Cluster)
		return reportNewNode(cmd, replacement, site)
	}), "host")
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "recover --accept-data-loss", Short: "Make waiting coordinators go on from the best log that they can reach", Args: cobra.NoArgs,
		Long: `Make waiting coordinators go on from the best log that they can reach.

Coordinators wait when too few of them answer, or have their disks, to prove that they hold every
committed change. Bring the others back if you can. If you cannot, use strake coordinator rebuild,
which loses nothing. This is for when too few storage nodes are left for that: start a majority,
with empty disks where need be, and run it. It replaces the metadata that the storage nodes keep.

If one of those that answer was up to date when the cluster stopped, nothing is lost. If none was,
the cluster goes back to the metadata of the best of them, and ranges written since may lose those
writes or fail to open. Extents made since are kept, and strake status then says writes-forgotten.
Either way epochs and IDs jump, so that none is used twice.`,
	}
	return onCluster(cmd, goingBack(cmd, func(cmd *cobra.Command, client *admin.Client, choice account.Choice, _ []string) error {
		// This comes first, since it may wait for nodes that are down, and the coordinators may find a leader meanwhile.
		order, err := client.Recovery().NextRecovery(cmd.Context())
		if err != nil {
			return err
		}
		var waiting []coordinator.Member
		for _, c := range client.Recovery().StartedCoordinators(cmd.Context()) {
			if c.Condition.Voting {
				return fmt.Errorf("%s knows of a leader, so there is nothing to recover; if an earlier run was interrupted, see strake status", c.Member.ID)
			}
			if c.Err == nil {
				waiting, order.Number = append(waiting, c.Member), max(order.Number, c.Condition.Recoveries+1)
			}
		}
		if quorum := client.Membership.Current().Quorum(); len(waiting) < quorum {
			return fmt.Errorf("%d coordinators must be running, with empty disks if need be, and %d are", quorum, len(waiting))
		}
		client.TellOfCoordinators(cmd.Context())
		if err := client.Recovery().AllowRecovery(cmd.Context(), waiting, order); err != nil {
			return err
		}
		if err := client.AwaitLeader(cmd.Context()); err != nil {
			return fmt.Errorf("%w; if one comes to lead all the same, run strake account reopen", err)
		}
		unfenced := memberIDs(client.Recovery().FenceOldWriters(cmd.Context(), order.Number))
		outcome, err := afterLoss(cmd, client, choice, order.Number*coordinator.RecoveryStride, nil)
		if err != nil {
			return fmt.Errorf("%w. %s", err, describeUnfenced(unfenced))
		}
		return report(cmd, map[string]any{"recovery": order.Number, "unfenced": unfenced, "access": outcome},
			"The coordinators have a leader again. %s Once every node is up, strake status says whether any writes were forgotten.\n%s", describeUnfenced(unfenced), outcome.explain())
	}))
}
