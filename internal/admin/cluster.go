// Package admin is how operators, and the programs that act for them, see and
// steer a cluster: the description in cluster.json, a client for the managers,
// the verdict on their status, and each node's admin port.
//
// Nothing here is on the path of a request.
package admin

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"strake/internal/certs"
	"strake/internal/coordinator"
	"strake/internal/disk"
	"strake/internal/membership/nodes"
	"strake/internal/rpc"
)

// Files in a cluster's directory.
const (
	ClusterFile = "cluster.json"
	// LayoutFile has the form of ClusterFile, for a local cluster whether or not
	// it serves yet, so that one that cannot start can still be asked why.
	LayoutFile = "layout.json"

	CAFile = "ca.pem" // The authority that clients trust.
	// OwnCertificateFile is there if the front-ends show clients a certificate of the operator's.
	OwnCertificateFile = "template/https.pem"

	NodeCAFile       = "node-ca.pem"
	OperatorCertFile = "operator.pem"
	OperatorKeyFile  = "operator.key"
)

// Role is a job that a node does.
type Role = nodes.Role

// Roles.
const (
	Frontend    Role = "frontend"
	Partition   Role = "partition"
	Extent      Role = nodes.Extent
	Coordinator Role = "coordinator"
)

// Cluster is the content of ClusterFile. Fields may be added, but outside tools
// rely on those that are here.
type Cluster struct {
	Account          string `json:"account"`
	Key              string `json:"key"`
	SecondKey        string `json:"second_key,omitempty"`
	ConnectionString string `json:"connection_string"`
	Dashboard        string `json:"dashboard"`
	CAFile           string `json:"ca_file,omitempty"`
	AdminToken       string `json:"admin_token,omitempty"`

	// With a domain, the certificates also cover ACCOUNT.blob.DOMAIN and the like.
	Domain                 string `json:"domain,omitempty"`
	DomainConnectionString string `json:"domain_connection_string,omitempty"`

	// Encrypted means that the cluster was laid out with a master key. The coordinators alone know whether it has been given one since.
	Encrypted bool `json:"encrypted,omitempty"`

	// Kubernetes means that the Helm chart lays the cluster out. Its nodes share one certificate.
	Kubernetes bool `json:"kubernetes,omitempty"`

	ID           string                 `json:"cluster_id"`
	Move         string                 `json:"move,omitempty"` // Drawn when a local cluster is given other ports.
	Coordinators coordinator.Membership `json:"coordinators"`
	Nodes        []Node                 `json:"nodes"`

	Dir string `json:"-"` // Where it was loaded from, which need not be where it was made.
}

// Node describes one process of a cluster.
type Node struct {
	ID            string   `json:"id"`
	Rack          string   `json:"rack"`
	Roles         []Role   `json:"roles"`
	DataDir       string   `json:"data_dir"`
	Disks         []string `json:"disks,omitempty"` // The directories that hold its extents, but for those on hard disks.
	HardDisks     []string `json:"hard_disks,omitempty"`
	PIDFile       string   `json:"pid_file"`
	Command       []string `json:"command"`
	InternalPorts []int    `json:"internal_ports"`
	Addr          string   `json:"address"`          // Of its rpc endpoint.
	KeyID         string   `json:"key_id,omitempty"` // Of its certificate.
	Admin         string   `json:"admin"`
	Blob          string   `json:"blob,omitempty"`
	Queue         string   `json:"queue,omitempty"`
	Table         string   `json:"table,omitempty"`
}

// Has reports whether the node plays role.
func (n Node) Has(role Role) bool { return slices.Contains(n.Roles, role) }

// Member is the node as the managers know it.
func (n Node) Member() rpc.Node {
	return rpc.Node{ID: n.ID, Rack: n.Rack, Addr: n.Addr}
}

// Load reads the description of the cluster in dir.
func Load(dir string) (*Cluster, error) {
	for _, name := range []string{ClusterFile, LayoutFile} {
		encoded, err := disk.ReadText(filepath.Join(dir, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		cluster := &Cluster{Dir: dir}
		if err := json.Unmarshal(encoded, cluster); err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(dir, name), err)
		}
		return cluster, nil
	}
	return nil, fmt.Errorf("no cluster in %s (%w); --dir names the directory given to strake up or strake init", dir, fs.ErrNotExist)
}

// Encode returns the description as it is stored.
func (c *Cluster) Encode() []byte {
	encoded, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		panic(err)
	}
	return append(encoded, '\n')
}

// Node finds a node by its ID.
func (c *Cluster) Node(id string) (Node, bool) {
	if i := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.ID == id }); i >= 0 {
		return c.Nodes[i], true
	}
	return Node{}, false
}

// With lists the nodes that play role.
func (c *Cluster) With(role Role) []Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n Node) bool { return !n.Has(role) })
}

// ConnectionStringVia returns a connection string that leads to one front-end.
func (c *Cluster) ConnectionStringVia(frontend Node) string {
	return c.connectionString(fmt.Sprintf("BlobEndpoint=%s;QueueEndpoint=%s;TableEndpoint=%s;", frontend.Blob, frontend.Queue, frontend.Table))
}

// BlobEndpoint is the URL of an account's Blob service at the first front-end, or "" if there is none.
func (c *Cluster) BlobEndpoint(account string) string {
	frontends := c.With(Frontend)
	if len(frontends) == 0 {
		return ""
	}
	return strings.TrimSuffix(frontends[0].Blob, c.Account) + account
}

// SetKeys records the account's keys, and the connection strings that follow from the first.
func (c *Cluster) SetKeys(first, second string) {
	frontend := c.With(Frontend)[0]
	c.Key, c.SecondKey = first, second
	c.ConnectionString = c.ConnectionStringVia(frontend)
	if blob, err := url.Parse(frontend.Blob); err == nil && c.Domain != "" {
		suffix := net.JoinHostPort(c.Domain, blob.Port())
		if blob.Scheme == "https" {
			suffix = strings.TrimSuffix(suffix, ":443")
		}
		c.DomainConnectionString = c.connectionString("EndpointSuffix=" + suffix)
	}
}

func (c *Cluster) connectionString(endpoints string) string {
	protocol := "http"
	if c.CAFile != "" {
		protocol = "https"
	}
	return fmt.Sprintf("DefaultEndpointsProtocol=%s;AccountName=%s;AccountKey=%s;%s", protocol, c.Account, c.Key, endpoints)
}

// ClientTLS returns the settings with which to trust the cluster's front-ends
// and admin ports, or nil if they speak plain HTTP.
func (c *Cluster) ClientTLS() (*tls.Config, error) {
	if c.CAFile == "" {
		return nil, nil
	}
	pool, err := certs.Pool(filepath.Join(c.Dir, CAFile))
	return &tls.Config{RootCAs: pool}, err
}

// WireID is a cluster's ID, followed by its Move, as an rpc.Identity carries it. It is never zero.
func WireID(clusterID string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(clusterID))
	return hash.Sum64() | 1
}

// Dirs lists every directory in which the node stores anything. One may lie within another.
func (n Node) Dirs() []string { return slices.Concat([]string{n.DataDir}, n.Disks, n.HardDisks) }
