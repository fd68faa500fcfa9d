package node

import (
	"cmp"
	"net"
	"path/filepath"
	"slices"

	"strake/internal/disk"
	"strake/internal/rpc"
	"strake/internal/secret"
	"strake/internal/stream/keyring"
)

// MasterKeyFile is in a coordinator's folder, and in the cluster's directory.
const MasterKeyFile = "master.key"

// openMasterKeys fails if the configuration names a master key that cannot be had. A cluster that was not
// encrypted from its start needs no such line, so that encryption can be turned on without a restart.
// Each fetch tells noteExposed the key's file if that is on a disk of the node's data, and otherwise "".
func (c *Config) openMasterKeys(dataDirAnswers bool, noteExposed func(path string)) (*keyring.Masters, error) {
	source := cmp.Or(c.MasterKey, secret.File(filepath.Join(c.folder(), MasterKeyFile)))
	path, isFile := source.Path(c.folder())
	dataDirs, dataVolume := c.dataDirNames(dataDirAnswers), uint64(0)
	if dataDirAnswers && !net.ParseIP(c.Network.Listen).IsLoopback() { // A cluster on loopback has everything on one machine.
		dataVolume = disk.Volume(c.DataDir)
	}
	masters := &keyring.Masters{Name: string(source), Holder: c.ID, Fetch: func() (string, error) {
		text, err := source.Fetch(c.folder())
		exposed := ""
		if isFile && hasWholeKey(text) && (dataVolume != 0 && disk.Volume(path) == dataVolume || liesInAny(dataDirs, disk.Resolve(path))) {
			exposed = path
		}
		noteExposed(exposed)
		return text, err
	}}
	if c.MasterKey == "" {
		return masters, nil
	}
	_, err := masters.Reload()
	return masters, err
}

func hasWholeKey(text string) bool {
	masters, _ := keyring.ParseMasters(text) // The caller reports what is wrong with it.
	return slices.ContainsFunc(masters, keyring.Master.IsWhole)
}

func (p *process) otherCoordinators() (others []rpc.Caller) {
	for _, member := range p.membership.Current().Members {
		if member.ID != p.self.ID {
			others = append(others, member.Peer(p.endpoint))
		}
	}
	return others
}

func (p *process) noteExposedKey(path string) {
	if before, _ := p.exposedKey.Swap(path).(string); path != "" && path != before {
		p.log.Warn("the master key is on the disk of the data, so encryption does not protect that disk; see master-key-exposed in the runbook", "master_key", path)
	}
}

// dataDirNames lists the absolute paths of all that holds the node's data. It follows links only to a data directory that answers, since any other disk may hang.
func (c *Config) dataDirNames(dataDirAnswers bool) []string {
	dataDir, _ := filepath.Abs(c.DataDir) // It fails only without a working directory.
	if dataDirAnswers {
		dataDir = disk.Resolve(dataDir)
	}
	return append(c.listedDirs(dataDir), dataDir)
}

func liesInAny(dirs []string, path string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool {
		rest, err := filepath.Rel(dir, path)
		return err == nil && filepath.IsLocal(rest)
	})
}
