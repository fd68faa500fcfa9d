package auth

import (
	"context"
	"slices"
	"strings"
	"sync"

	"strake/internal/frontend/credential"
	"strake/internal/frontend/recent"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
)

var (
	errNoPolicy     = failed("The signature names a stored access policy that does not exist.")
	errNoPermission = rest.Fail("AuthorizationPermissionMismatch", "")
	errPolicyEdited = rest.Fail("ServerBusy", "The signature's stored access policy changed while the request was under way.")
)

// Rules are a resource's access rules, as its owner had them at one time.
type Rules struct {
	access.Rules
	Scope   *access.Scope
	Version uint64
}

// newRulesCache makes a cache that goes on admitting requests while the owner of the rules is out of reach. That
// is safe because each command carries the rules' version. Only the account's owner can make an answer last.
func newRulesCache(config Config, anonymous bool) *recent.Cache[Resource, Rules] {
	cache := recent.New(func(ctx context.Context, of Resource) (Rules, error) {
		return config.Rules(ctx, of, anonymous)
	}, func(of Resource) string { return of.Account })
	cache.Lasting = func(r Rules) bool { return r.Scope != nil && (r.Public != access.Private || len(r.Policies) > 0) }
	return cache
}

// ruling is what a resource's rules grant to one request, by public access or by a stored policy. It remembers
// what the request has relied on, so that a later version of the rules stops the request only if it takes that away.
type ruling struct {
	credential.Credential
	authorizer *Authorizer
	request    *rest.Request
	of         Resource
	own        access.Policy // The terms that the signature itself gives. Zero for public access.
	admittedBy credential.Version

	mu     sync.Mutex
	public access.Public
	terms  access.Policy // The signature's, together with its policy's.
	fresh  bool          // They were asked for after the request arrived.
	relied []reliance
}

// reliance is one thing that a request has needed of the rules.
type reliance struct {
	public access.Public // The least level that will do, or Private for a signature.
	anyOf  string        // Permissions, of which one will do.

	// The request has only asked whether it has the permission, and has gone one way or the other.
	asked, had bool
}

// rule admits a request by the rules of a resource. Own is zero for a request without a signature.
func (a *Authorizer) rule(r *rest.Request, name string, own access.Policy) (*ruling, error) {
	g := &ruling{authorizer: a, request: r, of: resource(r, name), own: own}
	g.Source, g.Anonymous = g, own.ID == ""
	var err error
	g.admittedBy, err = g.LookUp(r.Context(), credential.Version{}, false)
	return g, err
}

func (g *ruling) cache() *recent.Cache[Resource, Rules] {
	if g.Anonymous {
		return g.authorizer.public
	}
	return g.authorizer.policies
}

// LookUp implements credential.Source. It refuses only by fresh rules, since a copy may lack a new policy.
func (g *ruling) LookUp(ctx context.Context, old credential.Version, fresh bool) (credential.Version, error) {
	if !fresh {
		rules, isFresh, err := g.cache().Get(ctx, g.of)
		if err != nil && old.Scope != nil { // A request that has been admitted goes on, since owners check its version.
			return old, nil
		}
		if err != nil {
			return old, err
		}
		version, err := g.adopt(ctx, rules, old, isFresh)
		if err == nil || isFresh {
			return version, err
		}
	}
	rules, err := g.cache().Fresh(ctx, g.of)
	if err != nil {
		return old, err
	}
	return g.adopt(ctx, rules, old, true)
}

// adopt has the request go by a version of the rules, unless that takes away what it has relied on.
func (g *ruling) adopt(ctx context.Context, rules Rules, old credential.Version, fresh bool) (credential.Version, error) {
	version := credential.Version{Scope: rules.Scope, Number: rules.Version, LapsesAt: old.LapsesAt}
	terms, err := g.admit(ctx, rules.Rules, &version)
	if err != nil {
		return old, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, need := range g.relied {
		if err := need.check(rules.Public, terms.Permissions); err != nil {
			return old, err
		}
	}
	g.public, g.terms, g.fresh = rules.Public, terms, g.fresh || fresh
	return version, nil
}

// admit returns the terms that the rules give the signature, and notes in version when those lapse. The
// period is checked at first, after a pause, and when the policy shortens it, but not as time passes.
func (g *ruling) admit(ctx context.Context, rules access.Rules, version *credential.Version) (terms access.Policy, err error) {
	if g.Anonymous {
		if rules.Public == access.Private {
			return terms, errAnonymous
		}
		return terms, nil
	}
	i := slices.IndexFunc(rules.Policies, func(p access.Policy) bool { return p.ID == g.own.ID })
	if i < 0 {
		return terms, errNoPolicy
	}
	terms = stricter(g.own, rules.Policies[i])
	shortened := terms.Expiry.Before(g.terms.Expiry) || terms.Start.After(g.terms.Start)
	if shortened || g.authorizer.directory.hasLapsed(*version) {
		version.LapsesAt, err = g.authorizer.checkPeriod(ctx, terms)
	}
	return terms, err
}

func (need reliance) check(public access.Public, permissions string) error {
	has := strings.ContainsAny(permissions, need.anyOf)
	switch {
	case need.public != access.Private && public < need.public:
		return errAnonymous
	case need.public != access.Private:
		return nil
	case need.asked && has != need.had:
		return errPolicyEdited
	case !need.asked && !has:
		return errNoPermission
	}
	return nil
}

// require fails unless the rules meet a need. Before it does, it looks again, since they may just have been widened.
func (g *ruling) require(need reliance) error {
	fresh, err := g.tryToRely(need)
	if err == nil || fresh {
		return err
	}
	if err := g.Renew(g.request.Context()); err != nil {
		return err
	}
	_, err = g.tryToRely(need)
	return err
}

func (g *ruling) tryToRely(need reliance) (fresh bool, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	err = need.check(g.public, g.terms.Permissions)
	if err == nil {
		g.relyLocked(need)
	}
	return g.fresh, err
}

// has reports whether the signature has a permission.
func (g *ruling) has(permission byte) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	had := strings.IndexByte(g.terms.Permissions, permission) >= 0
	g.relyLocked(reliance{anyOf: string(permission), asked: true, had: had})
	return had
}

func (g *ruling) relyLocked(need reliance) {
	if !slices.Contains(g.relied, need) {
		g.relied = append(g.relied, need)
	}
}
