// Package lifecycle applies the accounts' rules that expire blobs and entities, and move blobs to hard disks.
//
// Invariants:
//  1. Once a change to a rule has succeeded, the former rule deletes nothing, even through a leader that has stalled.
//  2. No step of the calendar makes anything expire early.
//  3. A rule passes over what an import has yet to hand to clients, and what it cannot change holds up nothing else.
package lifecycle

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/table"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wait"
)

const (
	reviewInterval = 3 * time.Second

	// A rule's next pass begins after a tenth of its shortest age, or a day if that is sooner.
	passesPerAge    = 10
	maxPassInterval = 24 * time.Hour
)

// Runner applies the accounts' expiry rules. The leading coordinator runs one. It only directs the work: each
// step finds what is due at a range's owner, and a pass takes as many ranges at a time as there are servers.
type Runner struct {
	Executor  partition.Executor
	Format    *format.Gate              // Nil for the newest.
	Servers   func(context.Context) int // Nil for one.
	Bookmarks *Bookmarks                // Nil if a new leader is to begin every pass again.
	Log       *slog.Logger

	Publish func(Report) // If set, it is given one at each review.
}

// Report says which rules do not do their work.
type Report struct {
	Held    []string // The accounts that have rules which wait for an operator.
	Stalled []string // A sentence for each other rule, in order.
}

// rule is one for a container's blobs, or for a table's entities. It is comparable.
type rule interface {
	ages() []time.Duration
	describe() (deletes string, where []any)
	subject() string

	// divide returns the places at which further ranges begin, of those that can be swept side by side.
	divide(ctx context.Context, s sweeper) ([][]byte, error)

	// sweep takes one step from a place, and returns where to go on. That is empty at first and at last.
	// After an error that is a catalog.PassedOver, the step has done all else, and the next one may follow.
	sweep(ctx context.Context, s sweeper, from []byte) (next []byte, deleted int64, err error)
}

// sweeper is what a step works with.
type sweeper struct {
	executor partition.Executor
	known    account.Snapshot
	account  string
	format   *format.Gate
}

// catalog has an empty cache, so that all its commands go by what the step knows.
func (s sweeper) catalog(service catalog.Service) *catalog.Catalog {
	return catalog.ForJob(service, s.known.ForJob(s.executor, s.account))
}

// placesIn returns where ranges begin among those of a name's keys that have a prefix.
func (s sweeper) placesIn(ctx context.Context, service catalog.Service, name string, prefix []byte) (places [][]byte, _ error) {
	place, err := s.catalog(service).Resolve(ctx, s.account, name)
	if err != nil {
		return nil, err
	}
	for _, start := range partition.Boundaries(s.executor, keys.Prefixed(slices.Concat(place.Prefix, prefix))) {
		places = append(places, start[len(place.Prefix):])
	}
	return places, nil
}

type blobRule blob.Rule

func (r blobRule) ages() []time.Duration { return []time.Duration{r.BlobAge, r.VersionAge, r.CoolAge} }

func (r blobRule) describe() (deletes string, where []any) {
	return "blobs", []any{"container", r.Container, "prefix", r.Prefix}
}

func (r blobRule) subject() string { return r.Container + "/" + r.Prefix }

func (r blobRule) divide(ctx context.Context, s sweeper) ([][]byte, error) {
	if r.Container == blob.FeedContainer { // Whether a file goes depends on the next.
		return nil, nil
	}
	return s.placesIn(ctx, catalog.Containers, r.Container, keys.AppendEscaped(nil, r.Prefix))
}

func (r blobRule) sweep(ctx context.Context, s sweeper, from []byte) (next []byte, deleted int64, err error) {
	return blob.Container{Catalog: s.catalog(catalog.Containers), Account: s.account, Name: r.Container, Protections: s.known, Format: s.format}.Sweep(ctx, blob.Rule(r), from)
}

type rowRule account.RowRule

func (r rowRule) ages() []time.Duration { return []time.Duration{r.Age} }

func (r rowRule) describe() (deletes string, where []any) { return "entities", []any{"table", r.Table} }

func (r rowRule) subject() string { return "the table " + r.Table }

func (r rowRule) divide(ctx context.Context, s sweeper) ([][]byte, error) {
	return s.placesIn(ctx, catalog.Tables, r.Table, nil)
}

func (r rowRule) sweep(ctx context.Context, s sweeper, from []byte) (next []byte, deleted int64, err error) {
	err = s.catalog(catalog.Tables).With(ctx, s.account, r.Table, func(place *catalog.Place) (err error) {
		if s.known.Version < place.Settings {
			return account.ErrOutdated
		}
		next, deleted, err = table.At(place).Sweep(ctx, account.RowRule(r).Cutoff(s.known, s.account), from)
		return err
	})
	return next, deleted, err
}

func rulesOf(jobs account.Jobs) (rules []rule) {
	for _, one := range jobs.BlobRules {
		rules = append(rules, blobRule(one))
	}
	for _, one := range jobs.RowRules {
		rules = append(rules, rowRule(one))
	}
	return rules
}

type accountRule struct {
	account string
	rule
}

// Run begins the passes that are due, until ctx ends.
func (l Runner) Run(ctx context.Context) {
	s := sweeper{executor: l.Executor, format: l.Format}
	var offset account.CalendarWatch
	steps, passes := semaphore.NewWeighted(allSteps), map[accountRule]*pass{}
	for wait.Sleep(ctx, reviewInterval) == nil {
		if l.refresh(ctx, &s.known) != nil {
			continue
		}
		if err := offset.Review(ctx, l.Executor, s.known); err != nil {
			l.Log.Debug("the calendar's offset cannot be stored at present", "error", err)
		}
		passes = passesOf(s.known, passes)
		l.Bookmarks.keepOnly(maps.Keys(passes))
		if l.Publish != nil {
			l.Publish(Report{s.known.WithHeldRules(), stalledAmong(passes)})
		}
		for rule, p := range passes {
			if p.beginIfDue(s.known.RunTime()) {
				s.account = rule.account
				go p.run(ctx, l, s, steps)
			}
		}
	}
}

func (l Runner) refresh(ctx context.Context, known *account.Snapshot) error {
	fresh, err := account.Load(ctx, l.Executor, *known)
	if err == nil {
		*known = fresh
	}
	return err
}

// passesOf returns one for each rule, which is the earlier one if there was any.
func passesOf(s account.Snapshot, earlier map[accountRule]*pass) map[accountRule]*pass {
	passes := map[accountRule]*pass{}
	for name, jobs := range s.AllJobs {
		for _, rule := range rulesOf(jobs) {
			key := accountRule{name, rule}
			passes[key] = earlier[key]
			if passes[key] == nil {
				passes[key] = &pass{accountRule: key}
			}
		}
	}
	return passes
}

// stalledAmong names only the first few.
func stalledAmong(passes map[accountRule]*pass) (sentences []string) {
	const most = 10
	for _, p := range passes {
		if obstacle := p.obstacle(); obstacle != nil {
			sentences = append(sentences, fmt.Sprintf("The rule of %s for %s leaves data that is due: %v.", p.account, p.subject(), obstacle))
		}
	}
	slices.Sort(sentences)
	return sentences[:min(len(sentences), most)]
}

func passInterval(rule rule) time.Duration {
	interval := maxPassInterval
	for _, age := range rule.ages() {
		if age > 0 {
			interval = min(interval, age/passesPerAge)
		}
	}
	return interval
}
