package auth

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"strake/internal/frontend/recent"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
)

var (
	errKeyReplaced  = failed("The key was replaced while the request was under way.")
	errRulesChanged = failed("The stored access policy, or public access, was withdrawn while the request was under way.")
)

// standing is what a request's grant rests on, and so what must be looked at again while the request lasts.
// Its date and its own expiry are not among that: an honest upload may outlast them, as it may in Azure.
type standing struct {
	*Authorizer
	account   string
	grant     Grant
	confirmed time.Time // When the rules were last found to allow it.
}

// guard stops r if what it was let in by is revoked.
func (a *Authorizer) guard(r *rest.Request, grant Grant) {
	if r.MayLast() {
		s := &standing{a, r.Account, grant, time.Now()}
		r.Guard(func() error { return s.check(r.FreshContext(), r.Service) })
	}
}

func (s *standing) check(ctx context.Context, service rest.Kind) error {
	s.forgetRulesIfPaused()
	if s.grant.Anonymous() {
		return s.checkRules(ctx, s.public, Resource{service, s.account, s.grant.container}, isPublic)
	}
	if err := s.directory.stillHas(ctx, s.account, s.grant.key); err != nil {
		return err
	}
	if t := s.grant.token; t != nil && t.own.ID != "" {
		return s.checkRules(ctx, s.policies, Resource{service, s.account, t.resource}, s.policyHolds)
	}
	return nil
}

// checkRules lets a transfer outlive a failover of the range that has the rules, for as long as a key may be trusted unseen.
func (s *standing) checkRules(ctx context.Context, cache *recent.Cache[Resource, access.Rules], of Resource, hold func(access.Rules) bool) error {
	asked := time.Now()
	rules, err := cache.Get(ctx, of.detached())
	switch {
	case err != nil && time.Since(s.confirmed) >= maxAge-recent.MaxAge:
		return err
	case err != nil:
	case !hold(rules):
		return errRulesChanged
	default:
		s.confirmed = asked
	}
	return nil
}

func isPublic(rules access.Rules) bool { return rules.Public != access.Private }

// policyHolds reports whether the signature's policy still gives every permission that it gave, and has not been
// changed so as to leave out the present.
func (s *standing) policyHolds(rules access.Rules) bool {
	t, now := s.grant.token, s.Now()
	terms, found := withPolicy(t.own, rules)
	lost := func(c rune) bool { return !strings.ContainsRune(terms.Permissions, c) }
	return found && !strings.ContainsFunc(t.terms.Permissions, lost) &&
		!(terms.Expiry.Before(t.terms.Expiry) && now.After(terms.Expiry)) &&
		!(terms.Start.After(t.terms.Start) && now.Before(terms.Start))
}

// stillHas fails unless used is one of the account's keys.
func (d *directory) stillHas(ctx context.Context, account string, used *key) (err error) {
	v := d.current.Load()
	if !d.usable(v) {
		if v, err = d.refresh(ctx); err != nil {
			return err
		}
	}
	if ring := v.accounts[account]; ring == nil || !slices.ContainsFunc(ring.keys, func(k *key) bool { return bytes.Equal(k.secret, used.secret) }) {
		return errKeyReplaced
	}
	return nil
}
