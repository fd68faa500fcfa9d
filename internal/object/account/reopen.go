package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"strake/internal/format"
	"strake/internal/object/replication"
)

// Choice is what an operator wants of access after a loss. The numbers are stored.
type Choice uint8

// Choices.
const (
	// AsBefore leaves closed what is closed. It is for a rebuild that loses nothing.
	AsBefore Choice = 0
	// Keep admits by what the rows say, though that may have been withdrawn.
	Keep Choice = 1
	// Renew does what a restore does. It replaces the keys, and drops the grants, the issuers, the copy sources,
	// the webhooks' URLs, the public access and the stored policies.
	Renew Choice = 2
)

// Reopen opens an account if it is closed. That is its last step, so it can be repeated after an interruption at any point.
func (g Registry) Reopen(ctx context.Context, name string, choice Choice) error {
	s, err := g.load(ctx)
	if err != nil {
		return err
	}
	return ReopenAt(ctx, g, name, choice, s.LeastVersion())
}

// ReopenAt is Reopen for a choice that was made at one least version, and so must not count for a later loss.
func ReopenAt(ctx context.Context, g Registry, name string, choice Choice, least uint64) error {
	s, err := g.load(ctx)
	if err == nil {
		_, err = g.recordOf(s, name)
	}
	if err != nil {
		return err
	}
	if err = (opener{g}).reopen(ctx, name, choice, least); err == nil && choice == Keep && s.IsClosed(name) {
		opener{g}.shutOutRenewals(ctx, name)
	}
	return err
}

// opener has the steps that carry out a choice for one account.
type opener struct{ Registry }

// reopen is for a choice that was made at one least version.
func (g opener) reopen(ctx context.Context, name string, choice Choice, least uint64) error {
	return g.confirmAccess(ctx, name, choice, func(s Snapshot) error {
		if s.LeastVersion() != least {
			return errAnotherLoss
		} else if !s.IsClosed(name) {
			return errUnchanged
		}
		return nil
	})
}

var errAnotherLoss = errors.New("the cluster has accepted another loss meanwhile")

// ConfirmForPromotion is for a secondary that takes over without its primary, and so may have missed withdrawals. It serves
// no client under the account's own name until this has succeeded. IsPromoting must hold of its link at each step.
func (g Registry) ConfirmForPromotion(ctx context.Context, name string, choice Choice, isPromoting func(replication.Link) error) error {
	if err := holdRulesOf(ctx, g, name, func(_ Snapshot, r record) error { return isPromoting(r.link()) }); err != nil {
		return err
	}
	s, err := g.load(ctx)
	if err != nil {
		return err
	}
	isDue := func(now Snapshot) error {
		if now.LeastVersion() != s.LeastVersion() {
			return errAnotherLoss
		}
		return isPromoting(now.LinkOf(name))
	}
	if choice == Keep && s.hasHeardOfRenewal(name, s.LinkOf(name).Site.Term-1) { // It may not have finished following that.
		err = opener{g}.dropRules(ctx, name, isDue)
	}
	if err == nil && (choice == Renew || s.IsClosed(name)) {
		err = opener{g}.confirmAccess(ctx, name, choice, isDue)
	}
	if err == nil && choice == Keep {
		opener{g}.shutOutRenewals(ctx, name)
	}
	return err
}

// confirmAccess does not begin, and stores nothing in the accounts' rows, unless isDue succeeds. That may fail with errUnchanged.
func (g opener) confirmAccess(ctx context.Context, name string, choice Choice, isDue func(Snapshot) error) error {
	s, err := g.load(ctx)
	if err = cmp.Or(err, isDue(s)); err == errUnchanged || choice == AsBefore {
		return nil
	} else if err != nil {
		return err
	}
	if choice == Renew {
		if err := g.renewAccess(ctx, name, isDue); err != nil {
			return fmt.Errorf("renewing the access to %s: %w", name, err)
		}
	}
	if err := g.settleIssuers(ctx, name, choice, isDue); err != nil {
		return err
	}
	return g.edit(ctx, name, func(s Snapshot, r *record) error {
		r.holdRules()
		*r = s.confirm(*r, choice)
		return isDue(s)
	})
}

// renewAccess writes to every range of the account, so none can go back afterwards without another loss.
func (g opener) renewAccess(ctx context.Context, name string, isDue func(Snapshot) error) error {
	if err := g.dropRules(ctx, name, isDue); err != nil {
		return err
	}
	return g.edit(ctx, name, func(s Snapshot, r *record) error {
		r.Assignments, r.CopySources, r.Events = nil, nil, r.Events.withoutURLs()
		r.followAgain()
		if s.Format() >= format.V9 && r.Link.State().Sends() {
			r.RenewedTerm = r.Link.Site.Term
		}
		r.Confirmed++ // This opens nothing, but lets a secondary store the change.
		return cmp.Or(isDue(s), g.replaceKey(s, r, 0, nil), g.replaceKey(s, r, 1, nil), g.renewDelegationSecret(r))
	})
}

// settleIssuers comes before an account is opened. The issuers belong to the cluster, so they are kept
// with the first account that keeps a grant, and dropped once no other closed account has any.
func (g opener) settleIssuers(ctx context.Context, opening string, choice Choice, isDue func(Snapshot) error) error {
	return g.edit(ctx, issuersRecord, func(s Snapshot, r *record) error {
		own, _ := s.find(opening)
		isAwaited := func(other record) bool {
			return other.Name != opening && len(other.Assignments) > 0 && s.IsClosed(other.Name)
		}
		switch {
		case len(r.Issuers) == 0 || !s.IsClosed(issuersRecord):
			return errUnchanged
		case choice == Keep && len(own.Assignments) > 0:
		case slices.ContainsFunc(s.records, isAwaited):
			return errUnchanged
		case choice == Renew:
			r.Issuers = nil
		}
		*r = s.confirm(*r, choice)
		return isDue(s)
	})
}

func (g Registry) load(ctx context.Context) (Snapshot, error) {
	return Load(ctx, g.Executor, *cmp.Or(g.latest, new(Snapshot)))
}

// edit changes a record in any role of the site, and makes one if there is none. Change may fail with errUnchanged.
func (g Registry) edit(ctx context.Context, name string, change func(Snapshot, *record) error) error {
	_, err := g.change(ctx, name, func(s Snapshot) (record, error) {
		r, err := g.recordOf(s, name)
		if name == everyAccount || name == laterRows || name == issuersRecord {
			r, _ = s.find(name)
			r.Name, r.Amends, err = name, true, nil
		}
		if err == nil {
			err = change(s, &r)
		}
		return r, err
	})
	if err == errUnchanged {
		return nil
	}
	return err
}
