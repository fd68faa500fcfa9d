package local

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"

	"strake/internal/accesslog"
	"strake/internal/admin"
	"strake/internal/certs"
	"strake/internal/disk"
	"strake/internal/frontend/rest"
	"strake/internal/node"
	"strake/internal/object/account"
	"strake/internal/secret"
)

const accountKeyBytes = 64

// InitOptions describe a cluster on many machines.
type InitOptions struct {
	Dir       string
	HostsFile string
	Account   string
	Port      int        // The first that each host uses.
	Memory    node.Bytes // For each storage node; 0 for half of its machine's.
	NoTLS     bool
	AccessLog *accesslog.Config // Nil for none.
	Domain    string            // If not empty, what follows ACCOUNT.blob. in the names by which clients come.

	FrontendsPerRack FrontendsPerRack
	TrustedProxies   []string // As in node.Config.

	NoEncryption bool
	MasterKey    secret.Source // Where the coordinators get it. If empty, one is made.

	Authority FirmsAuthority

	// The operator's own certificate for clients, if any.
	HTTPSCertFile, HTTPSKeyFile string
}

func (o InitOptions) check() error {
	if account.CheckName(o.Account) != nil || o.Account == account.Development().Name {
		return fmt.Errorf("the account's name must be 3 to 24 small letters and digits, and not the emulator's; %q is not", o.Account)
	}
	if err := cmp.Or(checkMemory(o.Memory), checkDomain(o.Domain)); err != nil {
		return err
	}
	if _, err := rest.ParseTrustedProxies(o.TrustedProxies); err != nil {
		return err
	}
	if o.MasterKey != "" && (o.MasterKey.IsInline() || o.NoEncryption) {
		return errors.New("--master-key must start with file: or command:, and does not go with --no-encryption")
	}
	if o.NoTLS && o.Authority != (FirmsAuthority{}) {
		return errors.New("--ca-cert does not go with --no-tls")
	}
	if o.HTTPSCertFile == "" && o.HTTPSKeyFile == "" {
		return nil
	}
	if o.HTTPSCertFile == "" || o.HTTPSKeyFile == "" || o.NoTLS {
		return errors.New("--https-cert and --https-key go together, and not with --no-tls")
	}
	_, err := certs.Open(o.HTTPSCertFile, o.HTTPSKeyFile)
	return err
}

// Init writes the configurations and the fresh secrets of a new cluster.
func Init(options InitOptions) (*admin.Cluster, error) {
	if err := options.check(); err != nil {
		return nil, err
	}
	p, err := planFromHosts(options)
	if err != nil {
		return nil, err
	}
	if _, err := admin.Load(p.dir); !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s holds a cluster already, whose secrets would be lost", p.dir)
	}
	if err := os.MkdirAll(p.dir, 0o700); err != nil {
		return nil, err
	}
	p.encrypted = !options.NoEncryption
	if p.encrypted && options.MasterKey == "" {
		if err := makeMasterKey(p.dir); err != nil {
			return nil, err
		}
	}
	if !options.NoTLS {
		var hosts []string
		for _, config := range p.nodes {
			hosts = append(hosts, hostsOf(config, p.domain)...)
		}
		authority, err := p.newAuthority(options.Authority, hosts)
		if err == nil {
			err = p.certify(authority, options)
		}
		if err != nil {
			return nil, err
		}
	}
	cluster, err := p.write(p.membership(1))
	if err != nil {
		return nil, err
	}
	return cluster, cmp.Or(p.writeTemplate(cluster, options), save(cluster))
}

func planFromHosts(options InitOptions) (*plan, error) {
	text, err := disk.ReadText(options.HostsFile)
	if err != nil {
		return nil, err
	}
	placements, err := parseHosts(string(text), options.FrontendsPerRack)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", options.HostsFile, err)
	}
	p, err := newPlan(options.Dir)
	if err != nil {
		return nil, err
	}
	p.domain, p.accessLog, p.proxies = options.Domain, options.AccessLog, options.TrustedProxies
	p.account = node.Account{Name: options.Account, Keys: []string{NewKey(), NewKey()}}
	token, taken, ids := rand.Text(), map[string]int{}, map[string]bool{}
	for _, place := range placements {
		machine := machineOf(place.host)
		firstPort := options.Port + taken[machine]
		taken[machine] += portsPerNode
		if firstPort < 1 || firstPort+portsPerNode > portLimit {
			return nil, fmt.Errorf("--port %d leaves no room for the nodes on %s", options.Port, place.host)
		}
		if err := node.CheckName("the node", place.id); err != nil || ids[place.id] {
			return nil, cmp.Or(err, fmt.Errorf("two nodes would be called %s; rename a rack", place.id))
		}
		ids[place.id] = true
		config := p.add(place.id, place.rack, place.roles, place.host, "0.0.0.0", firstPort)
		config.AdminToken = token
		if !config.Has(admin.Coordinator) {
			config.Memory = options.Memory
		} else {
			config.MasterKey = options.MasterKey
		}
	}
	p.shareMemory()
	return &p, nil
}

// shareMemory tells the nodes that take memory by the machine's size how many of them have one machine.
func (p *plan) shareMemory() {
	sharing := map[string][]*node.Config{}
	for _, config := range p.nodes {
		if machine := machineOf(config.Network.Host); !config.Has(admin.Coordinator) {
			sharing[machine] = append(sharing[machine], config)
		}
	}
	for _, configs := range sharing {
		for _, config := range configs {
			if len(configs) > 1 {
				config.NodesOnHost = len(configs)
			}
		}
	}
}

// writeTemplate keeps what new nodes are made from, so that the others' folders can be moved away.
func (p *plan) writeTemplate(cluster *admin.Cluster, options InitOptions) error {
	template := *p.nodes[slices.IndexFunc(p.nodes, func(c *node.Config) bool { return c.Has(admin.Frontend) })]
	template.ID, template.Memory, template.MasterKey = templateFolder, options.Memory, options.MasterKey
	if options.HTTPSCertFile != "" {
		if err := useOwnCertificate(p.dir, &template, options, true); err != nil {
			return err
		}
	}
	return writeConfig(cluster, &template)
}

// machineOf is the same for hosts that are known to be one machine.
func machineOf(host string) string {
	address := net.ParseIP(host)
	if strings.EqualFold(host, "localhost") || address.IsLoopback() {
		return loopback
	}
	if address != nil {
		return address.String()
	}
	return strings.ToLower(host)
}
