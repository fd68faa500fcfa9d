package account

import (
	"context"

	"strake/internal/partition"
)

// The loss that comes before a renewal ends the replication of later rows for the rest of the link's term. So the secondary
// hears of the renewal by the account's own message, and drops its copies of the rules by itself.

// IsRenewedIn reports whether this site has renewed access as the account's primary in a term of their link, or has followed such a renewal.
func (s Snapshot) IsRenewedIn(name string, term uint32) bool {
	r, _ := s.find(name)
	return term != 0 && r.RenewedTerm == term
}

func (s Snapshot) hasHeardOfRenewal(name string, term uint32) bool {
	r, _ := s.find(name)
	return term != 0 && r.HeardTerm == term || s.IsRenewedIn(name, term)
}

// FollowRenewal is for a secondary whose primary has renewed access in that term. It can be repeated.
//
// It notes the renewal first, so that a promotion finishes it. TakeKeys comes next, since the rest may take long.
// ShutOutRules must see to it that no change which is yet to arrive in that term brings any rules.
func FollowRenewal(ctx context.Context, g Registry, name string, term uint32, takeKeys, shutOutRules func() error) error {
	isDue := func(s Snapshot) error {
		r, _ := s.find(name)
		if siteRole := r.link().Site; siteRole.Role != partition.Secondary || siteRole.Term != term || r.HeardTerm == term && r.RenewedTerm == term {
			return errUnchanged
		}
		return nil
	}
	due := false
	err := g.edit(ctx, name, func(s Snapshot, r *record) error {
		due = isDue(s) == nil
		if !due || r.HeardTerm == term {
			return errUnchanged
		}
		r.HeardTerm, r.RenewedTerm = term, 0 // Release 0.9.0 may have followed it, and then applied earlier changes.
		return nil
	})
	if err == nil {
		err = takeKeys()
	}
	if err != nil || !due {
		return err
	}
	if err := shutOutRules(); err != nil {
		return err
	}
	if err := (opener{g}).dropRules(ctx, name, isDue); err != nil {
		return err
	}
	return g.edit(ctx, name, func(s Snapshot, r *record) error {
		if err := isDue(s); err != nil {
			return err
		}
		r.HeardTerm, r.RenewedTerm = term, term
		return nil
	})
}
