package account

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"strake/internal/format"
	"strake/internal/partition"
)

// Release 0.8.0 confirms nothing, and the losses that it has been through must not close its accounts. So the first front-end
// of this build presumes them all confirmed at the present least version, and finalize makes sure of that. From then on a loss
// closes them, at format 8 too. Only fields that 0.8.0 keeps are stored.
//
// A presumption is exactly a least version, whereas an operator's confirmation is above one.

// predatesConfirmations reports whether rows with no everyAccount are as 0.8.0 left them. From format 9 only a loss can have taken it.
func (s Snapshot) predatesConfirmations() bool { return s.Format() < format.V9 }

// PresumeConfirmed must have succeeded before the cluster has format 9. It may be repeated.
func PresumeConfirmed(ctx context.Context, executor partition.Executor) error {
	g := Registry{Executor: executor}.ForManyChanges()
	err := g.edit(ctx, everyAccount, func(s Snapshot, r *record) error {
		if _, found := s.find(everyAccount); found || !s.predatesConfirmations() {
			return errUnchanged
		}
		r.Confirmed = s.LeastVersion()
		return nil
	})
	if err != nil {
		return err
	}
	s, err := g.load(ctx)
	for _, r := range s.records {
		if err == nil && s.confirmationOf(r) != r.Confirmed {
			err = g.edit(ctx, r.Name, func(s Snapshot, r *record) error {
				r.Confirmed = s.confirmationOf(*r)
				return nil
			})
		}
	}
	return err
}

// AwaitsChoice reports whether the cluster has format 8, and its accounts have yet to be reopened since the last loss.
func (s Snapshot) AwaitsChoice() bool {
	later, _ := s.find(laterRows)
	return s.Format() < format.V9 && s.IsClosed(everyAccount) && later.Confirmed < s.LeastVersion()
}

// PresumeAgain is for a node that has found, since s was read, that all the others run 0.8.0. The upgrade then begins anew.
// An earlier try has left its confirmations, and they would close the accounts for a loss or a mere rebuild under that release.
func (s Snapshot) PresumeAgain(ctx context.Context, executor partition.Executor) error {
	return Registry{Executor: executor}.edit(ctx, everyAccount, func(now Snapshot, r *record) error {
		if now.LeastVersion() != s.LeastVersion() || !now.AwaitsChoice() {
			return errUnchanged
		}
		r.Confirmed = now.LeastVersion()
		return nil
	})
}

// A renewal leaves everyAccount unconfirmed, and an account or an issuer that 0.8.0 adds afterwards has no confirmation of its own.
// So once no row is closed, laterRows says that any which seems so is later than the loss. It does not hold for an account whose
// keys are in the nodes' files, since the loss may have taken their replacement. PresumeConfirmed copies it to the rows.
const laterRows = "$later-rows"

// confirmationOf is a record's own, or that of laterRows.
func (s Snapshot) confirmationOf(r record) uint64 {
	if s.Format() >= format.V9 || r.Deleted != 0 || r.awaitsSeed() && r.Name != issuersRecord {
		return r.Confirmed
	}
	later, _ := s.find(laterRows)
	return max(r.Confirmed, later.Confirmed)
}

// ExemptLaterRows follows the reopening of accounts. It does nothing unless s has every row open, and no sign of that yet.
func (s Snapshot) ExemptLaterRows(ctx context.Context, executor partition.Executor) error {
	isDue := func(s Snapshot) bool {
		return s.AwaitsChoice() && len(s.Closed(nil)) == 0 && len(s.TrustedIssuers()) == len(s.Issuers()) && s.hasBeenReopened()
	}
	if !isDue(s) {
		return nil
	}
	return Registry{Executor: executor}.edit(ctx, laterRows, func(s Snapshot, r *record) error {
		if !isDue(s) {
			return errUnchanged
		}
		r.Confirmed = s.LeastVersion()
		return nil
	})
}

// hasBeenReopened reports whether any account has been, since the last loss.
func (s Snapshot) hasBeenReopened() bool {
	return slices.ContainsFunc(s.records, func(r record) bool { return r.Confirmed > s.LeastVersion() })
}

// doubt takes the presumption back if isWrong says so, and so closes each account that no operator has confirmed.
// It goes by no format, since nodes that have yet to hear of format 9 may have presumed again what a loss took.
func (g Registry) doubt(ctx context.Context, isWrong func(Snapshot) bool) error {
	for range maxAttempts {
		s, err := g.load(ctx)
		if presumed := s.confirmedForAll(); err != nil || presumed == 0 || presumed%partition.LossStride != 0 || !isWrong(s) {
			return err
		}
		err = s.store(ctx, g.Executor, record{Name: everyAccount, Amends: true})
		if _, overtaken := errors.AsType[*partition.Refusal](err); !overtaken {
			return err
		}
	}
	return errKeepsChanging
}

// Remembered is what a front-end of 0.8.0 kept in its access.json, to withdraw again what a loss had brought back.
type Remembered struct {
	Accounts map[string]struct {
		AccessVersion uint64 `json:"version"`
	} `json:"accounts"`

	// The notes of rollCall have a front-end's ID, and the least version at which that last stored all its other notes again.
	Withdrawals map[string][]struct {
		Name string `json:"name"`
		Rank uint64 `json:"rank"`
	} `json:"withdrawals"`
}

const rollCall = "$front-ends"

// Adopt is PresumeConfirmed for a front-end. One that has not run since the last loss may remember withdrawals which that undid.
// This build cannot make them again, so it closes the accounts.
func (m Remembered) Adopt(ctx context.Context, executor partition.Executor, node string) error {
	if err := (Registry{Executor: executor}).doubt(ctx, func(s Snapshot) bool { return m.knowsMoreThan(s, node) }); err != nil {
		return err
	}
	return PresumeConfirmed(ctx, executor)
}

func (m Remembered) knowsMoreThan(s Snapshot, node string) bool {
	for _, r := range s.records {
		if r.Deleted == 0 && r.AccessVersion < m.Accounts[r.Name].AccessVersion {
			return true
		}
	}
	for name, known := range m.Accounts {
		if _, found := s.find(name); !found && known.AccessVersion > 0 {
			return true
		}
	}
	for _, note := range m.Withdrawals[rollCall] {
		if note.Name == node && note.Rank < s.LeastVersion() {
			return true
		}
	}
	return false
}

// accessVersionOf returns the AccessVersion with which r is to replace old. A front-end of 0.8.0 that sees it fall replaces every
// key that it does not know, and one that sees it rise learns the row's credentials anew.
func (s Snapshot) accessVersionOf(r, old record) uint64 {
	credentials := func(r record) []any {
		return []any{r.Keys, r.DelegationSecret, r.RefusesKeys, r.Assignments, r.CopySources, r.Grantors, r.Issuers}
	}
	if s.Format() >= format.V9 || reflect.DeepEqual(credentials(r), credentials(old)) {
		return old.AccessVersion
	}
	return max(s.Version, old.AccessVersion) + 1
}
