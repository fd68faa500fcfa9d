package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/internal/local"
	"strake/internal/node"
	"strake/internal/rpc"
	"strake/internal/stream"
)

const keyIsNewFlag = "key-is-new"

func encryptionCommand() *cobra.Command {
	on := &cobra.Command{Use: "on", Short: "Encrypt a cluster that is not, and all that it holds, while it serves", Args: cobra.NoArgs}
	rotate := &cobra.Command{Use: "rotate", Short: "Replace the master key, and give new extents a new data key", Args: cobra.NoArgs}
	rotate.Long = rotate.Short + `.

If the coordinators have been given a key that is newer than the one in use, it takes that. Otherwise it adds
one to DIR/` + node.MasterKeyFile + `. If the coordinators run elsewhere, copy the file of that name in each one's folder to it, and run this again.
A key that has been replaced is refused.`
	rotate.Flags().Bool(keyIsNewFlag, false, "the cluster has never had the coordinators' first key; needed only if they lack the one in use, and 0.9.0 has made a rotation")
	rewrite := &cobra.Command{Use: "rewrite", Short: "Write all data again that lacks the newest data key", Args: cobra.NoArgs}
	status := &cobra.Command{Use: "status", Short: "Show the master key's ID, and how much data each key has", Args: cobra.NoArgs}
	return group("encryption", "Encrypt what the cluster stores, and replace its keys",
		onLeader(on, turnEncryptionOn), onLeader(rotate, rotateMasterKey), onLeader(rewrite, rewriteOutdated), onLeader(status, showEncryption))
}

func turnEncryptionOn(cmd *cobra.Command, client *admin.Client, _ []string) error {
	state, err := describeEncryption(cmd.Context(), client)
	if err == nil && state.MasterKey == "" {
		err = useNewMasterKey(cmd, client)
	}
	if err != nil {
		return err
	}
	return rewriteOutdated(cmd, client, nil)
}

func rotateMasterKey(cmd *cobra.Command, client *admin.Client, _ []string) error {
	state, err := describeEncryption(cmd.Context(), client)
	if err != nil {
		return err
	}
	if state.MasterKey == "" {
		return errNotEncrypted
	}
	if err := useNewMasterKey(cmd, client); err != nil {
		return err
	}
	return showEncryption(cmd, client, nil)
}

var errNotEncrypted = errors.New("the cluster is not encrypted; strake encryption on does that")

func describeEncryption(ctx context.Context, client *admin.Client) (stream.Encryption, error) {
	if !client.Endpoint.Format().AtLeast(format.V9) {
		return stream.Encryption{}, fmt.Errorf("the cluster is not encrypted, and that needs format %d; run strake upgrade finalize first", format.V9)
	}
	return stream.DescribeEncryption.Call(ctx, client.Leader, rpc.None{})
}

func useNewMasterKey(cmd *cobra.Command, client *admin.Client) error {
	saidToBeNew, _ := cmd.Flags().GetBool(keyIsNewFlag) // Only a rotation has it.
	inDirectory, err := local.UseNewMasterKey(cmd.Context(), client, saidToBeNew)
	if inDirectory && err == nil {
		tellToKeepMasterKey(cmd.ErrOrStderr(), client.Cluster.Dir)
	}
	return err
}

func tellToKeepMasterKey(w io.Writer, dir string) {
	fmt.Fprintf(w, "KEEP A COPY of the master key, %s, away from the cluster. Without it, nothing on the cluster's disks can be read.\n", filepath.Join(dir, node.MasterKeyFile))
}

func rewriteOutdated(cmd *cobra.Command, client *admin.Client, _ []string) error {
	state, err := describeEncryption(cmd.Context(), client)
	if err != nil {
		return err
	}
	if state.MasterKey == "" {
		return errNotEncrypted
	}
	stop := reportWhileWaiting(cmd, func(ctx context.Context) string {
		state, _ := describeEncryption(ctx, client)
		return fmt.Sprintf("%s in %d extents are left", size(state.PlainBytes+state.EarlierBytes), state.OutdatedExtents)
	})
	err = admin.RewriteOutdated(cmd.Context(), client)
	stop()
	if err != nil {
		return fmt.Errorf("%w; strake encryption rewrite goes on from there", err)
	}
	return showEncryption(cmd, client, nil)
}

func showEncryption(cmd *cobra.Command, client *admin.Client, _ []string) error {
	e, err := describeEncryption(cmd.Context(), client)
	if err != nil {
		return err
	}
	return show(cmd, e, func(w io.Writer) {
		if e.MasterKey == "" {
			fmt.Fprintln(w, "Encryption is off.")
			return
		}
		fmt.Fprintf(w, "Encryption is on, with the master key %s.\n\n", e.MasterKey)
		fmt.Fprintf(w, "Under data key %d:\t%s\nUnder earlier keys:\t%s\nNot encrypted:\t%s\n", e.DataKey, size(e.CurrentBytes), size(e.EarlierBytes), size(e.PlainBytes))
		if e.PlainExtents > 0 {
			fmt.Fprintf(w, "\n%d extents are not encrypted until strake encryption rewrite has run.\n", e.PlainExtents)
		}
	})
}
