package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/partition"
	"strake/internal/stream"
	"strake/internal/wait"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Give a verdict on the cluster's health, and show its nodes and ranges", Args: cobra.NoArgs}
	wait := cmd.Flags().Duration("wait", 0, "wait up to this long for the cluster to be healthy, and fail if it is not")
	all := cmd.Flags().Bool("all", false, "list every node, disk and range, however many there are")
	return onCluster(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		status, err := awaitHealth(cmd, client, *wait)
		if err != nil {
			return err
		}
		if err := show(cmd, status, func(w io.Writer) { printStatus(w, status, *all) }); err != nil {
			return err
		}
		if *wait > 0 && status.Verdict.Level != admin.Healthy {
			return fmt.Errorf("still %s after %s: %s", status.Verdict.Level, *wait, status.Verdict.Summary)
		}
		return nil
	})
}

// awaitHealth returns the first status that is healthy, or else the last one.
func awaitHealth(cmd *cobra.Command, client *admin.Client, timeout time.Duration) (*admin.Status, error) {
	progress := newProgress(cmd)
	for deadline := time.Now().Add(timeout); ; {
		status, err := client.Status(cmd.Context())
		healthy := err == nil && status.Verdict.Level == admin.Healthy
		if healthy && timeout > 0 {
			err = local.CheckAnnounced(client.Cluster.Dir)
		}
		if healthy && err == nil || !time.Now().Before(deadline) {
			return status, err
		}
		if err != nil {
			progress.say("waiting: %v", err)
		} else {
			progress.say("waiting: %s", status.Verdict.Summary)
		}
		if err := wait.Sleep(cmd.Context(), progressInterval); err != nil {
			return nil, err
		}
	}
}

func printStatus(w io.Writer, status *admin.Status, all bool) {
	printVerdict(w, status.Verdict)
	e := status.Extents
	fmt.Fprintf(w, "Leader:\t%s\n", status.Leaders.StreamManager)
	fmt.Fprintf(w, "Extents:\t%d (%s sealed), %d open, %d under-replicated, %d lost\n", e.Total, size(e.Bytes), e.Open, e.UnderReplicated, e.Lost)
	printSpace(w, status.Space, status.At)
	if erasure := status.Erasure; erasure.Code != "" || erasure.FragmentBytes > 0 {
		fmt.Fprintf(w, "Erasure:\t%s; %s\n", cmp.Or(erasure.Code, "off"), erasure.Progress())
	}
	if backup := status.LastBackup; backup.ID == "" {
		fmt.Fprintln(w, "Backup:\tnone is on record")
	} else {
		fmt.Fprintf(w, "Backup:\tthe last good one, %s, began %s ago\n", backup.ID, max(0, status.At.Sub(backup.Began)).Round(time.Second))
	}
	printSites(w, status.Sites)
	fmt.Fprintf(w, "Balancer:\t%s\n\n", onOrOff(status.Balancing))
	nodes, ranges := status.Nodes, status.Ranges
	if !all {
		nodes = notable(nodes, func(n admin.NodeStatus) (bool, float64) {
			return !n.IsRemoved() && (n.Note != "" || n.AdminState != stream.Serving.String()), n.RequestsPerSecond
		})
		ranges = notable(ranges, func(r admin.RangeStatus) (bool, float64) {
			return r.State != partition.RangeServing, r.RequestsPerSecond
		})
	}
	printNodes(w, nodes)
	fmt.Fprintln(w)
	printDisks(w, nodes, all)
	printRanges(w, ranges)
	if len(nodes) < len(status.Nodes) || len(ranges) < len(status.Ranges) {
		fmt.Fprintf(w, "\nOf %d nodes and %d ranges, these are the troubled and the busiest; --all lists the rest.\n", len(status.Nodes), len(status.Ranges))
	}
}

func printVerdict(w io.Writer, v admin.Verdict) {
	fmt.Fprintf(w, "Health:\t%s. %s\n", strings.ToUpper(string(v.Level)), v.Summary)
	for _, cause := range slices.Concat(v.Causes, v.Notices) {
		if cause.Text != v.Summary {
			fmt.Fprintf(w, "\t%s\n", cause.Text)
		}
		if cause.Next != "" {
			fmt.Fprintf(w, "\t  %s\n", cause.Next)
		}
	}
}

func printSpace(w io.Writer, s admin.Space, now time.Time) {
	fmt.Fprintf(w, "Space:\t%s used and %s free, which is room for %s more", size(s.UsedBytes), size(s.FreeBytes), size(s.FreeCapacityBytes))
	if s.BalanceBytesLeft > 0 {
		fmt.Fprintf(w, "; %s has yet to move to the emptiest nodes", size(s.BalanceBytesLeft))
	}
	if s.HardDisks != nil {
		fmt.Fprintf(w, "\nHard disks:\t%s", describeHardDisks(s.HardDisks))
	}
	if s.ScrubbedAt.IsZero() {
		fmt.Fprintln(w, "\nScrub:\tsome disk is still on its first pass")
	} else {
		fmt.Fprintf(w, "\nScrub:\tevery replica has been checked in the last %s\n", now.Sub(s.ScrubbedAt).Round(time.Second))
	}
}

// notable keeps a short list as it is, and picks from a long one the troubled and then the busiest.
func notable[Row any](rows []Row, weigh func(Row) (troubled bool, rate float64)) []Row {
	const maxRows = 40
	if len(rows) <= maxRows {
		return rows
	}
	weight := func(row Row) float64 {
		troubled, rate := weigh(row)
		if troubled {
			return math.Inf(1)
		}
		return rate
	}
	return slices.SortedStableFunc(slices.Values(rows), func(a, b Row) int { return cmp.Compare(weight(b), weight(a)) })[:maxRows]
}

func printNodes(w io.Writer, nodes []admin.NodeStatus) {
	fmt.Fprintln(w, "NODE\tRACK\tSTATE\tROLES\tRANGES\tREQUESTS/S\tSTORED\tFREE\tNOTE")
	for _, n := range nodes {
		state := string(n.State)
		if n.AdminState != stream.Serving.String() {
			state += ", " + n.AdminState
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%.0f\t%s\t%s\t%s\n", n.ID, n.Rack, state, joinRoles(n.Roles), n.Ranges, n.RequestsPerSecond, size(n.UsedBytes), size(n.FreeBytes), n.Note)
	}
}

// printDisks lists the disks that have failed, or all of them.
func printDisks(w io.Writer, nodes []admin.NodeStatus, all bool) {
	var lines strings.Builder
	for _, n := range nodes {
		for _, d := range n.Disks {
			if all || d.Failure != "" {
				fmt.Fprintf(&lines, "%s\t%s\t%s\t%s\t%s\t%s\n", n.ID, d.Path, d.Class, size(d.UsedBytes), size(d.FreeBytes), d.Failure)
			}
		}
	}
	if lines.Len() > 0 {
		fmt.Fprintf(w, "NODE\tDISK\tCLASS\tSTORED\tFREE\tFAILURE\n%s\n", &lines)
	}
}

func printRanges(w io.Writer, ranges []admin.RangeStatus) {
	fmt.Fprintln(w, "RANGE\tOWNER\tEPOCH\tSTATE\tREQUESTS/S\tSIZE\tSTART")
	for _, r := range ranges {
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%.0f\t%s\t%s\n", r.ID, cmp.Or(r.Owner, "-"), r.Epoch, r.State,
			r.RequestsPerSecond, rangeSize(r), cmp.Or(r.Start, "(the first key)"))
	}
}

// rangeSize allows for a range whose owner has yet to report.
func rangeSize(r admin.RangeStatus) string {
	if r.SizeUnknown {
		return "unknown"
	}
	return size(r.RowBytes + r.BlobBytes)
}
