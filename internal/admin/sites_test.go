package admin

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"strake/internal/certs"
	"strake/internal/coordinator"
	"strake/internal/object/account"
	"strake/test/must"
)

func TestTheOtherSiteKeepsAURLThatARemovedFrontEndShared(t *testing.T) {
	frontend := func(id, host string) Node {
		return Node{ID: id, Roles: []Role{Frontend}, Blob: "https://" + host + "/first"}
	}
	c := Cluster{Account: "first", Nodes: []Node{frontend("a", "balancer"), frontend("b", "balancer"), frontend("c", "balancer"), frontend("d", "own")}}
	c.Coordinators.Removed = []coordinator.Removal{{ID: "a"}, {ID: "d"}}
	if gone := c.Removal("acme").Endpoints; !slices.Equal(gone, []string{"https://own/acme"}) {
		t.Errorf("the other site is told to forget %q", gone)
	}
	if s, err := c.Site(account.Registry{}, "acme"); err != nil || !slices.Equal(s.Endpoints, []string{"https://balancer/acme"}) {
		t.Errorf("the site is reached at %q: %v", s.Endpoints, err)
	}
}

func TestASiteWithACertificateFromElsewhereIsTrustedByTheMachinesRoots(t *testing.T) {
	own, other := must.Get(certs.NewAuthority("own")), must.Get(certs.NewAuthority("other"))
	for name, tc := range map[string]struct {
		issuer *certs.Pair
		want   []byte
	}{"none": {nil, own.Cert}, "one from its authority": {&own, own.Cert}, "one from another": {&other, nil}} {
		c := Cluster{Dir: t.TempDir(), CAFile: CAFile, Nodes: []Node{{Roles: []Role{Frontend}}}}
		must.Succeed(t, os.WriteFile(filepath.Join(c.Dir, CAFile), own.Cert, 0o600))
		if path := filepath.Join(c.Dir, OwnCertificateFile); tc.issuer != nil {
			must.Succeed(t, errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, must.Get(certs.Issue(*tc.issuer, "n", "example.com")).Cert, 0o600)))
		}
		if got := must.Get(c.Site(account.Registry{}, "acme")).Authority; !bytes.Equal(got, tc.want) {
			t.Errorf("with %s, the other site is to trust %q", name, got)
		}
	}
}
