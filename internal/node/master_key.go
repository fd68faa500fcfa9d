package node

import (
	"cmp"
	"path/filepath"

	"strake/internal/secret"
	"strake/internal/stream/keyring"
)

// MasterKeyFile is in a coordinator's folder, and in the cluster's directory.
const MasterKeyFile = "master.key"

// openMasterKeys fails if the configuration names a master key that cannot be had. A cluster that was not
// encrypted from its start needs no such line, so that encryption can be turned on without a restart.
func (c *Config) openMasterKeys() (*keyring.Masters, error) {
	source := cmp.Or(c.MasterKey, secret.File(filepath.Join(c.folder(), MasterKeyFile)))
	masters := &keyring.Masters{Name: string(source), Fetch: func() (string, error) { return source.Fetch(c.folder()) }}
	if c.MasterKey == "" {
		return masters, nil
	}
	_, err := masters.Reload()
	return masters, err
}
