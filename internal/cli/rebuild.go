package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/object/account"
	"strake/internal/object/site"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/mirror"
)

type rebuildReport struct {
	Rebuilt      bool     `json:"rebuilt"`
	LastChange   uint64   `json:"last_change"`
	Doubt        string   `json:"doubt,omitempty"`
	Unread       []string `json:"unread"`
	UnknownNodes []string `json:"strangers"`
	Unfenced     []string `json:"unfenced,omitempty"`
	LinksNotKept string   `json:"links_not_kept,omitempty"`

	Access accessOutcome `json:"access,omitzero"`
}

func rebuildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "rebuild", Short: "Give coordinators that have lost their disks the metadata that the storage nodes keep", Args: cobra.NoArgs,
		Long: `Give coordinators that have lost their disks the metadata that the storage nodes keep.

Start every storage node that you have, and a majority of the coordinators, with empty disks where
need be. Whatever state those have is replaced, every range gets a new owner, and no epoch or ID
is used twice. It is refused while the coordinators have the cluster's metadata and a leader.
If it is interrupted, run it again.

No acknowledged write is lost if the nodes that cannot be read are all in one rack, and no other has
an old copy of a disk. This goes on only with --accept-data-loss if they are in more racks, or if
only two racks can be read in full and a node has restarted, since nothing can show that its disk is not old.
Once every node is up, strake status then says writes-forgotten if any writes were.

Two recoveries that knew nothing of each other leave the nodes on two branches. This command then
names them, and goes on only with --branch and --accept-data-loss. The nodes of the other branch
delete what it wrote, keep what they held before it, and rejoin.`,
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "only read the storage nodes, which is harmless at any time")
	accepted := cmd.Flags().Bool("accept-data-loss", false, "go on even if the latest changes may be missing")
	branch := cmd.Flags().String("branch", "", "if the nodes follow several branches, keep the one with this `ID` and abandon the others")
	flags := addAccessFlags(cmd)
	cmd.Long += "\n\nThat is only with --accept-data-loss. A rebuild that turns out not to need it changes no access."
	return onCluster(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) (err error) {
		var choice account.Choice
		if *accepted && !*dryRun {
			if choice, err = flags.choose(cmd, client); err != nil {
				return err
			}
		}
		found, err := client.Recovery().ReadMirrorOfBranch(cmd.Context(), *branch)
		if err != nil && len(found.Unread) > 0 {
			return fmt.Errorf("%w; these could not be read: %s", err, strings.Join(memberIDs(found.Unread), ", "))
		} else if err != nil {
			return err
		}
		r := rebuildReport{Rebuilt: !*dryRun, LastChange: found.State.Last(), Doubt: doubtAbout(found), Unread: memberIDs(found.Unread), UnknownNodes: memberIDs(found.UnknownNodes)}
		if r.Rebuilt && r.Doubt != "" && !*accepted {
			remedy := "bring back " + strings.Join(r.Unread, ", ")
			if found.Rivals != nil || len(found.Abandoned) > 0 {
				remedy = "to keep those, see \"Branches\" in docs/operations/recover.md"
			}
			return fmt.Errorf("%s: %s, or else give --accept-data-loss", r.Doubt, remedy)
		}
		if r.Rebuilt {
			stop := reportWhileWaiting(cmd, func(ctx context.Context) string { return admin.ExplainLeaderless(client.Coordinators(ctx)) })
			err = rebuild(cmd, client, &r, found, choice)
			stop()
			if err != nil {
				return err
			}
		}
		return show(cmd, r, r.write)
	})
}

func rebuild(cmd *cobra.Command, client *admin.Client, r *rebuildReport, found mirror.Finding, choice account.Choice) error {
	ctx, sure := cmd.Context(), r.Doubt == ""
	if sure {
		choice = account.AsBefore
	}
	client.TellOfCoordinators(ctx)
	recovery := client.Recovery()
	recovery.BeforeInstall = func() { forgetKeys(cmd, client, choice) }
	rebuilt, err := recovery.Rebuild(ctx, found, choice)
	if err != nil {
		return err
	}
	if !sure {
		r.Unfenced = memberIDs(client.Recovery().FenceOldWriters(ctx, coordinator.Epoch(rebuilt.Decision.LeastVersion).Recovery()))
	} else if err := awaitLinksKept(ctx, client, rebuilt.Lossless); err != nil {
		r.LinksNotKept = err.Error()
	}
	r.Access = awaitReopened(cmd, client, rebuilt.Decision, reopenWait)
	return nil
}

// awaitLinksKept does what the leader does too, unless that runs 0.8.0.
func awaitLinksKept(ctx context.Context, client *admin.Client, lossless site.Lossless) error {
	if lossless.To == 0 {
		return nil
	}
	const timeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return lossless.AwaitLinksKept(ctx, client.Executor(ctx))
}

func describeUnfenced(nodes []string) string {
	if len(nodes) == 0 {
		return "Every write from now on is safe."
	}
	return strings.Join(nodes, ", ") + " did not answer, and if they run they may take writes that are then lost: keep clients away until strake status shows every range served."
}

func doubtAbout(found mirror.Finding) string {
	var abandoned []string
	for _, b := range found.Abandoned {
		abandoned = append(abandoned, b.Nodes...)
	}
	found.Unread = slices.DeleteFunc(slices.Clone(found.Unread), func(n rpc.Node) bool { return slices.Contains(abandoned, n.ID) })
	doubt := doubtAboutState(found)
	if len(abandoned) == 0 {
		return doubt
	}
	loss := fmt.Sprintf("%s follow another branch, and would delete what it has written", strings.Join(abandoned, ", "))
	if doubt == "" {
		return loss
	}
	return loss + "; and " + doubt
}

// doubtAboutState says why the state that was found may not be the latest of its branch.
func doubtAboutState(found mirror.Finding) string {
	if found.Rivals != nil {
		return fmt.Sprintf("%s last followed another recovery than the one that would be used, and may have later writes", strings.Join(memberIDs(found.Rivals), ", "))
	}
	if found.Gap {
		return fmt.Sprintf("the changes that follow number %d are missing, though later ones are not", found.State.Last())
	}
	if racks := found.UnreadRacks(); len(racks) > 1 {
		return fmt.Sprintf("the latest changes may be missing, since nodes in %d racks could not be read", len(racks))
	}
	// Two racks may have taken the latest changes, or the news of other nodes that have those.
	if len(found.Unread) > 0 && len(found.ReadRacks) < stream.Replicas && len(found.Restarted) > 0 {
		return fmt.Sprintf("only %d racks could be read in full, so the latest changes may be missing if %s has come back with an old copy of a disk",
			len(found.ReadRacks), strings.Join(memberIDs(found.Restarted), " or "))
	}
	return ""
}

func (r rebuildReport) write(w io.Writer) {
	fmt.Fprintf(w, "The storage nodes hold the metadata up to change %d.\n", r.LastChange)
	if len(r.Unread) > 0 {
		fmt.Fprintf(w, "Not read: %s.\n", strings.Join(r.Unread, ", "))
	}
	if r.Doubt != "" {
		fmt.Fprintf(w, "Note that %s.\n", r.Doubt)
	}
	if r.Rebuilt {
		fmt.Fprintln(w, "The coordinators have it, and a leader. All is back once strake status shows every range served.")
		fmt.Fprintln(w, r.Access.explain())
	}
	if len(r.Unfenced) > 0 {
		fmt.Fprintln(w, describeUnfenced(r.Unfenced))
	}
	if r.LinksNotKept != "" {
		fmt.Fprintf(w, "Replication to or from a second site goes on once the accounts' ranges are served, unless the leader runs 0.8.0: %s.\n", r.LinksNotKept)
	}
	if len(r.UnknownNodes) > 0 {
		fmt.Fprintf(w, "These belong to another founding, and are not used: %s. Keep their disks as they are, and %s.\n",
			strings.Join(r.UnknownNodes, ", "), coordinator.SeeIncarnations)
	}
}

func memberIDs(members []rpc.Node) []string {
	ids := []string{}
	for _, member := range members {
		ids = append(ids, member.ID)
	}
	return ids
}
