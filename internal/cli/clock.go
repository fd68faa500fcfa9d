package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/partition"
)

func clockCommand() *cobra.Command {
	accept := &cobra.Command{
		Use: "accept", Short: "Set the cluster's calendar to what most machines' clocks say", Args: cobra.NoArgs,
		Long: `Set the cluster's calendar to what most machines' clocks say. Make sure first that they are right.

The calendar dates writes and decides whether signatures are valid. Timeouts, leases and expiry
do not go by it, so the command deletes nothing. After a step back, timestamps stay ahead until
the calendar has caught up with them.`,
	}
	return group("clock", "Settle the cluster's time when it is in doubt", onLeader(accept, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		noteOffset(cmd.Context(), client)
		step, err := partition.AcceptClocks.Call(cmd.Context(), client.Leader, partition.AcceptRequest{})
		if err != nil {
			return err
		}
		return report(cmd, map[string]float64{"step_seconds": step.Seconds()}, "The cluster's calendar is that of the clocks. It has moved by %s.", step.Round(time.Second))
	}))
}

// noteOffset ignores a failure, since the accounts cannot be read while the time is unknown.
func noteOffset(ctx context.Context, client *admin.Client) {
	const timeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if accounts, err := client.Accounts(ctx); err == nil {
		_ = accounts.NoteOffset(ctx)
	}
}
