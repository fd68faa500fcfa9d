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
	"strake/internal/disk"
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

func rotateCommand() *cobra.Command {
	var keyFile *string
	var reuse bool
	cmd := onAccounts("rotate NAME key1|key2|delegation", "Replace one key, or revoke all user delegation keys, at once; the others stay good",
		func(cmd *cobra.Command, a accounts, args []string) error {
			var key []byte
			if cmd.Flags().Changed("key-file") {
				if args[1] == delegationKeys {
					return errors.New("--key-file goes with key1 or key2")
				}
				var err error
				if key, err = readChosenKey(cmd.InOrStdin(), *keyFile); err != nil {
					return err
				}
			} else if reuse {
				return errors.New("--reuse goes with --key-file")
			}
			return rotateKey(cmd, a, args, key, reuse)
		})
	keyFile = cmd.Flags().String("key-file", "", "a file that holds the new key in Base64, or - for standard input (default: a random key)")
	cmd.Flags().BoolVar(&reuse, "reuse", false, "take that key even if the account has had it before, and so make all that was signed with it work again")
	return cmd
}

func readChosenKey(stdin io.Reader, path string) (key []byte, err error) {
	var text []byte
	if path == "-" {
		path = "standard input"
		text, err = disk.DecodeText(stdin)
	} else {
		text, err = disk.ReadText(path)
	}
	if err != nil {
		return nil, err
	}
	if key, err = parseKey(string(text)); err != nil {
		return nil, fmt.Errorf("the key in %s %w", path, err)
	}
	return key, nil
}

// parseKey reads a key that an operator has chosen. Its errors follow the key's name, and show nothing of it.
func parseKey(text string) ([]byte, error) {
	const leastKeyBytes, mostKeyBytes = 32, 256
	var joined strings.Builder
	for line := range strings.Lines(text) { // openssl wraps a long key.
		joined.WriteString(strings.TrimSpace(line))
	}
	key, err := base64.StdEncoding.DecodeString(joined.String())
	switch {
	case err != nil || len(key) < leastKeyBytes || len(key) > mostKeyBytes:
		return nil, fmt.Errorf("is not %d to %d bytes in Base64", leastKeyBytes, mostKeyBytes)
	case account.Account{Keys: [][]byte{key}}.HasEmulatorKey():
		return nil, errors.New("is the emulator's key, which everybody knows")
	}
	return key, nil
}

// rotateKey makes a random key if it is given none.
func rotateKey(cmd *cobra.Command, a accounts, args []string, key []byte, reuse bool) error {
	if args[1] == delegationKeys {
		return revokeDelegationKeys(cmd, a, args[0])
	}
	for slot := range account.KeyCount {
		if args[1] != account.KeyName(slot) {
			continue
		}
		a.Configured = account.Union(a.Configured, a.withServed(cmd).Configured)
		set := a.SetKey
		if reuse {
			set = a.ReuseKey
		}
		_, err := set(cmd.Context(), args[0], slot, key)
		if errors.Is(err, account.ErrKeyUsed) {
			return fmt.Errorf("%w; if you are sure that it has not leaked, add --reuse", err)
		}
		if err := finishReplacement(cmd.Context(), a.Registry, a.cluster, args[0], err); err != nil {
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

func replaceKey(ctx context.Context, registry account.Registry, cluster *admin.Cluster, name string, slot int, key []byte) error {
	_, err := registry.SetKey(ctx, name, slot, key)
	return finishReplacement(ctx, registry, cluster, name, err)
}

// finishReplacement takes the outcome of setting a key. It records the keys in the cluster's description even if the old one has yet to be revoked everywhere.
func finishReplacement(ctx context.Context, registry account.Registry, cluster *admin.Cluster, name string, revoking error) error {
	if revoking != nil && !errors.Is(revoking, catalog.ErrNotInForce) {
		return revoking
	}
	if name == cluster.Account {
		if err := recordKeys(context.WithoutCancel(ctx), registry, *cluster); err != nil {
			return fmt.Errorf("the key has been replaced, and strake account keys shows it, but %s still has the old one: %w", admin.ClusterFile, err)
		}
	}
	if revoking != nil {
		return fmt.Errorf("the key has been replaced, and strake account keys shows it, but the old one may still work: %w", revoking)
	}
	return nil
}

// recordKeys gives the description the keys that the cluster now has for its own account. It stores them only if no other
// command has recorded any since before they were read. So a slow command puts back no replaced key, which a restore would revive.
func recordKeys(ctx context.Context, registry account.Registry, cluster admin.Cluster) error {
	const attempts, timeout = 8, 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	errOvertaken := errors.New("other commands keep changing the keys")
	for range attempts {
		before, err := admin.Load(cluster.Dir)
		if err != nil {
			return err
		}
		rows, err := account.Load(ctx, registry.Executor, account.Snapshot{})
		if err != nil {
			return err
		}
		own, found := rows.Find(cluster.Account, registry.Configured)
		if !found {
			return fmt.Errorf("there is no account %s", cluster.Account)
		}
		var keys [account.KeyCount]string
		for slot, key := range own.Keys {
			keys[slot] = base64.StdEncoding.EncodeToString(key)
		}
		if keys[0] == before.Key && keys[1] == before.SecondKey {
			return nil
		}
		err = local.Update(&cluster, func() error {
			if cluster.Key != before.Key || cluster.SecondKey != before.SecondKey {
				return errOvertaken
			}
			cluster.SetKeys(keys[0], keys[1])
			return nil
		})
		if err != errOvertaken {
			return err
		}
	}
	return errOvertaken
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
		if len(key) > 0 {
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
