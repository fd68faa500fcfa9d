package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/node"
	"strake/internal/stream"
	"strake/internal/wire"
)

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify", Short: "Read every replica from disk, and check that all agree", Args: cobra.NoArgs,
		Long: "Read every replica from disk, and check that all agree. What is found wrong is then repaired.",
	}
	restart := cmd.Flags().Bool("restart", false, "begin again, even if an earlier run was interrupted")
	return onLeader(cmd, func(cmd *cobra.Command, client *admin.Client, _ []string) error {
		v, err := verifyAll(cmd, client, *restart)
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

	Next stream.ExtentID `json:"-"`
	Left int64           `json:"-"`
}

const (
	// verifyStateFile lies in the cluster's directory while a verification is unfinished.
	verifyStateFile = "verify.state"

	// What was read before a longer pause says too little of the present.
	longestVerifyPause = 24 * time.Hour
)

// verifyAll goes on from where an earlier run was interrupted, unless it is to restart.
func verifyAll(cmd *cobra.Command, client *admin.Client, restart bool) (v stream.Verification, err error) {
	stateFile, progress := filepath.Join(client.Cluster.Dir, verifyStateFile), newProgress(cmd)
	if info, err := os.Stat(stateFile); err == nil && time.Since(info.ModTime()) > longestVerifyPause {
		restart = true
	}
	if saved, err := os.ReadFile(stateFile); err == nil && !restart && wire.Unmarshal(saved, &v) == nil {
		progress.say("Going on after the %d extents that an earlier run read; --restart would begin again.", v.Extents)
	}
	began := time.Now()
	err = client.Verify(cmd.Context(), &v, func() error {
		progress.say("%s: read %d of %d extents", time.Since(began).Round(time.Second), v.Extents, v.Extents+v.Left)
		_ = node.WriteFile(stateFile, wire.Marshal(v)) // Without it, an interruption only costs more.
		return nil
	})
	if err == nil {
		_ = os.Remove(stateFile) // There is none if one page was enough.
	} else if v.Next != 0 {
		err = fmt.Errorf("%w; run it again to go on after the %d extents that have been read", err, v.Extents)
	}
	return v, err
}
