package auth

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/frontend/credential"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/oidc"
)

var errIssuerRemoved = failed("The issuer that vouched for the request is no longer trusted.")

// ToBlob is the need of an operation on a blob for which any of those permissions will do.
func ToBlob(permissions string) Need {
	need := Need{Level: OnObject, Account: permissions, Service: permissions, Roles: access.BlobOwner}
	if strings.ContainsAny(permissions, "rl") {
		need.Roles = access.BlobReaders
	} else if strings.ContainsAny(permissions, "acwdm") {
		need.Roles = access.BlobWriters
	}
	return need
}

// principal is the holder of a token, or the signer of a user delegation signature.
type principal struct {
	oidc.Identity
	name  string // For the access log.
	found atomic.Pointer[foundAssignments]

	overruns map[string]time.Duration // Only a signer has any. See signedTenant.
}

// foundAssignments spares a token that has many groups a look-up of each in every request.
type foundAssignments struct {
	in          *keyring
	assignments []access.Assignment
}

func newPrincipal(identity oidc.Identity) *principal {
	return &principal{Identity: identity, name: principalName(identity.Issuer, identity.Subjects[0])}
}

func principalName(issuer, subject string) string { return issuer + "/" + subject }

func (p *principal) assignmentsIn(ring *keyring) []access.Assignment {
	found := p.found.Load()
	if found == nil || found.in != ring {
		found = &foundAssignments{in: ring}
		for _, subject := range p.Subjects {
			for _, a := range ring.assignments[p.Issuer][subject] {
				if p.holds(a, ring) {
					found.assignments = append(found.assignments, a)
				}
			}
		}
		p.found.Store(found)
	}
	return found.assignments
}

// roleNeed is one thing that a request has needed of its principal.
type roleNeed struct {
	anyOf access.Roles
	name  string // Of the container, the queue or the table. It is empty if only a role in the whole account will do.
}

func (n roleNeed) isMetBy(assignments []access.Assignment) bool {
	return slices.ContainsFunc(assignments, func(a access.Assignment) bool {
		return a.Role&n.anyOf != 0 && (a.Scope == "" || a.Scope == strings.ToLower(n.name))
	})
}

// roleCredential is the roles that admit one request. Like a ruling, it remembers what the
// request has relied on, so that a change to the account stops the request only if it takes that away.
type roleCredential struct {
	credential.Credential
	authorizer *Authorizer
	request    *rest.Request
	account    string
	who        *principal
	period     access.Policy // That of the token, or of the signature.
	secret     []byte        // For a signature, the account's secret that its key derives from.
	admittedBy credential.Version

	mu          sync.Mutex
	assignments []access.Assignment
	fresh       bool // They were asked for after the request arrived.
	relied      []roleNeed
	firstRelied [1]roleNeed
}

// assignRoles admits the request of a principal that has any role in the account.
func (a *Authorizer) assignRoles(r *rest.Request, who *principal, period access.Policy, secret []byte) (*roleCredential, error) {
	c := &roleCredential{authorizer: a, request: r, account: r.Account, who: who, period: period, secret: secret}
	c.Source, c.relied = c, c.firstRelied[:0]
	version, err := c.LookUp(r.Context(), credential.Version{}, false)
	if err != nil {
		return nil, err
	}
	c.admittedBy = version
	r.MarkSigned()
	return c, nil
}

// LookUp implements credential.Source. It refuses only by a fresh copy, since another may lack a new
// grant. As for a key's signature, the period is checked at first and after a pause, but not as time passes.
func (c *roleCredential) LookUp(ctx context.Context, old credential.Version, fresh bool) (credential.Version, error) {
	v, err := c.authorizer.directory.latest(ctx, fresh)
	if err == nil && v.closed[c.account] && fresh {
		return old, errClosed
	} else if err == nil && v.closed[c.account] {
		return c.LookUp(ctx, old, true)
	}
	lapsesAt := old.LapsesAt
	if err == nil && c.authorizer.directory.hasLapsed(old) {
		lapsesAt, err = c.authorizer.checkPeriod(ctx, c.period)
	}
	if err == errOutsidePeriod && c.secret == nil {
		return old, v.challenge(c.account, errTokenOutdated)
	} else if err != nil {
		return old, err
	}
	switch issuer, key := v.trust.verifier.Trusts(&c.who.Identity); {
	case !issuer: // Another issuer may have taken the name by which its roles are found.
		return old, errIssuerRemoved
	case !key:
		return old, v.challenge(c.account, oidc.ErrSignature)
	}
	ring := v.accounts[c.account]
	if err := c.adopt(ring, fresh); err != nil && fresh {
		return old, err
	} else if err != nil {
		return c.LookUp(ctx, old, true)
	}
	version := ring.version
	version.LapsesAt = lapsesAt
	return version, nil
}

// adopt has the request go by a copy of its account, unless that takes away what it has relied on.
func (c *roleCredential) adopt(ring *keyring, fresh bool) error {
	if ring == nil {
		return errNoPermission
	}
	if c.secret != nil && !bytes.Equal(c.secret, ring.delegationSecret) {
		return errKeyReplaced
	}
	assignments := c.who.assignmentsIn(ring)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(assignments) == 0 || slices.ContainsFunc(c.relied, func(n roleNeed) bool { return !n.isMetBy(assignments) }) {
		return errNoPermission
	}
	c.assignments, c.fresh = assignments, c.fresh || fresh
	return nil
}

// require fails unless the roles meet a need. Before it does, it looks again, since one may just have been granted.
func (c *roleCredential) require(need roleNeed) error {
	for renewed := false; ; renewed = true {
		if met, fresh := c.tryToRely(need); met {
			return nil
		} else if fresh || renewed || need.anyOf == 0 {
			return errNoPermission
		}
		if err := c.Renew(c.request.Context()); err != nil {
			return err
		}
	}
}

func (c *roleCredential) tryToRely(need roleNeed) (met, fresh bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	met = need.isMetBy(c.assignments)
	if met && !slices.Contains(c.relied, need) {
		c.relied = append(c.relied, need)
	}
	return met, c.fresh
}
