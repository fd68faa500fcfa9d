package cli

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

func extentCommand() *cobra.Command {
	return group("extent", "Give up data that a disaster has put out of reach", forceSealCommand(), dropOrphanedCommand())
}

// dangerous makes act wait for a flag that says that the help has been read.
func dangerous(cmd *cobra.Command, act action) action {
	accepted := cmd.Flags().Bool("accept-data-loss", false, "confirm that you have read the above")
	return func(cmd *cobra.Command, client *admin.Client, args []string) error {
		if !*accepted {
			return errors.New("this may lose data: read --help, and then give --accept-data-loss")
		}
		return act(cmd, client, args)
	}
}

// goingBack is dangerous for a command that can make a range go back, and so close the accounts.
func goingBack(cmd *cobra.Command, act func(*cobra.Command, *admin.Client, account.Choice, []string) error) action {
	flags := addAccessFlags(cmd)
	return dangerous(cmd, func(cmd *cobra.Command, client *admin.Client, args []string) error {
		choice, err := flags.choose(cmd, client)
		if err != nil {
			return err
		}
		return act(cmd, client, choice, args)
	})
}

func forceSealCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "force-seal --accept-data-loss", Short: "Seal every waiting extent at the length of its longest surviving replica", Args: cobra.NoArgs,
		Long: `Seal every waiting extent at the length of its longest surviving replica.

An extent waits when too few of its replicas answer to prove where it ends. Bring the others back
with their disks if you can. If they are gone for good, run this.

If a replica that answers has the disk that it last wrote, nothing is lost. If its disk is an older
copy, or none of them has the extent, the writes since are lost, though they were acknowledged. The
cluster cannot tell which it is. A range then goes back to how it was before those writes; or, if
later ones have survived, stays closed until strake range reopen gives those up too. A blob whose
bytes are lost fails to read. A damaged replica counts only as far as its first bad block. One that
is longer than the new length, or returns afterwards, is cut to it; but if the extent is from before
a recovery of the coordinators it is kept, unused, until strake extent drop-unexplained.`,
	}
	return onLeader(cmd, goingBack(cmd, func(cmd *cobra.Command, client *admin.Client, choice account.Choice, _ []string) error {
		status, err := stream.Status.Call(cmd.Context(), client.Leader, rpc.None{})
		if err != nil {
			return err
		}
		var up []string
		for _, n := range status.Nodes {
			if n.Up {
				up = append(up, n.Node.ID)
			}
		}
		var forced int64
		outcome, err := mindingLoss(cmd, client, choice, func() (err error) {
			const timeout, pause = 5 * time.Second, 500 * time.Millisecond // For a node that has just started.
			deadline := time.Now().Add(timeout)
			forced, err = stream.ForceSeals.Call(cmd.Context(), client.Leader, up)
			for rpc.CodeOf(err) == rpc.Unavailable && time.Now().Before(deadline) && wait.Sleep(cmd.Context(), pause) == nil {
				forced, err = stream.ForceSeals.Call(cmd.Context(), client.Leader, up)
			}
			return err
		})
		if err != nil {
			return err
		}
		return report(cmd, map[string]any{"sealed": forced, "access": outcome}, "Extents sealed by force: %d. The leader's log gives their lengths.\n%s", forced, outcome.explain())
	}))
}

func reopenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "reopen RANGE --accept-data-loss", Short: "Serve a range whose log has a gap, as it was before the gap", Args: operands(1),
		Long: `Serve a range whose log has a gap, as it was before the gap.

After strake extent force-seal, a log may lack some writes and still have later ones. Its range then
stays closed, and the leader's log says that "the log has a gap". This gives up every write from the
first that is missing, for good, though they were acknowledged. The range goes back to one instant,
and shows no mixture. If its log has no gap, nothing is lost.`,
	}
	return onLeader(cmd, goingBack(cmd, func(cmd *cobra.Command, client *admin.Client, choice account.Choice, args []string) error {
		var outcome accessOutcome
		err := rangeChange(func(ctx context.Context, client *admin.Client, id partition.RangeID) (reopened []partition.RangeStatus, err error) {
			outcome, err = mindingLoss(cmd, client, choice, func() (err error) {
				reopened, err = partition.Reopen.Call(ctx, client.Leader, id)
				return err
			})
			return reopened, err
		}).act(cmd, client, args)
		if err == nil {
			newProgress(cmd).say("%s", outcome.explain())
		}
		return err
	}))
}

func writeOffCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "write-off --accept-data-loss", Short: "Let a recovery, or new nodes, go on without the nodes that they wait for", Args: cobra.NoArgs,
		Long: `Let a recovery of the coordinators, or new nodes, go on without the nodes that they wait for.

While nodes in three racks have not answered since a recovery, they may be only cut off, and still
hold the log of an owner from before it. No range gets a new owner meanwhile, and strake status
names them. Bring them back if you can. If you cannot, make sure that they are switched off, and
run this.

If they are off, this loses nothing, and they may be started again later. If they are running, a
range may have two owners until they are heard again, and what the old one acknowledges is lost.

New nodes join only once earlier ones in three racks, or in two of a cluster's three, have stored a
list that names them. If fewer are left, strake status says join-waiting. Run this only if the
disks of the other nodes will never be used again. They know nothing of the new nodes, so a rebuild
from them, with an old copy of this directory, could go back to before now without a warning.`,
	}
	return onLeader(cmd, dangerous(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		nodes, err := stream.WriteOff.Call(cmd.Context(), client.Leader, rpc.None{})
		if err != nil {
			return err
		}
		if len(nodes) == 0 {
			return errors.New("no recovery is waiting for nodes, and no new node is")
		}
		return report(cmd, map[string]any{"nodes": nodes}, "%s: written off.", strings.Join(nodes, ", "))
	}))
}

func dropOrphanedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "drop-unexplained --accept-data-loss", Short: "Delete the replicas that no record explains", Args: cobra.NoArgs,
		Long: `Delete the replicas that no record explains.

The coordinators have no record that they are needed, and none that they were deleted. That follows a
forced recovery, or a loss of metadata. They may hold all that is left of acknowledged writes, so the
cluster keeps them, and says so in its verdict. No command brings those writes back. This frees the
space of those on the nodes that are up, and of their other copies when those nodes return.`,
	}
	return onLeader(cmd, dangerous(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		dropped, err := stream.DropOrphaned.Call(cmd.Context(), client.Leader, rpc.None{})
		if err != nil {
			return err
		}
		return report(cmd, map[string]int64{"dropped": dropped}, "Replicas being deleted: %d.", dropped)
	}))
}
