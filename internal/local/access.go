package local

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"net"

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

// account chooses the cluster's key. Its earlier one is empty if the cluster is new.
func (a Access) account(earlierKey string) node.Account {
	development := account.Development()
	wellKnown := base64.StdEncoding.EncodeToString(development.Keys[0])
	key, exposed := cmp.Or(earlierKey, wellKnown), a.Listen != "" && !net.ParseIP(a.Listen).IsLoopback()
	switch {
	case a.EmulatorKey:
		key = wellKnown
	case exposed && key == wellKnown:
		key = newKey()
	}
	return node.Account{Name: development.Name, Keys: []string{key}, ExposeEmulatorKey: a.EmulatorKey}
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
		authority, err = p.newAuthority()
	}
	if err != nil {
		return err
	}
	return p.certify(authority, InitOptions{})
}
