package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"strake/internal/object/account"
	"strake/internal/object/ingest"
	"strake/internal/partition/keys"
)

// remakingSuffix gives remakeAccounts a fence of its own. It is needed after the workers' has been raised, until all is published.
const remakingSuffix = "/remaking"

// accountRestore is the part of a restore that makes the accounts, and gives them their keys.
type accountRestore struct{ *restore }

// checkSuppliedKeys refuses keys that would not be used.
func (r accountRestore) checkSuppliedKeys() error {
	for _, supplied := range r.Keys {
		if !slices.ContainsFunc(r.accounts, func(a account.Account) bool { return a.Name == supplied.Name }) {
			return fmt.Errorf("keys were given for %s, and this restore makes no such account", supplied.Name)
		}
		if err := r.Accounts.CheckSupplied(supplied); err != nil {
			return err
		}
	}
	return nil
}

func (r accountRestore) freshKeys() []string {
	names := []string{}
	for _, a := range r.accounts {
		hasKeys := func(other account.Account) bool { return other.Name == a.Name && len(other.Keys) > 0 }
		if !slices.ContainsFunc(r.Accounts.Configured, hasKeys) && !slices.Contains(r.state.Keyed, a.Name) {
			names = append(names, a.Name)
		}
	}
	return names
}

func (r accountRestore) isSupplied(name string) bool {
	return slices.ContainsFunc(r.Keys, func(a account.Account) bool { return a.Name == name })
}

func (r accountRestore) importAccounts(ctx context.Context, into account.Registry) error {
	if len(r.earlier) > 0 && !r.state.HadFormat8 { // No row says that it has been imported.
		return persist(ctx, r.remakeAccounts)
	}
	for _, a := range r.accounts {
		if err := persist(ctx, func(ctx context.Context) error { return r.importAccount(ctx, into, a) }); err != nil {
			return err
		}
	}
	return nil
}

func (r accountRestore) importAccount(ctx context.Context, into account.Registry, a account.Account) error {
	if err := into.Import(ctx, a, r.Keys, cmp.Or(r.state.FirstScope, r.state.Scope)); err != nil {
		return err
	}
	r.state.Keyed = slices.DeleteFunc(r.state.Keyed, func(name string) bool { return name == a.Name })
	if r.isSupplied(a.Name) {
		r.state.Keyed = append(r.state.Keyed, a.Name)
	}
	return nil
}

// remakeAccounts brings back those that were deleted during an earlier attempt, and sets the keys that it was not given.
func (r accountRestore) remakeAccounts(ctx context.Context) error {
	present, err := r.Accounts.List(ctx)
	accounts := r.Accounts
	accounts.Executor = ingest.Fenced{Executor: accounts.Executor, Scope: r.state.Scope + remakingSuffix}
	for _, a := range r.accounts {
		exists := slices.ContainsFunc(present, func(p account.Account) bool { return p.Name == a.Name })
		lacksKeys := r.isSupplied(a.Name) && !slices.Contains(r.state.Keyed, a.Name)
		if err == nil && (!exists || lacksKeys) {
			err = r.importAccount(ctx, accounts, a)
		}
	}
	if errors.Is(err, ingest.ErrFenced) { // Each run has a hold, this one too.
		return fmt.Errorf("%w, and the restore is complete: remove %s if it is still there, and give strake backup prune --release %s", err, r.StateFile, r.hold.restore())
	}
	return err
}

// conclude keeps a run that has stalled from remaking an account that is deleted from now on.
func (r accountRestore) conclude(ctx context.Context) error {
	if len(r.accounts) == 0 {
		return nil
	}
	return persist(ctx, func(ctx context.Context) error {
		return ingest.Fence(ctx, r.Accounts.Executor, r.state.Scope+remakingSuffix, keys.Interval{})
	})
}
