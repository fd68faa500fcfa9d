package auth

import (
	"cmp"
	"context"

	"strake/internal/frontend/credential"
	"strake/internal/frontend/rest"
	"strake/internal/partition"
)

// siteCredential is this site's right to serve an account under one of its names. A change of the site's role revokes
// the account's keys and roles, but an anonymous request has neither, and a copy's source may lie in any account.
type siteCredential struct {
	credential.Credential
	directory *directory
	account   string
	secondary bool
}

// LookUp implements credential.Source. It refuses only by a fresh copy, since the site may just have been promoted.
func (c *siteCredential) LookUp(ctx context.Context, old credential.Version, fresh bool) (credential.Version, error) {
	v, err := c.directory.latest(ctx, fresh)
	if err != nil {
		return old, err
	}
	switch ring := v.accounts[c.account]; {
	case ring != nil && !v.closed[c.account] && v.links[c.account].ServesClients(c.secondary):
		return ring.version, nil
	case !fresh:
		return c.LookUp(ctx, old, true)
	case ring == nil:
		return old, errAnonymous
	}
	return old, cmp.Or[error](v.checkOpen(c.account), partition.ErrNotPrimary)
}

// recordSite fails unless this site serves the request's account, and has the request's commands fail once it no longer does.
func (a *Authorizer) recordSite(r *rest.Request) error {
	c := &siteCredential{directory: a.directory, account: r.Account, secondary: r.Secondary}
	c.Source, c.Anonymous = c, true
	version, err := c.LookUp(r.Context(), credential.Version{}, false)
	if err == nil {
		a.add(r, &c.Credential, version)
	}
	return err
}
