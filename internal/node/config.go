package node

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/pelletier/go-toml/v2"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/object/account"
)

// ConfigFormat is the version of node.toml that this program reads and writes.
const ConfigFormat = 1

// MinMemory is the least budget that a partition server can work in.
const MinMemory Bytes = 16 << 20

// Config is the content of node.toml.
type Config struct {
	Format  int          `toml:"format"`
	Cluster string       `toml:"cluster" comment:"Nodes and disks of any other cluster are refused."`
	ID      string       `toml:"id"`
	Rack    string       `toml:"rack" comment:"No two copies of anything are kept in one rack."`
	Roles   []admin.Role `toml:"roles" comment:"Any of frontend, partition, extent and coordinator."`

	DataDir  string     `toml:"data_dir" comment:"Paths are relative to this file."`
	PIDFile  string     `toml:"pid_file"`
	LogLevel slog.Level `toml:"log_level" comment:"One of debug, info, warn and error."`
	CPUs     int        `toml:"cpus" comment:"How many processors to use at once; 0 for all."`
	Memory   Bytes      `toml:"memory" comment:"The budget of a node that serves partitions; 0 for half of the machine's."`

	FaultFile string `toml:"fault_file,omitempty" comment:"For tests only: the node's network, disk and clock misbehave as this file says."`

	AdminToken   string             `toml:"admin_token,omitempty" comment:"The credential for the admin port."`
	BlobHosts    []string           `toml:"blob_hosts,omitempty" comment:"The other host:port names of this cluster's Blob service, which the source of a copy may use."`
	Network      Network            `toml:"network"`
	TLS          *TLS               `toml:"tls,omitempty"`
	Accounts     []Account          `toml:"accounts,omitempty"`
	Coordinators coordinator.Roster `toml:"coordinators" comment:"Where to look first. Nodes learn of replacements by themselves."`
}

// Network says where a node listens. A port is needed only for a role that the node has.
type Network struct {
	Host      string `toml:"host" comment:"The name or address by which others reach this node."`
	Listen    string `toml:"listen" comment:"The local address to listen on."`
	RPCPort   int    `toml:"rpc_port"`
	AdminPort int    `toml:"admin_port"`
	RaftPort  int    `toml:"raft_port,omitempty"`
	BlobPort  int    `toml:"blob_port,omitempty"`
	QueuePort int    `toml:"queue_port,omitempty"`
	TablePort int    `toml:"table_port,omitempty"`
}

// Addr is how others reach port.
func (n Network) Addr(port int) string { return net.JoinHostPort(n.Host, strconv.Itoa(port)) }

func (n Network) bind(port int) string { return net.JoinHostPort(n.Listen, strconv.Itoa(port)) }

// TLS names a node's certificates.
type TLS struct {
	CAFile        string `toml:"ca_file"`
	CertFile      string `toml:"cert_file"`
	KeyFile       string `toml:"key_file"`
	HTTPSCertFile string `toml:"https_cert_file,omitempty" comment:"Shown to clients in place of cert_file."`
	HTTPSKeyFile  string `toml:"https_key_file,omitempty"`
}

// Account is a storage account that the front-end knows from the start.
type Account struct {
	Name         string   `toml:"name"`
	Keys         []string `toml:"keys"`
	LoopbackOnly bool     `toml:"loopback_only,omitempty"`
}

func (a Account) decode() (account.Account, error) {
	decoded := account.Account{Name: a.Name, LoopbackOnly: a.LoopbackOnly}
	if err := account.CheckName(a.Name); err != nil {
		return decoded, err
	}
	if len(a.Keys) == 0 || len(a.Keys) > account.KeyCount {
		return decoded, fmt.Errorf("the account %s needs one key or two", a.Name)
	}
	for _, key := range a.Keys {
		secret, err := base64.StdEncoding.DecodeString(key)
		if err != nil || len(secret) == 0 {
			return decoded, fmt.Errorf("a key of the account %s is not base64", a.Name)
		}
		decoded.Keys = append(decoded.Keys, secret)
	}
	return decoded, nil
}

// Bytes is a size, written as in "512MiB". It is a flag's value too.
type Bytes int64

func (b Bytes) String() string {
	for i, unit := range []string{"GiB", "MiB", "KiB"} {
		if size := Bytes(1) << (30 - 10*i); b != 0 && b%size == 0 {
			return fmt.Sprintf("%d%s", b/size, unit)
		}
	}
	return strconv.FormatInt(int64(b), 10)
}

// Set parses text.
func (b *Bytes) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > 1<<50 {
		return fmt.Errorf("%q is not a size, such as 512MiB", text)
	}
	*b = Bytes(n)
	return nil
}

// Type names the kind of value in a command's help.
func (*Bytes) Type() string { return "size" }

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error { return b.Set(string(text)) }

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

// LoadConfig reads and checks a node.toml, and makes its paths absolute.
func LoadConfig(path string) (*Config, error) {
	c, err := ReadConfig(path)
	if err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	paths := []*string{&c.DataDir, &c.PIDFile, &c.FaultFile}
	if t := c.TLS; t != nil {
		paths = append(paths, &t.CAFile, &t.CertFile, &t.KeyFile, &t.HTTPSCertFile, &t.HTTPSKeyFile)
	}
	for _, p := range paths {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(dir, *p)
		}
	}
	return c, err
}

// ReadConfig reads and checks a node.toml, and leaves its paths as they are written.
func ReadConfig(path string) (*Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c := new(Config)
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(c)
	if c.Format > ConfigFormat { // Its settings may well be unknown too.
		err = c.check()
	} else if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return nil, fmt.Errorf("%s:%d: unknown setting %q", path, line, strings.Join(first.Key(), "."))
	} else if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return nil, fmt.Errorf("%s:%d: %s", path, line, strings.TrimPrefix(malformed.Error(), "toml: "))
	} else if err == nil {
		err = c.check()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckName accepts a name that is fit for a node or a rack.
func CheckName(what, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %q must be up to 63 letters, digits, dots, dashes and underscores", what, name)
	}
	return nil
}

// CheckRoles accepts a list of known roles.
func CheckRoles(roles []admin.Role) error {
	if len(roles) == 0 {
		return errors.New("a node needs at least one role")
	}
	for _, role := range roles {
		if !slices.Contains([]admin.Role{admin.Frontend, admin.Partition, admin.Extent, admin.Coordinator}, role) {
			return fmt.Errorf("unknown role %q: the roles are frontend, partition, extent and coordinator", role)
		}
	}
	return nil
}

// check returns the first thing that is wrong.
func (c *Config) check() error {
	need := func(ok bool, format string, args ...any) error {
		if ok {
			return nil
		}
		return fmt.Errorf(format, args...)
	}
	listen, seats := net.ParseIP(c.Network.Listen), len(c.Coordinators.Seats)
	problems := []error{
		need(c.Format == ConfigFormat, "format is %d, and this version of strake knows only %d", c.Format, ConfigFormat),
		CheckName("cluster", c.Cluster), CheckName("id", c.ID), CheckName("rack", c.Rack), CheckRoles(c.Roles),
		need(c.DataDir != "" && c.PIDFile != "", "data_dir and pid_file must be set"),
		need(c.CPUs >= 0, "cpus must not be negative"),
		need(c.Memory == 0 || c.Memory >= MinMemory, "memory must be at least %s", MinMemory),
		need(c.Network.Host != "", "network.host must be set"),
		need(listen != nil, "network.listen must be an IP address, such as 0.0.0.0"),
		need(c.AdminToken != "" || listen.IsLoopback(), "admin_token must be set, unless network.listen is a loopback address"),
		need(seats == 3 || seats == 5, "coordinators.seats must list 3 or 5 coordinators, not %d", seats),
		need(!c.Has(admin.Coordinator) || c.Coordinators.Index(c.ID) >= 0, "%s is a coordinator, but not among coordinators.seats", c.ID),
		need(!c.Has(admin.Frontend) || len(c.Accounts) > 0, "a front-end needs an account"),
	}
	for _, p := range c.Ports() {
		problems = append(problems, need(p.Number > 0 && p.Number < 1<<16, "network.%s must be between 1 and 65535", p.Name))
	}
	for _, a := range c.Accounts {
		_, err := a.decode()
		problems = append(problems, err)
	}
	if t := c.TLS; t != nil {
		problems = append(problems,
			need(t.CAFile != "" && t.CertFile != "" && t.KeyFile != "", "tls needs ca_file, cert_file and key_file"),
			need((t.HTTPSCertFile == "") == (t.HTTPSKeyFile == ""), "tls.https_cert_file and tls.https_key_file go together"))
	}
	return cmp.Or(problems...)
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
