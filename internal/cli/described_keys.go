package cli

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/internal/local"
	"strake/internal/object/account"
)

// A restore gives the cluster's own account the keys in the cluster's description. So that must not keep a key which has ended.

// forgetKeys comes before a renewal is ordered, since the leader may finish that long after the command has ended.
// It leaves random keys, by which a restore still tells that those in the nodes' files have been replaced.
func forgetKeys(cmd *cobra.Command, client *admin.Client, choice account.Choice) {
	if choice == account.Renew {
		described := *client.Cluster // The client goes on reading its own.
		warnOfOldKeys(cmd, local.Update(&described, func() error { described.SetKeys(newStandInKey(), newStandInKey()); return nil }))
	}
}

// A stand-in is random bytes and then their digest, so that a later command can tell it from a key that somebody may need.
const standInRandomBytes = 32

func newStandInKey() string {
	random := make([]byte, standInRandomBytes)
	rand.Read(random)
	return standInOf(random)
}

func standInOf(random []byte) string {
	digest := sha256.Sum256(random)
	return base64.StdEncoding.EncodeToString(slices.Concat(random, digest[:]))
}

// hasForgottenKeys reports whether the description still has what forgetKeys left, perhaps for a renewal that never came.
func hasForgottenKeys(client *admin.Client) bool {
	described, err := admin.Load(client.Cluster.Dir)
	if err != nil {
		return false
	}
	key, _ := base64.StdEncoding.DecodeString(described.Key)
	return len(key) > standInRandomBytes && described.Key == standInOf(key[:standInRandomBytes])
}

// recordOwnKeys takes the keys by which the cluster admits its own account.
func recordOwnKeys(cmd *cobra.Command, client *admin.Client) {
	ctx, cancel := context.WithTimeout(cmd.Context(), reopenWait)
	defer cancel()
	registry, err := client.Accounts(ctx)
	if err == nil && !client.Endpoint.Format().AtLeast(format.V9) { // Only the nodes' files may have them.
		registry.Configured = account.Union(account.AskConfigured(ctx, frontendsOf(client)), registry.Configured)
	}
	if err == nil {
		err = recordKeys(ctx, registry, *client.Cluster)
	}
	warnOfOldKeys(cmd, err)
}

// warnOfOldKeys lets the command go on, since a file that cannot be written must not hold up a recovery.
func warnOfOldKeys(cmd *cobra.Command, err error) {
	if err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "WARNING: %s may still have the old keys, which a restore would bring back; give it those that strake account keys shows: %v\n", admin.ClusterFile, err)
	}
}
