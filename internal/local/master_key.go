package local

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"strake/internal/admin"
	"strake/internal/disk"
	"strake/internal/node"
	"strake/internal/stream/keyring"
)

// makeMasterKey gives a new cluster its key, unless the operator has put one in its directory.
func makeMasterKey(dir string) error {
	path := filepath.Join(dir, node.MasterKeyFile)
	if _, _, err := readMasterKeys(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return node.WriteFile(path, []byte(keyring.NewMasterText()))
}

func readMasterKeys(path string) (text []byte, masters []keyring.Master, err error) {
	if text, err = disk.ReadText(path); err != nil {
		return nil, nil, err
	}
	if masters, err = keyring.ParseMasters(string(text)); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, masters, nil
}

// handOutMasterKey copies the directory's master keys into a coordinator's folder, if both are here. It drops no key that only the folder has.
func handOutMasterKey(dir, id string) error {
	text, masters, err := readMasterKeys(filepath.Join(dir, node.MasterKeyFile))
	if _, noFolder := os.Stat(filepath.Join(dir, id)); errors.Is(err, fs.ErrNotExist) || noFolder != nil {
		return nil
	} else if err != nil {
		return err
	}
	path := filepath.Join(dir, id, node.MasterKeyFile)
	own, _ := disk.ReadText(path) // What cannot be read holds no key.
	for line := range strings.Lines(string(own)) {
		if found, err := keyring.ParseMasters(line); err == nil && !slices.Contains(keyring.IDs(masters), found[0].ID) {
			text = fmt.Appendf(nil, "%s\n%s\n", bytes.TrimSpace(text), strings.TrimSpace(line))
		}
	}
	if bytes.Equal(text, own) {
		return nil
	}
	return node.WriteFile(path, text)
}

// AddMasterKey puts a new key first in the directory's file and in its coordinators' folders, unless one is there
// that the cluster has yet to use. It returns that key's ID. InUse is empty if the cluster is not encrypted.
func AddMasterKey(cluster *admin.Cluster, inUse string) (id string, err error) {
	path := filepath.Join(cluster.Dir, node.MasterKeyFile)
	err = Update(cluster, func() error {
		text, masters, err := readMasterKeys(path)
		if err != nil && (inUse != "" || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
		if inUse != "" && !slices.Contains(keyring.IDs(masters), inUse) {
			return fmt.Errorf("%s lacks the master key that is in use, %s", path, inUse)
		}
		if len(masters) == 0 || masters[0].ID == inUse {
			if err := node.WriteFile(path, append([]byte(keyring.NewMasterText()), text...)); err != nil {
				return err
			}
		}
		if _, masters, err = readMasterKeys(path); err != nil {
			return err
		}
		id = masters[0].ID
		for _, member := range cluster.Coordinators.Members {
			err = errors.Join(err, handOutMasterKey(cluster.Dir, member.ID))
		}
		return err
	})
	return id, err
}
