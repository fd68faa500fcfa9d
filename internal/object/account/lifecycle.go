package account

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"strake/internal/format"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wait"
)

const (
	// A rule's next pass begins after a tenth of its shortest age, or a day if that is sooner.
	passesPerAge    = 10
	maxPassInterval = 24 * time.Hour
)

// Lifecycle applies the accounts' expiry rules. The leading coordinator runs one. It only directs the work: each
// step finds what is due at a range's owner, and a pass takes as many ranges at a time as there are servers.
type Lifecycle struct {
	Executor  partition.Executor
	Format    *format.Gate              // Nil for the newest.
	Servers   func(context.Context) int // Nil for one.
	Bookmarks *Bookmarks                // Nil if a new leader is to begin every pass again.
	Log       *slog.Logger
}

// rule is one for a container's blobs, or for a table's entities. It is comparable.
type rule interface {
	ages() []time.Duration
	describe() (deletes string, where []any)

	// divide returns the places at which further ranges begin, of those that can be swept side by side.
	divide(ctx context.Context, s sweeper) ([][]byte, error)

	// sweep takes one step from a place, and returns where to go on. That is empty at first and at last.
	sweep(ctx context.Context, s sweeper, from []byte) (next []byte, deleted int64, err error)
}

// sweeper is what a step works with.
type sweeper struct {
	containers, tables *catalog.Catalog
	executor           partition.Executor
	known              Snapshot
	account            string
	format             *format.Gate
}

// placesIn returns where ranges begin among those of a name's keys that have a prefix.
func (s sweeper) placesIn(ctx context.Context, names *catalog.Catalog, name string, prefix []byte) (places [][]byte, _ error) {
	place, err := names.Resolve(ctx, s.account, name)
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

func (r blobRule) divide(ctx context.Context, s sweeper) ([][]byte, error) {
	if r.Container == blob.FeedContainer { // Whether a file goes depends on the next.
		return nil, nil
	}
	return s.placesIn(ctx, s.containers, r.Container, keys.AppendEscaped(nil, r.Prefix))
}

func (r blobRule) sweep(ctx context.Context, s sweeper, from []byte) (next []byte, deleted int64, err error) {
	return blob.Container{Catalog: s.containers, Account: s.account, Name: r.Container, Protections: s.known, Format: s.format}.Sweep(ctx, blob.Rule(r), from)
}

func (r record) rules() (rules []rule) {
	if !r.link().Standing.Role.TakesWrites() {
		return nil
	}
	for _, one := range slices.Concat(r.Rules, r.Events.feedRules()) {
		rules = append(rules, blobRule(one))
	}
	for _, one := range r.RowRules {
		rules = append(rules, one)
	}
	return rules
}

type accountRule struct {
	account string
	rule
}

// Run begins the passes that are due, until ctx ends.
func (l Lifecycle) Run(ctx context.Context) {
	s := sweeper{containers: catalog.New(catalog.Containers, l.Executor), tables: catalog.New(catalog.Tables, l.Executor), executor: l.Executor, format: l.Format}
	var calendar calendarWatch
	steps, passes := semaphore.NewWeighted(allSteps), map[accountRule]*pass{}
	for wait.Sleep(ctx, reviewInterval) == nil {
		if l.refresh(ctx, &s.known) != nil {
			continue
		}
		if err := calendar.review(ctx, Registry{Executor: l.Executor}, s.known); err != nil {
			l.Log.Debug("the calendar's offset cannot be stored at present", "error", err)
		}
		passes = s.known.passes(passes)
		l.Bookmarks.keepOnly(maps.Keys(passes))
		for rule, p := range passes {
			if p.beginIfDue(s.known.now) {
				s.account = rule.account
				go p.run(ctx, l, s, steps)
			}
		}
	}
}

var errOutdated = errors.New("the account's rules or protection may have changed")

// SettingsSince implements blob.Protections. It fails rather than look again, since the rule that is being applied may have gone too.
func (s Snapshot) SettingsSince(_ context.Context, account string, version uint64) (blob.Settings, error) {
	if s.Version < version {
		return blob.Settings{}, errOutdated
	}
	r, _ := s.find(account)
	return blob.Settings{Protection: r.Protection, Watches: r.Events.Watches()}, nil
}

func (l Lifecycle) refresh(ctx context.Context, known *Snapshot) error {
	fresh, err := Load(ctx, l.Executor, *known)
	if err == nil {
		*known = fresh
	}
	return err
}

// passes returns one for each rule, which is the earlier one if there was any.
func (s Snapshot) passes(earlier map[accountRule]*pass) map[accountRule]*pass {
	passes := map[accountRule]*pass{}
	for _, r := range s.records {
		for _, rule := range r.rules() {
			key := accountRule{r.Name, rule}
			passes[key] = earlier[key]
			if passes[key] == nil {
				passes[key] = &pass{accountRule: key}
			}
		}
	}
	return passes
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
