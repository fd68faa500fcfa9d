package cli

import (
	"context"
	"encoding/base64"
	"fmt"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/object/account"
)

// A restore gives the cluster's own account the keys in the cluster's description. So that must not keep a key which has ended.

// forgetKeys comes before a renewal is ordered, since the leader may finish that long after the command has ended.
// It leaves random keys, by which a restore still tells that those in the nodes' files have been replaced.
func forgetKeys(cmd *cobra.Command, client *admin.Client, choice account.Choice) {
	if choice == account.Renew {
		warnOfOldKeys(cmd, describeKeys(client, local.NewKey(), local.NewKey()))
	}
}

// recordOwnKeys takes the keys that the cluster stores for its own account.
func recordOwnKeys(cmd *cobra.Command, client *admin.Client) {
	ctx, cancel := context.WithTimeout(cmd.Context(), reopenWait)
	defer cancel()
	s, err := account.Load(ctx, client.Executor(ctx), account.Snapshot{})
	if own, found := s.Find(client.Cluster.Account, []account.Account{{Name: client.Cluster.Account}}); err == nil && found && len(own.Keys[0]) > 0 {
		encode := base64.StdEncoding.EncodeToString
		err = describeKeys(client, encode(own.Keys[0]), encode(own.Keys[1]))
	}
	warnOfOldKeys(cmd, err)
}

func describeKeys(client *admin.Client, first, second string) error {
	described := *client.Cluster // The client goes on reading its own.
	return local.Update(&described, func() error { described.SetKeys(first, second); return nil })
}

// warnOfOldKeys lets the command go on, since a file that cannot be written must not hold up a recovery.
func warnOfOldKeys(cmd *cobra.Command, err error) {
	if err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "WARNING: %s may still have the old keys, which a restore would bring back; give it those that strake account keys shows: %v\n", admin.ClusterFile, err)
	}
}
