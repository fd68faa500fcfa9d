package auth

import (
	"context"
	"errors"
	"slices"
	"time"

	"strake/internal/format"
	"strake/internal/frontend/rest"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// This file keeps the account.Memberships that user delegation keys rest on.

// hasLeft reports whether a token has shown that the signer of a user delegation signature is no longer in a group. A token is believed as it is.
func (p *principal) hasLeft(group string, ring *keyring) bool {
	return p.Key == "" && slices.ContainsFunc(ring.memberships[p.name], func(m account.Membership) bool { return m.Left && m.Group == group })
}

// notedMemberships returns those of a principal, as last seen.
func notedMemberships(a *Authorizer, name string, who *principal) []account.Membership {
	if ring := a.directory.current.Load().accounts[name]; ring != nil {
		return ring.memberships[who.name]
	}
	return nil
}

// noteGroupsOf comes before a key is handed out.
func (a *Authorizer) noteGroupsOf(r *rest.Request, k delegationKey, who *principal) error {
	return a.noteMemberships(r.Context(), r.Account, func() (news []account.Membership) {
		for _, group := range k.subjects() {
			m := account.Membership{Issuer: who.Issuer, Holder: k.object, Group: group, AsOf: who.Issued.Unix(), Until: k.expiry.Unix()}
			isNoted := func(old account.Membership) bool { return old.Group == group && !m.Amends(old) }
			if slices.Contains(who.Groups, group) && !slices.ContainsFunc(notedMemberships(a, r.Account, who), isNoted) {
				news = append(news, m)
			}
		}
		return news
	})
}

// reviewMemberships comes before any answer to a request with a token. After the token's first, it costs one look-up unless that has news.
func (a *Authorizer) reviewMemberships(r *rest.Request, who *principal) error {
	name := r.Account
	if who.Groups == nil || !a.directory.format.AtLeast(format.V8) {
		return nil
	}
	allowForNewNotes(a, r, who)
	shown, changes := newsIn(a, name, who)
	if len(shown) == 0 || !keepsNotes(a, name) {
		return nil
	}
	r.LeaveLoops()
	news := func() []account.Membership {
		shown, _ := newsIn(a, name, who)
		return shown
	}
	if changes {
		return a.noteMemberships(r.Context(), name, news)
	}
	// Only the token's time is new. That keeps earlier tokens from counting, but is not worth a refusal or a long wait.
	if who.beingNoted.CompareAndSwap(false, true) {
		brief, noted := context.WithTimeout(context.Background(), briefWait)
		go func() {
			defer who.beingNoted.Store(false)
			defer noted()
			ctx, cancel := context.WithTimeout(context.Background(), partition.MaxLife)
			defer cancel()
			_ = a.noteMemberships(ctx, name, news) // Otherwise reviewAgain does.
		}()
		<-brief.Done()
	}
	return nil
}

// newsIn returns what a token adds to an account's notes, and reports whether its holder has left or joined a group.
func newsIn(a *Authorizer, name string, who *principal) (news []account.Membership, changes bool) {
	for _, old := range notedMemberships(a, name, who) {
		m := old
		m.Left, m.AsOf = !slices.Contains(who.Groups, m.Group), who.Issued.Unix()
		if who.Groups != nil && m.Amends(old) {
			news, changes = append(news, m), changes || m.Left != old.Left
		}
	}
	return news, changes
}

// keepsNotes is true at the account's primary, even while a failover has stopped its writes. News then fails to be stored.
func keepsNotes(a *Authorizer, name string) bool {
	return a.directory.format.AtLeast(format.V8) && a.Link(name).ServesClients(false)
}

// noteMemberships stores the news, if there is any and this site keeps it. A front-end's requests take turns, and so each piece is stored once.
func (a *Authorizer) noteMemberships(ctx context.Context, name string, news func() []account.Membership) error {
	if len(news()) == 0 || !keepsNotes(a, name) {
		return nil
	}
	err := a.noting.Acquire(ctx, 1)
	if err == nil {
		defer a.noting.Release(1)
		err = a.storeMemberships(ctx, name, news())
	}
	if err != nil { // The request itself has done nothing.
		return rpc.Errorf(rpc.Unavailable, "the token's groups cannot be noted: %v", err)
	}
	return nil
}

func (a *Authorizer) storeMemberships(ctx context.Context, name string, news []account.Membership) error {
	// revocationWait leaves the request time of its own. The leader reaches any range that has not answered by then.
	const revocationWait = 3 * time.Second
	if len(news) == 0 {
		return nil
	}
	brief, cancel := context.WithTimeout(partition.WithCaller(ctx, nil), revocationWait)
	defer cancel()
	err := account.Registry{Executor: a.directory.executor, Configured: a.directory.configured}.NoteMemberships(brief, name, news)
	if err != nil && !errors.Is(err, catalog.ErrNotInForce) {
		return err
	}
	return a.Refresh(ctx)
}
