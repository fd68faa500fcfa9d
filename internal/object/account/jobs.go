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
		BlobRules: slices.DeleteFunc(slices.Concat(r.Rules, r.Events.feedRules()), isHeld),
		RowRules:  slices.DeleteFunc(slices.Clone(r.RowRules), func(rule RowRule) bool { return isHeldAge(rule.Age) }),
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
