package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"strake/internal/format"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/object/settings"
	"strake/internal/partition"
)

const (
	maxRecords  = 10_000 // Every front-end holds them all.
	maxAttempts = 8

	// quarantine outlasts the small requests that a deleted account's keys have let in.
	quarantine = time.Minute
)

// Registry makes an operator's changes to the accounts.
type Registry struct {
	Executor   partition.Executor
	Configured []Account // They count as accounts while no front-end has seeded their rows.
	Served     []Account // As the front-ends' own configuration has them. Only a restore needs that.
	Random     io.Reader // The source of keys: crypto/rand's Reader.

	latest *Snapshot // If not nil, the rows as its last change left them.
}

// ForManyChanges returns a Registry for one goroutine, which reads all the accounts only when another has changed them.
func (g Registry) ForManyChanges() Registry {
	g.latest = new(Snapshot)
	return g
}

// List returns every account.
func (g Registry) List(ctx context.Context) ([]Account, error) {
	s, err := Load(ctx, g.Executor, Snapshot{})
	return s.Accounts(g.Configured), err
}

// Create makes an account with fresh keys.
func (g Registry) Create(ctx context.Context, name string) (Account, error) {
	if err := CheckName(name); err != nil {
		return Account{}, err
	}
	return g.change(ctx, name, func(s Snapshot) (record, error) {
		old, reused := s.find(name)
		switch wait := time.Unix(old.Deleted, 0).Add(quarantine).Sub(s.now); {
		case includes(s.Accounts(g.Configured), name):
			return record{}, fmt.Errorf("the account %s exists already", name)
		case wait > 0:
			return record{}, fmt.Errorf("the account %s has just been deleted; its name is free in %s", name, wait.Round(time.Second))
		case !reused && len(s.records) >= maxRecords:
			return record{}, fmt.Errorf("a cluster can have only %d accounts, counting deleted ones", maxRecords)
		}
		if err := g.checkEmpty(ctx, name); err != nil {
			return record{}, fmt.Errorf("an earlier account left data under that name: %w", err)
		}
		if reused { // The earlier account's rules must not reach the new one's data.
			if err := g.enforceVersion(ctx, name, s.Version, catalog.Containers, catalog.Tables); err != nil {
				return record{}, err
			}
		}
		fresh := record{Name: name, Link: old.Link.AfterDeletion(), Confirmed: s.LeastVersion()}
		err := errors.Join(g.renew(&fresh, 0), g.renew(&fresh, 1), settings.Clear(ctx, g.Executor, name))
		return fresh, err
	})
}

// SetQuota limits the bytes that an account may hold. With 0 it has the default again.
func (g Registry) SetQuota(ctx context.Context, name string, bytes int64) (Account, error) {
	return g.amend(ctx, name, func(r *record, _ time.Time) error {
		r.Quota = bytes
		return nil
	})
}

// amend changes the row of an account that exists.
func (g Registry) amend(ctx context.Context, name string, edit func(r *record, now time.Time) error) (Account, error) {
	return g.change(ctx, name, func(s Snapshot) (record, error) {
		r, err := g.ownRecord(s, name)
		if err == nil {
			err = edit(&r, s.now)
		}
		return r, err
	})
}

// ownRecord is recordOf for a change that only the account's primary may make, even if the copy here already shows it.
func (g Registry) ownRecord(s Snapshot, name string) (record, error) {
	r, err := g.recordOf(s, name)
	if s.Format() >= format.V9 {
		r.Memberships = nil
	}
	return r, cmp.Or(err, r.checkIsOwn())
}

// recordOf returns the row of an account that exists, or a new one if it is only configured.
func (g Registry) recordOf(s Snapshot, name string) (record, error) {
	if !includes(s.Accounts(g.Configured), name) {
		return record{}, fmt.Errorf("there is no account %s", name)
	}
	r, found := s.find(name)
	if !found || r.Deleted != 0 {
		r = record{Name: name, Amends: true, Link: r.Link.AfterDeletion()}
	}
	return r, nil
}

// Delete removes an account that holds nothing. No front-end can add to it afterwards.
func (g Registry) Delete(ctx context.Context, name string) error {
	_, err := g.change(ctx, name, func(s Snapshot) (record, error) {
		switch {
		case includes(g.Configured, name):
			return record{}, fmt.Errorf("the account %s is the cluster's own, which its configuration names, and cannot be deleted", name)
		case !includes(s.Accounts(nil), name):
			return record{}, fmt.Errorf("there is no account %s", name)
		case len(s.EventsOf(name).Watches()) > 0: // They may have events that are yet to be delivered.
			return record{}, fmt.Errorf("the account %s has subscriptions or a change feed; remove them first", name)
		case len(s.LinkOf(name).Secret) > 0:
			return record{}, fmt.Errorf("the account %s has a second site; unlink it first", name)
		}
		old, _ := s.find(name)
		return record{Name: name, Deleted: s.now.Unix(), Link: old.Link.AfterDeletion()}, g.keepEmpty(ctx, s, name)
	})
	return err
}

// change stores the row that decide makes of the current ones, and returns the account that results.
func (g Registry) change(ctx context.Context, name string, decide func(Snapshot) (record, error)) (Account, error) {
	latest := cmp.Or(g.latest, new(Snapshot))
	for range maxAttempts {
		s, err := Load(ctx, g.Executor, *latest)
		if err != nil {
			return Account{}, err
		}
		r, err := decide(s)
		if err != nil {
			return Account{}, err
		}
		old, _ := s.find(name)
		r.Full = r.Full && (old.Quota > 0 || r.Quota == 0) // A mark by the default share must not pass for one by a quota.
		r.rememberKeysOf(old, s.Format())
		r.AccessVersion, r.Confirmed = s.accessVersionOf(r, old), max(r.Confirmed, old.Confirmed)
		err = s.store(ctx, g.Executor, r)
		if _, overtaken := errors.AsType[*partition.Refusal](err); overtaken {
			continue
		}
		if err == nil {
			*latest = s.after(r)
		}
		if err == nil && r.withdrawsAccessOf(old) {
			err = catalog.FinishRevocation(ctx, g.Executor, KeyScope(name))
		}
		for _, a := range (Snapshot{records: []record{r}}).Accounts(g.Configured) {
			if a.Name == name {
				return a, err
			}
		}
		return Account{}, err
	}
	return Account{}, errKeepsChanging
}

// ErrNotEmpty is wrapped by the error of a check that has found data in an account.
var ErrNotEmpty = errors.New("is not empty")

func (g Registry) checkEmpty(ctx context.Context, name string) error {
	for _, service := range []catalog.Service{catalog.Containers, catalog.Tables} {
		entries, next, err := catalog.New(service, g.Executor).ListAll(ctx, name, "", "", 1)
		if err != nil {
			return err
		}
		if len(entries) > 0 || next != "" {
			return fmt.Errorf("the account %s %w: its %s service holds data, if only soft-deleted", name, ErrNotEmpty, service.Name)
		}
	}
	queues, next, err := queue.Client{Executor: g.Executor}.List(ctx, name, "", "", 1, false)
	if len(queues) > 0 || next != "" {
		return fmt.Errorf("the account %s %w: it has queues", name, ErrNotEmpty)
	}
	return err
}

// CheckEmpty fails unless the cluster has only its configured accounts, and those hold nothing.
func (g Registry) CheckEmpty(ctx context.Context) error {
	accounts, err := g.List(ctx)
	for _, a := range accounts {
		if !includes(g.Configured, a.Name) {
			return fmt.Errorf("there is an account %s", a.Name)
		}
		if err := g.checkEmpty(ctx, a.Name); err != nil {
			return err
		}
	}
	if err != nil {
		return err
	}
	strays, err := g.Strays(ctx, accounts)
	if len(strays) > 0 {
		return fmt.Errorf("the account %s %w", strays[0].Name, ErrNotEmpty)
	}
	return err
}
