package account

import (
	"bytes"
	"context"
	"fmt"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wire"
)

// This file passes an account's keys and settings from its primary to its secondary.

// shared returns all of a record that the account's other site is to have too.
func (r record) shared() Account {
	a := r.withSettings(Account{Name: r.Name, Keys: r.Keys[:]})
	a.Link, a.Full, a.Offsets = nil, false, r.Offsets
	return a
}

// takeShared reverses shared, but for the keys.
func (r *record) takeShared(a Account) {
	r.Quota, r.Protection, r.Rules, r.Events = a.Quota, a.Protection, a.Rules, a.Events
	r.Assignments, r.RefusesKeys, r.DelegationSecret, r.Memberships = a.Assignments, a.RefusesKeys, a.DelegationSecret, a.Memberships
	r.RowRules, r.CopySources, r.Grantors, r.Offsets = a.RowRules, a.CopySources, a.Grantors, a.Offsets
}

// followAgain lets the primary's next message undo a change that this site has made, even if the primary has no news.
func (r *record) followAgain() {
	if r.checkIsOwn() != nil && r.FollowedVersion > 0 {
		r.FollowedVersion--
	}
}

func (r record) checkIsOwn() error {
	if role := r.link().Site.Role; !role.TakesWrites() {
		return rpc.Errorf(rpc.Unavailable, "this site is %s for the account %s, which can be changed only at its primary", role, r.Name)
	}
	return nil
}

// checkReplaces refuses a change that the account's primary would never hear of, and would later undo. Issuers
// belong to a cluster, so any site may drop all the grants of one. It may also renew access after a loss.
func (r record) checkReplaces(old record) error {
	refusal := old.checkIsOwn()
	if refusal == nil || r.FollowedTerm > old.FollowedTerm || r.FollowedVersion > old.FollowedVersion || r.Confirmed > old.Confirmed {
		return nil
	}
	if old.Amends && !r.Amends { // It is being seeded with the keys that its front-ends have been admitting.
		old.Keys = r.Keys
	}
	for _, a := range old.Assignments {
		if !r.hasGrantsOf(a.Issuer) && old.hasGrantsOf(a.Issuer) {
			old = old.withoutGrantsOf(a.Issuer)
		}
	}
	old.Grantors = r.Grantors // They note the removal of an issuer.
	old.Offsets = r.Offsets   // A promotion ends their open period.
	if bytes.Equal(wire.Marshal(r.shared()), wire.Marshal(old.shared())) {
		return nil
	}
	return rpc.Errorf(rpc.Invalid, "%v", refusal)
}

// Shared returns all of an account that its other site is to have too. A configured key that has not been noted yet is left empty.
func (s Snapshot) Shared(name string) Account {
	r, _ := s.find(name)
	r.Name = name
	for slot, key := range r.link().ConfiguredKeys {
		if len(r.Keys[slot]) == 0 {
			r.Keys[slot] = key
		}
	}
	a := r.shared()
	a.Grantors, a.Offsets = r.grantors(s.Issuers()), s.offsetsOf(r)
	return a
}

// Follow gives an account the keys, roles and settings that it has at the primary, if this site is its secondary in that term.
// Version is that of the primary's accounts, so that a message which was delayed brings back no replaced key.
func (g Registry) Follow(ctx context.Context, a Account, term uint32, version uint64, seeding bool) error {
	_, err := g.change(ctx, a.Name, func(s Snapshot) (record, error) {
		r, _ := s.find(a.Name)
		link := r.link()
		if link.Site.Term != term || link.Site.Role != partition.Secondary {
			return r, fmt.Errorf("this site is not the secondary of %s in term %d", a.Name, term)
		}
		for slot := range KeyCount {
			if key := keyAmong([]Account{a}, a.Name, slot); len(key) > 0 {
				r.Keys[slot] = key
			} else if r.FollowedTerm != term && link.Seeding { // No key from before the link may go on working.
				if err := g.renew(&r, slot); err != nil {
					return r, err
				}
			}
		}
		r.takeShared(a)
		link.Seeding, r.Link = seeding, &link
		if r.FollowedTerm == term && r.FollowedVersion >= version {
			return r, errUnchanged
		}
		r.FollowedTerm, r.FollowedVersion = term, version
		return r, nil
	})
	if err != nil && err != errUnchanged {
		return err
	}
	return catalog.FinishRevocation(ctx, g.Executor, KeyScope(a.Name))
}
