package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/rpc"
	"strake/internal/stream"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show the cluster's nodes, ranges and extents", Args: cobra.NoArgs}
	return onCluster(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		status, err := client.Status(cmd.Context())
		if err != nil {
			return err
		}
		return show(cmd, status, func(w io.Writer) {
			e := status.Extents
			fmt.Fprintf(w, "Leader:\t%s\n", status.Leaders.StreamManager)
			fmt.Fprintf(w, "Extents:\t%d (%s), %d open, %d under-replicated, %d lost\n", e.Total, size(e.Bytes), e.Open, e.UnderReplicated, e.Lost)
			fmt.Fprintf(w, "Balancer:\t%s\n\n", onOrOff(status.Balancing))
			printNodes(w, status.Nodes)
			fmt.Fprintln(w)
			printRanges(w, status.Ranges)
		})
	})
}

func printNodes(w io.Writer, nodes []admin.NodeStatus) {
	fmt.Fprintln(w, "NODE\tRACK\tSTATE\tROLES\tRANGES\tREQUESTS/S\tSTORED\tNOTE")
	for _, n := range nodes {
		state := string(n.State)
		if n.Duty != stream.Serving.String() {
			state += ", " + n.Duty
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%.0f\t%s\t%s\n", n.ID, n.Rack, state, joinRoles(n.Roles), n.Ranges, n.RequestsPerSecond, size(n.UsedBytes), n.Note)
	}
}

func printRanges(w io.Writer, ranges []admin.RangeStatus) {
	fmt.Fprintln(w, "RANGE\tOWNER\tEPOCH\tSTATE\tREQUESTS/S\tSIZE\tSTART")
	for _, r := range ranges {
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\t%.0f\t%s\t%s\n", r.ID, cmp.Or(r.Owner, "-"), r.Epoch, r.State,
			r.RequestsPerSecond, size(r.RowBytes+r.BlobBytes), cmp.Or(r.Start, "(the first key)"))
	}
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(0, bytes))) }

func onOrOff(on bool) string {
	if on {
		return "on"
	}
	return "off"
}

func joinRoles(roles []admin.Role) string {
	names := make([]string, len(roles))
	for i, role := range roles {
		names[i] = string(role)
	}
	return strings.Join(names, ",")
}

// verification is stream.Verification with names for JSON.
type verification struct {
	Extents          int64    `json:"extents"`
	UnderReplicated  int64    `json:"under_replicated"`
	SameRack         int64    `json:"same_rack"`
	LengthMismatch   int64    `json:"length_mismatch"`
	ChecksumMismatch int64    `json:"checksum_mismatch"`
	Problems         []string `json:"problems,omitempty"`
}

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify", Short: "Read every replica from disk, and check that all agree", Args: cobra.NoArgs,
		Long: "Read every replica from disk, and check that all agree. What is found wrong is then repaired.",
	}
	return onLeader(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		v, err := stream.Verify.Call(cmd.Context(), client.Leader, rpc.None{})
		if err != nil {
			return err
		}
		err = show(cmd, verification(v), func(w io.Writer) {
			fmt.Fprintln(w, "EXTENTS\tUNDER-REPLICATED\tSAME RACK\tLENGTH MISMATCH\tCHECKSUM MISMATCH")
			fmt.Fprintf(w, "%d\t%d\t%d\t%d\t%d\n", v.Extents, v.UnderReplicated, v.SameRack, v.LengthMismatch, v.ChecksumMismatch)
			for _, problem := range v.Problems {
				fmt.Fprintln(w, problem)
			}
		})
		if err == nil && !v.Clean() {
			err = fmt.Errorf("of %d extents, %d are under-replicated, %d share a rack, %d differ in length and %d fail a checksum",
				v.Extents, v.UnderReplicated, v.SameRack, v.LengthMismatch, v.ChecksumMismatch)
		}
		return err
	})
}
