package local

import (
	"context"
	"log/slog"
	"time"

	"strake/internal/admin"
	"strake/internal/partition"
)

// maxCatchUp is the longest step of the calendar that needs no operator. Timestamps never go
// back, so a longer one, by a clock that is wrong, would leave them ahead for too long.
const maxCatchUp = 24 * time.Hour

// catchUpCalendar moves the calendar over the time for which the cluster was stopped. The nodes do that themselves
// unless the machine has booted and has no time service. Its clock is the only one that there is, and the step ends no timer.
func catchUpCalendar(ctx context.Context, cluster *admin.Cluster, log *slog.Logger) error {
	client, err := admin.Connect(cluster)
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := client.Status(ctx)
	if err != nil {
		return err
	}
	behind := status.Partitions.TimeDoubt
	switch {
	case behind == 0:
		return nil
	case behind < 0 || behind > maxCatchUp:
		log.Warn("the cluster's calendar differs from this machine's clock: if the clock is right, run strake clock accept", "behind", behind.Round(time.Second))
		return nil
	}
	_, err = partition.AcceptClocks.Call(ctx, client.Leader, partition.AcceptRequest{})
	return err
}
