package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"

	"strake/internal/disk"
	"strake/internal/secret"
	"strake/internal/stream/keyring"
)

// MasterKeyFile is in a coordinator's folder, and in the cluster's directory.
const MasterKeyFile = "master.key"

// openMasterKeys fails if the configuration names a master key that cannot be had. A cluster that was not
// encrypted from its start needs no such line, so that encryption can be turned on without a restart.
// No fetch ever takes a key from a file that lies among the node's data.
func (c *Config) openMasterKeys(dataDirAnswers bool, log *slog.Logger) (*keyring.Masters, error) {
	source := cmp.Or(c.MasterKey, secret.File(filepath.Join(c.folder(), MasterKeyFile)))
	path, isFile := source.Path(c.folder())
	dataDirs := c.dataDirNames(dataDirAnswers)
	masters := &keyring.Masters{Name: string(source), Fetch: func() (string, error) {
		text, err := source.Fetch(c.folder())
		if err != nil || !isFile {
			return text, err
		}
		if dir, inside := enclosing(dataDirs, disk.Resolve(path)); inside {
			return "", fmt.Errorf("%s lies inside the data directory %s, so whoever has the data would have its key; move the key, and name its place in master_key", path, dir)
		}
		return text, nil
	}}
	isOnOneMachine := net.ParseIP(c.Network.Listen).IsLoopback()
	if isFile && dataDirAnswers && !isOnOneMachine && exists(path) && disk.Volume(path) == disk.Volume(c.DataDir) {
		log.Warn("the master key is on the file system of the data, so encryption does not protect this disk; keep the two on different disks, or fetch the key with a command",
			"master_key", path, "data_dir", c.DataDir)
	}
	if c.MasterKey == "" {
		return masters, nil
	}
	_, err := masters.Reload()
	return masters, err
}

// dataDirNames lists the absolute paths of all that holds the node's data. It follows links only to a data directory that answers, since any other disk may hang.
func (c *Config) dataDirNames(dataDirAnswers bool) []string {
	dataDir, _ := filepath.Abs(c.DataDir) // It fails only without a working directory.
	if dataDirAnswers {
		dataDir = disk.Resolve(dataDir)
	}
	return append(c.listedDirs(dataDir), dataDir)
}

// enclosing returns one of dirs in which path lies.
func enclosing(dirs []string, path string) (dir string, found bool) {
	i := slices.IndexFunc(dirs, func(dir string) bool {
		rest, err := filepath.Rel(dir, path)
		return err == nil && filepath.IsLocal(rest)
	})
	if i < 0 {
		return "", false
	}
	return dirs[i], true
}
