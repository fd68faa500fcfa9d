package account

import (
	"context"
	"errors"
	"slices"

	"strake/internal/object/blob"
	"strake/internal/object/replication"
	"strake/internal/partition"
)

// A background job has no client whose request could be refused, so nothing else would tell it that an account is closed, or half
// loaded. Every job that acts on an account therefore asks JobsOf, which is also the only source of the rules and the subscriptions.
//
// A loss may bring back a rule that had been removed, and keeping or renewing access says nothing of that. So whatever ends a loss
// holds the account's rules, no later than the write that opens it. A rule that is held does nothing until an operator resumes it or
// sets it again. The mark lies in the rule itself, and so goes with it to backups and to the other site.

// Why the jobs of an account must wait.
var (
	ErrClosed    = errors.New("the account is closed since a loss of data")
	ErrPromoting = errors.New("the account's site is being promoted")
	ErrPartial   = errors.New("the account is being replaced by that of its other site")
)

// Jobs is what the background jobs are to do for an account at this site.
type Jobs struct {
	// There are no rules where the account takes no writes, and none that is held.
	BlobRules []blob.Rule
	RowRules  []RowRule

	Events     Events
	TendsFeeds bool // The account takes writes, and has or has had a change feed or a subscription.
}

// JobsOf fails while no job may act on the account.
func (s Snapshot) JobsOf(name string) (Jobs, error) {
	r, _ := s.find(name)
	link := r.link()
	switch {
	case link.IsPartial():
		return Jobs{}, ErrPartial
	case s.IsClosed(name):
		return Jobs{}, ErrClosed
	case link.State() == replication.Seizing: // Its access may be yet to be renewed.
		return Jobs{}, ErrPromoting
	case !link.Site.Role.TakesWrites():
		return Jobs{Events: r.Events}, nil
	}
	return Jobs{
		BlobRules: slices.DeleteFunc(slices.Concat(r.Rules, r.Events.feedRules()), func(rule blob.Rule) bool { return rule.Held }),
		RowRules:  slices.DeleteFunc(slices.Clone(r.RowRules), func(rule RowRule) bool { return rule.Held }),
		Events:    r.Events, TendsFeeds: r.Events.Endpoint != "",
	}, nil
}

// AllJobs gives those of each account that has a row, unless they must wait.
func (s Snapshot) AllJobs(yield func(name string, jobs Jobs) bool) {
	for _, r := range s.records {
		if jobs, err := s.JobsOf(r.Name); err == nil && !yield(r.Name, jobs) {
			return
		}
	}
}

// ForJob returns an executor for a job that goes by the snapshot. No range runs its commands after a later loss, however long it has stalled.
func (s Snapshot) ForJob(executor partition.Executor, name string) partition.Executor {
	return jobExecutor{executor, []partition.Guard{{Scope: KeyScope(name).Name, Version: s.Version}}}
}

type jobExecutor struct {
	partition.Executor
	credentials []partition.Guard
}

func (e jobExecutor) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	request.Credentials = e.credentials
	return e.Executor.Execute(ctx, command, request)
}

// setHeld marks all the rules, and reports whether that has changed any.
func (r *record) setHeld(held bool) (changed bool) {
	set := func(mark *bool) { changed, *mark = changed || *mark != held, held }
	r.Rules, r.RowRules = slices.Clone(r.Rules), slices.Clone(r.RowRules)
	for i := range r.Rules {
		set(&r.Rules[i].Held)
	}
	for i := range r.RowRules {
		set(&r.RowRules[i].Held)
	}
	if r.Events.KeepFeed > 0 {
		set(&r.Events.KeepFeedHeld)
	}
	return changed
}

// holdRules reports whether any was in force. A secondary needs no hold, since it applies no rule, and a promotion holds them all.
func (r *record) holdRules() bool {
	return r.link().Site.Role != partition.Secondary && r.setHeld(true)
}

// holdRulesOf is for a loss that no write of the account's own row ends. It stores nothing unless isDue succeeds, which may fail with errUnchanged.
func holdRulesOf(ctx context.Context, g Registry, name string, isDue func(Snapshot, record) error) error {
	return g.edit(ctx, name, func(s Snapshot, r *record) error {
		if err := isDue(s, *r); err != nil {
			return err
		} else if !r.holdRules() {
			return errUnchanged
		}
		r.Confirmed++ // This opens nothing, but lets a site that takes no writes store the change.
		return nil
	})
}

// holdRulesBeforeKeeping comes before one write keeps the access of all the accounts that are closed.
func holdRulesBeforeKeeping(ctx context.Context, g Registry, d Decision) error {
	isDue := func(s Snapshot, r record) error {
		if s.LeastVersion() != d.LeastVersion || max(r.Confirmed, s.confirmedForAll()) >= d.Since {
			return errUnchanged
		}
		return nil
	}
	s, err := g.load(ctx)
	for _, r := range s.records {
		if err == nil && isDue(s, r) == nil && r.holdRules() {
			g.Configured = Union(g.Configured, s.RegistryFor(r.Name, nil).Configured)
			err = holdRulesOf(ctx, g, r.Name, isDue)
		}
	}
	return err
}

// HasHeldRules reports whether any of the account's rules waits for an operator.
func (a Account) HasHeldRules() bool {
	return (&record{Rules: a.Rules, RowRules: a.RowRules, Events: a.Events}).setHeld(false)
}

// WithHeldRules names the accounts that take writes at this site, and have rules that wait for an operator.
func (s Snapshot) WithHeldRules() (names []string) {
	for _, r := range s.records {
		if r.link().Site.Role.TakesWrites() && r.setHeld(false) {
			names = append(names, r.Name)
		}
	}
	return names
}

// ResumeRules puts the account's held rules in force again.
func ResumeRules(ctx context.Context, g Registry, name string) (Account, error) {
	return g.change(ctx, name, func(s Snapshot) (record, error) {
		r, err := g.ownRecord(s, name)
		if err == nil {
			err = s.CheckOpen(name) // Opening it would hold them again.
		}
		r.setHeld(false)
		return r, err
	})
}
