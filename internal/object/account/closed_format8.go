package account

import (
	"context"
	"errors"
	"reflect"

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
	return Registry{Executor: executor}.edit(ctx, everyAccount, func(s Snapshot, r *record) error {
		if _, found := s.find(everyAccount); found || !s.predatesConfirmations() {
			return errUnchanged
		}
		r.Confirmed = s.LeastVersion()
		return nil
	})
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
