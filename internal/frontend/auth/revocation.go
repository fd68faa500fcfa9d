package auth

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"strake/internal/frontend/credential"
	"strake/internal/frontend/rest"
	"strake/internal/loop"
	"strake/internal/prefetch"
)

var (
	errKeyReplaced = failed("The key that signed the request has been replaced.")
	errKeysRefused = rest.Fail("KeyBasedAuthenticationNotPermitted", "")
)

// keyCredential is the key that signed a request, or its shared access signature.
type keyCredential struct {
	credential.Credential
	authorizer *Authorizer
	account    string
	key        *key
	signature  *token // Set if the request has a signature whose times are all its own, and none a stored policy's.
}

// LookUp implements credential.Source. A request's date and its signature's expiry are not checked again
// as time passes: an honest upload may outlast them, as it may in Azure. Only a pause has them checked.
func (c *keyCredential) LookUp(ctx context.Context, old credential.Version, fresh bool) (credential.Version, error) {
	d := c.authorizer.directory
	v, err := d.latest(ctx, fresh)
	if err != nil {
		return old, err
	}
	ring := v.accounts[c.account]
	if ring == nil || !slices.ContainsFunc(ring.keys, func(k *key) bool { return bytes.Equal(k.secret, c.key.secret) }) {
		return old, cmp.Or(v.checkOpen(c.account), errKeyReplaced)
	}
	if ring.refusesKeys {
		return old, errKeysRefused
	}
	version := ring.version
	version.LapsesAt = old.LapsesAt
	if c.signature != nil && c.authorizer.directory.hasLapsed(old) {
		version.LapsesAt, err = c.authorizer.checkPeriod(ctx, c.signature.own)
	}
	return version, err
}

func (d *directory) hasLapsed(v credential.Version) bool {
	return d.clock.Jumped() >= v.LapsesAt
}

// record makes what a grant rests on into credentials of the request. Its transfers then stop if one is revoked.
func (a *Authorizer) record(r *rest.Request, grant Grant) {
	if grant.key != nil {
		c := &keyCredential{authorizer: a, account: r.Account, key: grant.key}
		version := grant.key.version
		if grant.token != nil && grant.rules == nil {
			c.signature, version.LapsesAt = grant.token, grant.token.lapsesAt
		}
		c.Source = c
		loop.HandleOf(r.Context()).Uses(prefetch.Of(c))
		a.add(r, &c.Credential, version)
	}
	if grant.roles != nil {
		a.add(r, &grant.roles.Credential, grant.roles.admittedBy)
	}
	if grant.rules != nil {
		a.add(r, &grant.rules.Credential, grant.rules.admittedBy)
	}
}

func (a *Authorizer) add(r *rest.Request, c *credential.Credential, version credential.Version) {
	r.Credentials().Add(c, version)
	if r.MayLast() {
		r.Guard(func() error {
			if ctx := r.Context(); ctx.Err() == nil { // The request may be a small one, which must be answered by then.
				return c.Recheck(ctx)
			}
			return c.Recheck(r.FreshContext())
		})
	}
}

// Checker has owners check the credentials that admit requests here.
func (a *Authorizer) Checker() *credential.Checker { return a.checker }

// Confirm comes before the answer to a request that has changed nothing. If it fails, that answer must not be given.
func (a *Authorizer) Confirm(r *rest.Request) error {
	return a.checker.ConfirmAll(r.Context(), r.Credentials())
}

// ConfirmOptional fails unless an optional credential of the request is still current, or has been looked up again.
func (a *Authorizer) ConfirmOptional(r *rest.Request, c *credential.Credential) error {
	return a.checker.Confirm(r.Context(), c)
}

// GuardDownload is for a request that goes on to read so many bytes from extent nodes, and sends no commands meanwhile.
// Owners then confirm its credentials every few seconds. The download calls recheck before each of its pieces.
func (a *Authorizer) GuardDownload(r *rest.Request, length int64) (recheck func() error) {
	if credentials := r.Credentials(); r.MayLast() {
		r.Guard(func() error {
			return a.checker.ConfirmAgain(credentials)
		})
	}
	return r.Recheck
}
