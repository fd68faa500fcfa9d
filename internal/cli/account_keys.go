package cli

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/admin"
	"strake/internal/local"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
)

func showKeys(cmd *cobra.Command, a accounts, args []string) error {
	found, err := a.withServed(cmd).find(cmd, args[0])
	if err != nil {
		return err
	}
	use := &keyUse{silent: account.GatherKeyUse(cmd.Context(), frontendsOf(a.client))}
	for slot, key := range found.Keys {
		if use.last[slot], err = account.LastUse(cmd.Context(), a.Executor, account.DigestOf(found.Name, key)); err != nil {
			return err
		}
	}
	return a.show(cmd, found, use)
}

// keyUse is when an account's keys last admitted a request.
type keyUse struct {
	last   [account.KeyCount]time.Time
	silent int // How many front-ends did not answer, and so may know of a later use.
}

// delegationKeys is what operators call the secret from which user delegation keys derive.
const delegationKeys = "delegation"

func rotateKey(cmd *cobra.Command, a accounts, args []string) error {
	if args[1] == delegationKeys {
		return revokeDelegationKeys(cmd, a, args[0])
	}
	for slot := range account.KeyCount {
		if args[1] != account.KeyName(slot) {
			continue
		}
		a.Configured = account.Union(a.Configured, account.AskConfigured(cmd.Context(), frontendsOf(a.client)))
		if err := replaceKey(cmd.Context(), a.Registry, a.cluster, args[0], slot); err != nil {
			return err
		}
		if err := showKeys(cmd, a, args); err != nil {
			return fmt.Errorf("the key has been replaced, and strake account keys shows it: %w", err)
		}
		return nil
	}
	return fmt.Errorf("usage: %s", cmd.UseLine())
}

func revokeDelegationKeys(cmd *cobra.Command, a accounts, name string) error {
	if err := a.withServed(cmd).RevokeDelegationKeys(cmd.Context(), name); err != nil {
		return err
	}
	return report(cmd, map[string]string{"account": name}, "The user delegation keys of %s, and their signatures, have stopped working.", name)
}

// replaceKey records the new key in the cluster's description even if the old one has yet to be revoked everywhere.
func replaceKey(ctx context.Context, registry account.Registry, cluster *admin.Cluster, name string, slot int) error {
	rotated, revoking := registry.Rotate(ctx, name, slot)
	if revoking != nil && !errors.Is(revoking, catalog.ErrNotInForce) {
		return revoking
	}
	if rotated.Name == cluster.Account {
		if err := recordKeys(cluster, rotated, slot); err != nil {
			return fmt.Errorf("the key has been replaced, and strake account keys shows it, but %s still has the old one: %w", admin.ClusterFile, err)
		}
	}
	if revoking != nil {
		return fmt.Errorf("the key has been replaced, and strake account keys shows it, but the old one may still work: %w", revoking)
	}
	return nil
}

// recordKeys leaves the other key alone if another command has recorded one meanwhile.
func recordKeys(cluster *admin.Cluster, rotated account.Account, slot int) error {
	before := []string{cluster.Key, cluster.SecondKey}
	return local.Update(cluster, func() error {
		keys := []string{cluster.Key, cluster.SecondKey}
		for i := range keys {
			if i == slot || keys[i] == before[i] {
				keys[i] = base64.StdEncoding.EncodeToString(rotated.Keys[i])
			}
		}
		cluster.SetKeys(keys[0], keys[1])
		return nil
	})
}

type keyReport struct {
	Name             string    `json:"name"`
	Value            string    `json:"value"`
	ConnectionString string    `json:"connection_string"`
	LastUsed         time.Time `json:"last_used,omitzero"`
}

// show prints an account's keys. Use is nil if that is not known.
func (a accounts) show(cmd *cobra.Command, shown account.Account, use *keyUse) error {
	var keys []keyReport
	known := cmp.Or(use, new(keyUse))
	for slot, key := range shown.Keys {
		if len(key) > 0 && !shown.Refuses(slot) {
			value := base64.StdEncoding.EncodeToString(key)
			keys = append(keys, keyReport{account.KeyName(slot), value, a.connectionString(shown.Name, value), known.last[slot]})
		}
	}
	return show(cmd, map[string]any{"account": shown.Name, "keys": keys, "silent_frontends": known.silent}, func(w io.Writer) {
		for _, key := range keys {
			fmt.Fprintf(w, "%s\t%s\n\t%s\n", key.Name, key.Value, key.ConnectionString)
			if !key.LastUsed.IsZero() {
				fmt.Fprintf(w, "\tIt was last used at %s.\n", key.LastUsed.Format(time.RFC3339))
			} else if use != nil {
				fmt.Fprintln(w, "\tNo use of it is recorded.")
			}
		}
		if known.silent > 0 {
			fmt.Fprintf(w, "%d of the front-ends did not answer, so a later use may be missing.\n", known.silent)
		}
	})
}

// connectionString leads to the first front-end, as the cluster's own does.
func (a accounts) connectionString(name, key string) string {
	frontends := a.cluster.With(admin.Frontend)
	if len(frontends) == 0 {
		return ""
	}
	cluster, frontend := *a.cluster, frontends[0]
	for _, endpoint := range []*string{&frontend.Blob, &frontend.Queue, &frontend.Table} {
		*endpoint = strings.TrimSuffix(*endpoint, cluster.Account) + name
	}
	cluster.Account, cluster.Key = name, key
	return cluster.ConnectionStringVia(frontend)
}
