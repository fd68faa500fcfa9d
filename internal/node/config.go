package node

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/pelletier/go-toml/v2"

	"strake/internal/accesslog"
	"strake/internal/admin"
	"strake/internal/admin/otlp"
	"strake/internal/coordinator"
	"strake/internal/object/account"
	"strake/internal/secret"
)

// ConfigFormat is the version of node.toml that this program reads and writes.
const ConfigFormat = 1

// MinMemory is the least budget that a partition server can work in.
const MinMemory Bytes = 16 << 20

// Config is the content of node.toml.
type Config struct {
	// The version of this file, which is 1. It is required.
	Format int `toml:"format"`
	// The cluster's ID. Nodes and disks of any other are refused. It is required.
	Cluster string `toml:"cluster" comment:"Nodes and disks of any other cluster are refused."`
	// Drawn by `strake up` when it gives a cluster other ports. Nodes with another are refused, so a copy of the directory cannot reach the
	// original.
	Move string `toml:"move,omitempty" comment:"Drawn when strake up gives the cluster other ports. Nodes with another are refused."`
	// The node's name: up to 63 letters, digits, dots, dashes and underscores. `--id` overrides it. It is required.
	ID string `toml:"id"`
	// No two copies of anything are kept in one rack. `--rack` overrides it. It is required.
	Rack string `toml:"rack" comment:"No two copies of anything are kept in one rack."`
	// Any of `frontend`, `partition`, `extent` and `coordinator`. It is required.
	Roles []admin.Role `toml:"roles" comment:"Any of frontend, partition, extent and coordinator."`

	// All that the node stores, unless it has other disks. `--data-dir` overrides it. It is required.
	DataDir string `toml:"data_dir" comment:"Paths are relative to this file. With --work-dir, those that the node writes are relative to that."`
	// Where the node keeps the little that must outlast its disks, and its renewed certificates. `--state-dir` overrides it. The default is
	// this file's folder or, if that is read-only, `state` in `data_dir`.
	StateDir string `toml:"state_dir,omitempty"`
	// The node writes its process ID there. It is relative to `state_dir`. It is required.
	PIDFile string `toml:"pid_file"`
	// One of `debug`, `info`, `warn` and `error`. The default is `info`.
	LogLevel slog.Level `toml:"log_level" comment:"One of debug, info, warn and error."`
	// How many processors to use at once. The default is all.
	CPUs int `toml:"cpus" comment:"How many processors to use at once; 0 for all."`
	// The node's budget, such as `'8GiB'`, and at least 16 MiB. One of under 128 MiB only makes the caches smaller: the node may still take
	// that much. A coordinator has none. The default is its share of half of the machine's, or of half of its cgroup's limit if that is
	// lower.
	Memory Bytes `toml:"memory" comment:"The budget of a storage node; 0 for its share of half of the machine's."`

	// Has no effect. Earlier releases wrote it, and it may be removed.
	SetUpAt *time.Time `toml:"set_up_at,omitempty" comment:"Has no effect."` // Earlier releases wrote it.

	// Among how many nodes that half is shared. The default is 1.
	NodesOnHost int `toml:"nodes_on_host,omitempty" comment:"How many such nodes share the machine, if more than one."`

	// Directories for extents, one on each disk, relative to `data_dir`. The default is `data_dir` alone.
	Disks []string `toml:"disks,omitempty" comment:"Directories for extents, one on each disk, relative to data_dir. The node follows changes to these lists as it runs."`
	// One more directory, on a quick disk, for the logs. The default is the first that works.
	LogDisk string `toml:"log_disk,omitempty" comment:"One more, on a quick disk, for the logs."`
	// Directories on [hard disks](../operations/hard-disks.md), one on each, relative to `data_dir`. They take only old blobs. The default is none.
	HardDisks []string `toml:"hard_disks,omitempty" comment:"Directories on hard disks, one on each, which take only old blobs."`

	// Do without the internals of Go's runtime, which [is slower](../../journal/http-server.md#timed-alone). Set it if you suspect them of a fault, or build with a newer Go than `go.mod` names. The default is `false`.
	PlainRuntime bool `toml:"plain_runtime" comment:"True gives up the speed that comes from relying on the internals of Go's runtime."`

	// For tests only: the node's network, disks and clock misbehave as that file says.
	FaultFile string `toml:"fault_file,omitempty" comment:"For tests only: the node's network, disk and clock misbehave as this file says."`

	// Where a coordinator gets [the master key](../operations/encryption.md), as `'file:PATH'` or `'command:PROGRAM ARGUMENT...'`. A new cluster
	// is encrypted only if this is set. The default is the file `master.key`, if the cluster needs a key.
	MasterKey secret.Source `toml:"master_key,omitempty" comment:"Either file:PATH or command:PROGRAM. Keep the key off the disk of data_dir."`

	// The credential for the admin port. The default is none, which needs a loopback `network.listen`.
	AdminToken string `toml:"admin_token,omitempty" comment:"The credential for the admin port."`
	// Other `host:port` names of this cluster's Blob service, which the source of a copy may use, such as a balancer's. The nodes' own names
	// are known without it.
	BlobHosts []string `toml:"blob_hosts,omitempty" comment:"The other host:port names of this cluster's Blob service, which the source of a copy may use."`
	// The addresses or networks, such as `'10.0.0.0/24'`, of HTTP proxies whose `X-Forwarded-For` header names the client.
	TrustedProxies []string `toml:"trusted_proxies,omitempty" comment:"The addresses or networks of HTTP proxies that append their client's address to X-Forwarded-For."`
	// Where the node listens. A port is needed only for a role that the node has.
	Network Network `toml:"network"`
	// Without this table everything is sent in the clear, and anyone who can reach the rpc port can steer the cluster.
	TLS *TLS `toml:"tls,omitempty"`
	// Without this table there is no access log. With neither limit the log has every request, and with both it has those that meet either.
	AccessLog *accesslog.Config `toml:"access_log,omitempty"`
	// Without this table no spans are exported.
	Tracing *otlp.Config `toml:"tracing,omitempty"`
	// A front-end creates each of these accounts with these keys, unless the cluster has or had it. After that only `strake account rotate`
	// changes a key, and a front-end does not start with one that the account never had.
	Accounts []Account `toml:"accounts,omitempty"`
	// Where to look first. A node learns of changes by itself, and keeps them in its disk's label, so leave these to the commands.
	Coordinators coordinator.Membership `toml:"coordinators" comment:"Where to look first. Nodes learn of replacements by themselves."`

	path      string // Of the file that it was loaded from.
	overrides Overrides
}

// Network says where a node listens. A port is needed only for a role that the node has.
type Network struct {
	// The name or address by which others reach this node. `--host` overrides it. It is required.
	Host string `toml:"host" comment:"The name or address by which others reach this node."`
	// The local IP address to listen on. It is required.
	Listen string `toml:"listen" comment:"The local address to listen on."`

	// The same for the three ports that serve clients. The default is `network.host`.
	ClientHost string `toml:"client_host,omitempty" comment:"In place of host, for the Blob, Queue and Table ports."`
	// Likewise. The default is `network.listen`.
	ClientListen string `toml:"client_listen,omitempty" comment:"Likewise in place of listen."`

	// For other nodes, and for `strake` commands. It is required.
	RPCPort int `toml:"rpc_port"`
	// For the dashboard, metrics and health checks. It is required.
	AdminPort int `toml:"admin_port"`
	// For the other coordinators' etcd. It is required of a coordinator.
	RaftPort int `toml:"raft_port,omitempty"`
	// The Blob service. It is required of a front-end.
	BlobPort int `toml:"blob_port,omitempty"`
	// The Queue service. It is required of a front-end.
	QueuePort int `toml:"queue_port,omitempty"`
	// The Table service. It is required of a front-end.
	TablePort int `toml:"table_port,omitempty"`
}

// Addr is how others reach port.
func (n Network) Addr(port int) string { return net.JoinHostPort(n.Host, strconv.Itoa(port)) }

func (n Network) bind(port int) string { return net.JoinHostPort(n.Listen, strconv.Itoa(port)) }

// ForClients is where the ports that serve Azure's APIs are.
func (n Network) ForClients() Network {
	n.Host, n.Listen = cmp.Or(n.ClientHost, n.Host), cmp.Or(n.ClientListen, n.Listen)
	return n
}

// TLS names a node's certificates.
type TLS struct {
	// The authority that certifies nodes and operators. It is required.
	CAFile string `toml:"ca_file"`
	// The node's certificate. It is required.
	CertFile string `toml:"cert_file"`
	// Its key. It is required.
	KeyFile string `toml:"key_file"`
	// A certificate of your own, to show to clients. The default is `tls.short_lived_cert_file`.
	HTTPSCertFile string `toml:"https_cert_file,omitempty" comment:"Shown to clients in place of cert_file."`
	// Its key. The two go together. The default is `tls.key_file`.
	HTTPSKeyFile string `toml:"https_key_file,omitempty"`
	// Show only the cluster's certificate on the admin port, as coordinators do. `strake init` sets it. Without it, only a caller that
	// names a host which your own certificate lacks is shown the cluster's.
	HTTPSCertNotOnAdminPort bool `toml:"https_cert_not_on_admin_port,omitempty"`

	// The certificate that clients are shown. It is for the same key, and the node has a coordinator renew it every hour. The default is
	// `tls.cert_file`.
	ShortLivedCertFile string `toml:"short_lived_cert_file,omitempty" comment:"Shown to clients unless https_cert_file is. It is for key_file, and the node renews it."`
	// The certificate and key with which a coordinator issues those.
	IssuerFile string `toml:"issuer_file,omitempty" comment:"The certificate and key with which a coordinator issues those."`
}

// Account is a storage account with its first keys.
type Account struct {
	// The storage account. It is required.
	Name string `toml:"name"`
	// One key or two, in Base64. It is required.
	Keys []string `toml:"keys"`

	// Accept the emulator's well-known key from beyond loopback. The default is `false`.
	ExposeEmulatorKey bool `toml:"expose_emulator_key,omitempty" comment:"Accept the emulator's well-known key from beyond loopback."`
}

func (a Account) decode() (account.Account, error) {
	decoded := account.Account{Name: a.Name, ExposeEmulatorKey: a.ExposeEmulatorKey}
	if err := account.CheckName(a.Name); err != nil {
		return decoded, err
	}
	if len(a.Keys) == 0 || len(a.Keys) > account.KeyCount {
		return decoded, fmt.Errorf("the account %s needs one key or two", a.Name)
	}
	for _, key := range a.Keys {
		if !secret.Source(key).IsInline() { // It is checked once it has been fetched.
			continue
		}
		value, err := base64.StdEncoding.DecodeString(key)
		if err != nil || len(value) == 0 {
			return decoded, fmt.Errorf("a key of the account %s is not base64", a.Name)
		}
		decoded.Keys = append(decoded.Keys, value)
	}
	return decoded, nil
}

// Has reports whether the node plays role.
func (c *Config) Has(role admin.Role) bool { return slices.Contains(c.Roles, role) }

// Encode returns the configuration as it is stored.
func (c *Config) Encode() []byte {
	encoded, err := toml.Marshal(c)
	if err != nil {
		panic(err)
	}
	return encoded
}

// Port is one that a node listens on, under its name in node.toml.
type Port struct {
	Name   string
	Number int
}

// Ports lists those that the node's roles need.
func (c *Config) Ports() []Port {
	n := c.Network
	ports := []Port{{"rpc_port", n.RPCPort}, {"admin_port", n.AdminPort}}
	if c.Has(admin.Coordinator) {
		ports = append(ports, Port{"raft_port", n.RaftPort})
	}
	if c.Has(admin.Frontend) {
		ports = append(ports, Port{"blob_port", n.BlobPort}, Port{"queue_port", n.QueuePort}, Port{"table_port", n.TablePort})
	}
	return ports
}
