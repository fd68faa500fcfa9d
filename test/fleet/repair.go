package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"strake/internal/admin"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	weighAhead    = 5 * time.Second
	repairTimeout = 5 * time.Minute

	// Repair waits for nodes that may come back. Until it has begun, a few extents are short and are mended for other reasons.
	repairWaits, repairBegunBy = 15 * time.Second, 30 * time.Second
	unrepairedShare            = 0.98

	repairedBytes = `strake_extent_file_written_bytes_total{class="repair"}`
)

// repair is how the lost rack's replicas were replaced. Its times count from the loss.
type repair struct {
	HeldBytes    []int64 // By each lost node, least first.
	HeldShare    float64 // What they held on average, over what all storage nodes did.
	ShortBytes   int64   // The most that were waiting to be copied.
	Survivors    int
	Began, Ended time.Duration
}

func (m *machine) watchRepair(ctx context.Context, r *record) error {
	if !m.isChecker() || m.loseAt == 0 {
		return nil
	}
	if err := m.sleepUntil(ctx, m.loseAt-weighAhead); err != nil {
		return err
	}
	before, err := m.client.Status(ctx)
	if err != nil {
		return err
	}
	holders := m.client.Cluster.With(admin.Extent)
	lost := m.doomed(holders)
	if len(lost) == 0 {
		return fmt.Errorf("the rack %q has no storage node", m.rack)
	}
	r.Repair = &repair{Survivors: len(holders) - len(lost)}
	for _, n := range lost {
		r.Repair.HeldBytes = append(r.Repair.HeldBytes, before.Node(n.ID).UsedBytes)
	}
	meanBytes := func(nodes []admin.Node) (mean float64) {
		for _, n := range nodes {
			mean += float64(before.Node(n.ID).UsedBytes) / float64(len(nodes))
		}
		return mean
	}
	r.Repair.HeldShare = meanBytes(lost) / max(1, meanBytes(holders))
	slices.Sort(r.Repair.HeldBytes)
	return m.timeRepair(ctx, r.Repair)
}

func (m *machine) timeRepair(ctx context.Context, r *repair) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	for range wait.Beats(ctx, time.Second) {
		status, err := stream.Status.Call(ctx, m.client.Leader, rpc.None{})
		since := time.Since(m.time(m.loseAt))
		r.ShortBytes = max(r.ShortBytes, status.Repair.BytesLeft)
		switch {
		case err != nil:
		case float64(status.Repair.BytesLeft) >= unrepairedShare*float64(r.ShortBytes):
			r.Began, r.Ended = since, 0
		case r.Ended == 0 && status.Extents.UnderReplicated == 0:
			r.Ended = since
		}
		if r.Ended > 0 && since > repairBegunBy {
			return nil
		}
	}
	return errors.New("the repair did not end")
}

func (r *repair) String() string {
	text := fmt.Sprintf("%d nodes were lost. The least held %d MiB, and the median %d.", len(r.HeldBytes), r.HeldBytes[0]>>20, r.HeldBytes[len(r.HeldBytes)/2]>>20)
	if r.Ended == 0 {
		return text
	}
	rate := float64(r.ShortBytes) / 1e6 / (r.Ended - r.Began).Seconds()
	return fmt.Sprintf("%s Repair ran from %.0f to %.0f s after the loss, at %.0f MB/s, or %.1f for each survivor.", text, r.Began.Seconds(), r.Ended.Seconds(), rate, rate/float64(r.Survivors))
}

// printRepairPace leaves out the time for which a node had nothing to copy, since a rack of a test has about one extent for each survivor.
func (o outcome) printRepairPace(w io.Writer) {
	var bytes, seconds float64
	for _, s := range o.metrics {
		running, written := s["strake_extent_running_copies"], s[repairedBytes]
		for i := int(o.loseAt/scrapeInterval) + 1; i < min(len(running), len(written)); i++ {
			if running[i-1] > 0 && running[i] > 0 {
				bytes, seconds = bytes+written[i]-written[i-1], seconds+scrapeInterval.Seconds()
			}
		}
	}
	p99 := func(from, to time.Duration) float64 {
		return o.shown().Stages[0].Between(phase{from: o.loseAt + from, to: o.loseAt + to}.seconds()).All.P99
	}
	if r := o.repair; seconds > 0 && r.Ended > 0 {
		fmt.Fprintf(w, "While a node was copying, it took %.1f MB/s. Clients' p99 was %.1f ms during the repair, and %.1f between the failovers and that.\n",
			bytes/seconds/1e6, p99(r.Began, r.Ended), p99(maxGap, repairWaits))
	}
}
