package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"unicode/utf8"

	"strake/internal/admin"
	"strake/internal/backup"
	"strake/internal/backup/place"
	"strake/internal/disk"
	"strake/internal/format"
	"strake/internal/local"
)

// openForBackup begins no place in the clear for an encrypted cluster, unless that is asked for, or the cluster is only for trials.
func openForBackup(ctx context.Context, client *admin.Client, p place.Place, secret []byte, inTheClear bool) (*backup.Archive, error) {
	a, err := backup.Open(ctx, p, secret)
	if !errors.Is(err, backup.ErrNoArchive) {
		return a, err
	}
	if len(secret) == 0 && !inTheClear && !local.IsOnLoopback(client.Cluster) && client.Endpoint.Format().AtLeast(format.V9) {
		state, err := describeEncryption(ctx, client)
		if err != nil {
			return nil, err
		}
		if state.MasterKey != "" {
			return nil, fmt.Errorf("the cluster is encrypted, and its backups in %s would not be: give --key-file a key from openssl rand -base64 32, and keep that away from the cluster; or give --no-encryption", p)
		}
	}
	return backup.OpenOrCreate(ctx, p, secret)
}

// readBackupKey returns a key that is the same however an editor has saved its text. A file that is not text is
// taken as it is. So is any file for a place that an earlier release keyed by its bytes.
func readBackupKey(ctx context.Context, path string, p place.Place) ([]byte, error) {
	saved, savedErr := os.ReadFile(path)
	text, textErr := disk.ReadText(path)
	if err := cmp.Or(savedErr, textErr); err != nil {
		return nil, err
	}
	saved = bytes.TrimRight(saved, "\r\n")
	key := saved
	if utf8.Valid(text) {
		key = bytes.TrimSpace(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")))
	}
	if !bytes.Equal(key, saved) {
		_, err := backup.Open(ctx, p, saved)
		if err == nil {
			key = saved
		} else if !errors.Is(err, backup.ErrOtherKey) && !errors.Is(err, backup.ErrNoArchive) {
			return nil, err
		}
	}
	if len(key) < backup.MinSecretBytes {
		return nil, fmt.Errorf("%s is too short to be a key; make one with: openssl rand -base64 32", path)
	}
	return key, nil
}
