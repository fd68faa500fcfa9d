package local

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"

	"strake/internal/admin"
	"strake/internal/node"
	"strake/internal/object/account"
)

// DefaultDomain is one whose names many resolvers send to loopback by themselves.
const DefaultDomain = "localhost"

// Access says how clients reach a local cluster. Its key, its authority and its domain outlast
// a restart, since clients depend on them. Listening beyond loopback must be asked for each time.
type Access struct {
	TLS    bool
	Domain string

	Listen      string // The address of the clients' ports; empty for loopback.
	Host        string // The name by which clients reach that.
	EmulatorKey bool   // Have the well-known key, and accept it from anywhere.
}

func (a Access) check() error {
	if a.Listen != "" && net.ParseIP(a.Listen) == nil {
		return fmt.Errorf("--listen must be an IP address with no port, such as 0.0.0.0; %q is not", a.Listen)
	}
	if a.Host == "" {
		return checkDomain(a.Domain)
	}
	return cmp.Or(checkDomain(a.Domain), checkHost(a.Host))
}

// key chooses the cluster's first key. Its earlier one is empty if the cluster is new.
func (a Access) key(earlier string) string {
	wellKnown := base64.StdEncoding.EncodeToString(account.Development().Keys[0])
	key, exposed := cmp.Or(earlier, wellKnown), a.Listen != "" && !net.ParseIP(a.Listen).IsLoopback()
	switch {
	case a.EmulatorKey:
		return wellKnown
	case exposed && key == wellKnown:
		return NewKey()
	}
	return key
}

// account is for the nodes' files. Those can give a key only to a new cluster, so settleKey changes that of any other.
func (a Access) account(earlierKey string) node.Account {
	return node.Account{Name: account.Development().Name, Keys: []string{cmp.Or(earlierKey, a.key(""))}, ExposeEmulatorKey: a.EmulatorKey}
}

// keepKeys leaves the keys in the nodes' files as they are. The description has the latest, but a loss may have made the
// cluster forget that one, and every node would then refuse its file.
func (p *plan) keepKeys(earlier *admin.Cluster) {
	for _, n := range earlier.With(admin.Frontend) {
		old, err := node.ReadConfig(filepath.Join(p.dir, n.ID, ConfigFile))
		if err != nil || len(old.Accounts) == 0 || old.Accounts[0].Name != p.account.Name {
			continue
		}
		for _, config := range p.nodes {
			if config.Has(admin.Frontend) {
				config.Accounts[0].Keys = old.Accounts[0].Keys
			}
		}
		return
	}
}

// settleKey gives the account of a running cluster the key that a calls for, and returns its keys. Until
// then the emulator's key is good on loopback only. A secondary keeps the keys of its primary.
func (a Access) settleKey(ctx context.Context, cluster *admin.Cluster) (first, second string, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, err := admin.Connect(cluster)
	if err != nil {
		return "", "", err
	}
	defer client.Close()
	registry, err := client.Accounts(ctx)
	if err != nil {
		return "", "", err
	}
	rows, err := account.Load(ctx, registry.Executor, account.Snapshot{})
	if err != nil {
		return "", "", err
	}
	own, found := rows.Find(cluster.Account, registry.Configured)
	if !found {
		return "", "", fmt.Errorf("the cluster has no account %s", cluster.Account)
	}
	encode := base64.StdEncoding.EncodeToString
	first, second = encode(own.Keys[0]), encode(own.Keys[1])
	if wanted := a.key(first); wanted != first && rows.LinkOf(own.Name).Site.Role.TakesWrites() {
		key, _ := base64.StdEncoding.DecodeString(wanted)
		_, err = registry.ReuseKey(ctx, own.Name, 0, key) // It is fresh, or the emulator's, which has been asked for by name.
		first = wanted
	}
	return first, second, err
}

// open gives the planned nodes their addresses for clients and, with TLS, their certificates.
func (p *plan) open(a Access, earlier *admin.Cluster) error {
	if a.Host == "" && !net.ParseIP(a.Listen).IsUnspecified() {
		a.Host = a.Listen
	}
	for _, config := range p.nodes {
		if config.Has(admin.Frontend) {
			config.Network.ClientHost, config.Network.ClientListen = a.Host, a.Listen
		}
	}
	p.domain = cmp.Or(a.Domain, earlier.Domain)
	if !a.TLS && earlier.CAFile == "" {
		return nil
	}
	p.domain = cmp.Or(p.domain, DefaultDomain)
	authority, err := loadAuthority(p.dir)
	if errors.Is(err, fs.ErrNotExist) {
		authority, err = p.newAuthority(FirmsAuthority{}, nil)
	}
	if err != nil {
		return err
	}
	return p.certify(authority, InitOptions{})
}
