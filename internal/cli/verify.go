package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/rpc"
	"strake/internal/stream"
)

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify", Short: "Read every replica from disk, and check that all agree", Args: cobra.NoArgs,
		Long: "Read every replica from disk, and check that all agree. What is found wrong is then repaired.",
	}
	return onLeader(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		stop := reportWhileWaiting(cmd, verifyProgress(cmd.Context(), client))
		v, err := stream.Verify.Call(cmd.Context(), client.Leader, rpc.None{})
		stop()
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

// verification is stream.Verification with names for JSON.
type verification struct {
	Extents          int64    `json:"extents"`
	UnderReplicated  int64    `json:"under_replicated"`
	SameRack         int64    `json:"same_rack"`
	LengthMismatch   int64    `json:"length_mismatch"`
	ChecksumMismatch int64    `json:"checksum_mismatch"`
	Problems         []string `json:"problems,omitempty"`
}

// verifyProgress describes how far a verification that starts now has got.
func verifyProgress(ctx context.Context, client *admin.Client) func(context.Context) string {
	before, _ := stream.Status.Call(ctx, client.Leader, rpc.None{}) // If it fails, so will the verification.
	return func(ctx context.Context) string {
		now, err := stream.Status.Call(ctx, client.Leader, rpc.None{})
		if err != nil {
			return "reading the replicas"
		}
		total := stream.Replicas * now.Extents.Total
		return fmt.Sprintf("read %d of about %d replicas", min(now.Inspected-before.Inspected, total), total)
	}
}
