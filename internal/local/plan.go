// Package local lays clusters out in a directory, and runs one on this machine.
//
// A cluster's directory has a folder for each node, which is all that the node
// needs, and beside those what operators need: cluster.json and the certificates.
//
// Invariants:
//  1. Laying out again never changes a cluster's ID, nor drops a node.
//  2. No node of a local cluster outlives an orderly stop, whoever started it.
package local

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"strake/internal/accesslog"
	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/node"
	"strake/internal/secret"
)

// Files in a node's folder.
const (
	ConfigFile    = "node.toml"
	LogFile       = "log" // Only under strake up.
	AccessLogFile = "access.log"
)

const (
	portsPerNode = 5       // How many consecutive ports a node is given.
	portLimit    = 1 << 16 // One past the highest port.
)

var storageRoles = []admin.Role{admin.Frontend, admin.Partition, admin.Extent}

// plan is a cluster that has yet to be written down.
type plan struct {
	dir       string // Absolute.
	binary    string
	cluster   string
	move      string
	domain    string
	accessLog *accesslog.Config
	proxies   []string
	encrypted bool
	account   node.Account
	nodes     []*node.Config
}

func newPlan(dir string) (p plan, err error) {
	if p.dir, err = filepath.Abs(dir); err != nil {
		return p, err
	}
	p.cluster = hex.EncodeToString(randomBytes(8))
	p.binary, err = os.Executable()
	return p, err
}

// NewKey makes a key for an account.
func NewKey() string { return base64.StdEncoding.EncodeToString(randomBytes(accountKeyBytes)) }

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// add plans a node on the portsPerNode ports from firstPort.
func (p *plan) add(id, rack string, roles []admin.Role, host, listen string, firstPort int) *node.Config {
	config := &node.Config{
		Format: node.ConfigFormat, Cluster: p.cluster, ID: id, Rack: rack, Roles: roles, DataDir: "data", PIDFile: "pid",
		Network: node.Network{Host: host, Listen: listen}, AccessLog: p.accessLog,
	}
	assignPorts(config, firstPort)
	if config.Has(admin.Frontend) {
		config.Accounts, config.TrustedProxies = []node.Account{p.account}, p.proxies
	}
	p.nodes = append(p.nodes, config)
	return config
}

// assignPorts gives out Blob, Queue, Table, admin and rpc in that order. A
// coordinator is never a front-end here, and takes Table's port for Raft.
func assignPorts(config *node.Config, first int) {
	n := &config.Network
	n.AdminPort, n.RPCPort = first+3, first+4
	if config.Has(admin.Coordinator) {
		n.RaftPort = first + 2
	} else if config.Has(admin.Frontend) {
		n.BlobPort, n.QueuePort, n.TablePort = first, first+1, first+2
	}
}

func memberOf(config *node.Config) coordinator.Member {
	n := config.Network
	return coordinator.Member{ID: config.ID, Addr: n.Addr(n.RPCPort), RaftAddr: n.Addr(n.RaftPort)}
}

func (p *plan) membership(version uint64) coordinator.Membership {
	membership := coordinator.Membership{Version: version, Format: format.Newest}
	for _, config := range p.nodes {
		if config.Has(admin.Coordinator) {
			membership.Members = append(membership.Members, memberOf(config))
		}
	}
	return membership
}

// write stores each node's configuration, and returns the cluster's description.
func (p *plan) write(membership coordinator.Membership) (*admin.Cluster, error) {
	cluster := &admin.Cluster{Account: p.account.Name, Key: p.account.Keys[0], ID: p.cluster, Move: p.move, Domain: p.domain, Encrypted: p.encrypted, Coordinators: membership, Dir: p.dir}
	if len(p.account.Keys) > 1 {
		cluster.SecondKey = p.account.Keys[1]
	}
	var blobHosts []string
	for _, config := range p.nodes {
		if config.Has(admin.Frontend) {
			blobHosts = append(blobHosts, config.Network.ForClients().Addr(config.Network.BlobPort))
		}
	}
	for _, config := range p.nodes {
		config.Coordinators, config.Move = membership, p.move
		if config.Has(admin.Frontend) {
			config.BlobHosts = blobHosts
		}
		if err := writeConfig(cluster, config); err != nil {
			return nil, err
		}
		cluster.Nodes = append(cluster.Nodes, describe(p.dir, p.binary, config))
	}
	if first := p.nodes[0]; first.TLS != nil {
		cluster.CAFile = filepath.Join(p.dir, admin.CAFile)
	}
	frontend := cluster.With(admin.Frontend)[0]
	cluster.AdminToken, cluster.Dashboard = p.nodes[0].AdminToken, frontend.Admin
	cluster.SetKeys(cluster.Key, cluster.SecondKey)
	return cluster, nil
}

// writeConfig also gives a coordinator the master key, or its share of that.
func writeConfig(cluster *admin.Cluster, config *node.Config) error {
	folder := filepath.Join(cluster.Dir, config.ID)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	if config.Has(admin.Coordinator) && cluster.Encrypted {
		config.MasterKey = cmp.Or(config.MasterKey, secret.File(node.MasterKeyFile))
	}
	if err := node.WriteFile(filepath.Join(folder, ConfigFile), config.Encode()); err != nil || !config.Has(admin.Coordinator) {
		return err
	}
	return handOutMasterKey(cluster, config.ID)
}

func describe(dir, binary string, config *node.Config) admin.Node {
	folder, n, scheme := filepath.Join(dir, config.ID), config.Network, "http"
	if config.TLS != nil {
		scheme = "https"
	}
	url := func(port int, path string) string { return fmt.Sprintf("%s://%s/%s", scheme, n.Addr(port), path) }
	described := admin.Node{
		ID: config.ID, Rack: config.Rack, Roles: config.Roles,
		DataDir: filepath.Join(folder, config.DataDir), PIDFile: filepath.Join(folder, config.PIDFile),
		Command:       []string{binary, "node", "--config", filepath.Join(folder, ConfigFile)},
		InternalPorts: []int{n.RPCPort}, Addr: n.Addr(n.RPCPort), Admin: url(n.AdminPort, ""),
	}
	if filepath.IsAbs(config.DataDir) {
		described.DataDir = config.DataDir
	}
	if cert, err := certs.Read(filepath.Join(folder, nodeCertFile)); err == nil && config.TLS != nil {
		described.KeyID = certs.KeyID(cert)
	}
	if config.Has(admin.Extent) {
		for _, dir := range config.DiskDirs(folder, described.DataDir) {
			if config.IsHardDisk(described.DataDir, dir) {
				described.HardDisks = append(described.HardDisks, dir)
			} else {
				described.Disks = append(described.Disks, dir)
			}
		}
	}
	if config.Has(admin.Coordinator) {
		described.InternalPorts = append(described.InternalPorts, n.RaftPort)
	}
	if config.Has(admin.Frontend) {
		account := config.Accounts[0].Name
		n = n.ForClients()
		described.Blob, described.Queue, described.Table = url(n.BlobPort, account), url(n.QueuePort, account), url(n.TablePort, account)
	}
	return described
}

// coordinatorsFor is how many coordinators a cluster with that many racks gets.
func coordinatorsFor(racks int) int {
	if racks >= 5 {
		return 5
	}
	return 3
}
