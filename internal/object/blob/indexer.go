package blob

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"strake/internal/object/catalog"
	"strake/internal/object/tagindex"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wait"
)

const (
	// indexerInterval is how often an Indexer asks for a turn at one account.
	indexerInterval = 15 * time.Second

	// collectionSlice is how long a turn spends on dead entries, and how long an Indexer spends on those that a search has met.
	collectionSlice = 4 * time.Second

	// minExcess is how many more of a search's candidates must have failed than matched, before their entries are collected out of turn.
	minExcess = 64

	// hintRest is the least time between the hints that an Indexer follows.
	hintRest = time.Second

	containersPerPage = 1000
	attemptsPerStep   = 3
)

// Indexer builds the tag indexes of containers that lack them, and retires dead entries. Each front-end runs one, and they
// take turns at each account. It sends one step at a time, and rests after each for as long as that took.
type Indexer struct {
	catalog  *catalog.Catalog
	executor partition.Executor
	log      *slog.Logger
	hints    chan indexHint
}

// indexHint is what a search has found wanting: some entries of a container, or else an index.
type indexHint struct {
	account, container string
	entries            keys.Interval
}

// NewIndexer returns one that has yet to be run.
func NewIndexer(executor partition.Executor, log *slog.Logger) *Indexer {
	return &Indexer{catalog.New(catalog.Containers, executor), executor, log, make(chan indexHint, 1)}
}

// Notice is shown each search as it ends. It never waits, and may be called on nil.
func (x *Indexer) Notice(s *Search) {
	if x == nil || !s.lacksIndex && s.excess < minExcess {
		return
	}
	hint := indexHint{account: s.Container.Account}
	if !s.lacksIndex {
		hint.container, hint.entries = s.Container.Name, s.checked
	}
	hint.account, hint.container = strings.Clone(hint.account), strings.Clone(hint.container) // They lie in the request's memory.
	select {
	case x.hints <- hint:
	default:
	}
}

// Run works until ctx ends.
func (x *Indexer) Run(ctx context.Context, accounts func() []string) {
	ticker := time.NewTicker(indexerInterval)
	defer ticker.Stop()
	for next := rand.Uint32(); ; {
		var err error
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			next++
			if all := accounts(); len(all) > 0 {
				err = x.tend(ctx, all[next%uint32(len(all))], takeIfDue)
			}
		case hint := <-x.hints:
			err = errors.Join(x.follow(ctx, hint), wait.Sleep(ctx, hintRest))
		}
		if err != nil && refusalCode(err) != notYourTurn {
			x.log.Debug("cannot keep up the tag indexes at present", "error", err)
		}
	}
}

func (x *Indexer) container(account, name string) Container {
	return Container{Catalog: x.catalog, Account: account, Name: name}
}

func (x *Indexer) follow(ctx context.Context, hint indexHint) error {
	if hint.container == "" {
		return x.tend(ctx, hint.account, takeNow)
	}
	_, err := x.collect(ctx, x.container(hint.account, hint.container), hint.entries, time.Now().Add(collectionSlice))
	return err
}

// paced takes a step, again if it fails without a refusal, and rests after each attempt.
func paced(ctx context.Context, step func() error) (err error) {
	for range attemptsPerStep {
		began := time.Now()
		err = step()
		if wait.Sleep(ctx, time.Since(began)) != nil || !isFailure(err) {
			break
		}
	}
	return err
}

// tend takes a turn at an account, if it can have one. That finishes every build, and then collects for a while.
func (x *Indexer) tend(ctx context.Context, account string, action turnAction) error {
	if some, _, err := x.catalog.List(ctx, account, "", "", 1); len(some) == 0 {
		return err
	}
	turn := &indexTurn{holder: rand.Uint64() | 1}
	if err := turn.send(ctx, x.executor, account, action); err != nil {
		return err
	}
	err := x.buildAll(ctx, account, turn)
	if refusalCode(err) == notYourTurn {
		return err
	}
	return errors.Join(err, x.collectSome(ctx, account, turn), turn.send(ctx, x.executor, account, endTurn))
}

// eachContainer calls visit for an account's containers from a name on, until that reports false.
func (x *Indexer) eachContainer(ctx context.Context, account, from string, visit func(*catalog.Entry) bool) error {
	for {
		entries, next, err := x.catalog.List(ctx, account, "", from, containersPerPage)
		for i := range entries {
			if !visit(&entries[i]) {
				return nil
			}
		}
		if err != nil || next == "" {
			return err
		}
		from = next
	}
}

// buildAll goes on past a build that fails, so that a lost range holds up only its own container. It leaves that build for the next turn to continue.
func (x *Indexer) buildAll(ctx context.Context, account string, turn *indexTurn) error {
	var failure error
	earlier, unfinished := turn.build, indexBuild{}
	err := x.eachContainer(ctx, account, "", func(entry *catalog.Entry) bool {
		policy, err := parsePolicy(entry.Policy)
		if err == nil && needsBuild(entry, policy.TagIndex, turn.leastVersion) {
			turn.build = earlier
			err = x.build(ctx, x.container(account, entry.Name), turn)
		}
		if err != nil && len(turn.build.from) > 0 {
			unfinished = turn.build
		}
		failure = cmp.Or(err, failure)
		return refusalCode(err) != notYourTurn && ctx.Err() == nil
	})
	if err == nil {
		turn.build = unfinished
	}
	return cmp.Or(failure, err)
}

func (x *Indexer) build(ctx context.Context, t Container, turn *indexTurn) error {
	err := paced(ctx, func() (err error) {
		turn.build, err = t.beginBuild(ctx, turn.build)
		return err
	})
	for done := false; err == nil && !done; {
		err = paced(ctx, func() (err error) {
			if err := turn.send(ctx, x.executor, t.Account, keepTurn); err != nil {
				return err
			}
			done, err = t.continueBuild(ctx, &turn.build)
			return err
		})
	}
	if err == nil {
		x.log.Info("a container's tags have been indexed", "account", t.Account, "container", t.Name)
	}
	return err
}

func (x *Indexer) collectSome(ctx context.Context, account string, turn *indexTurn) error {
	until, left := time.Now().Add(collectionSlice), tagindex.Everything
	var failure error
	err := x.eachContainer(ctx, account, turn.collecting, func(entry *catalog.Entry) bool {
		if entry.Name != turn.collecting {
			turn.collecting, turn.collectFrom = entry.Name, nil
		}
		var err error
		left, err = x.collect(ctx, x.container(account, entry.Name), keys.Interval{Start: turn.collectFrom, End: left.End}, until)
		if err != nil { // The next pass tries this container again.
			failure, left.Start = err, left.End
		}
		turn.collectFrom = left.Start
		return left.Empty()
	})
	if err == nil && time.Now().Before(until) {
		turn.collecting, turn.collectFrom = "", nil
	}
	return cmp.Or(failure, err)
}

// collect retires dead entries until a time, and returns those that it has not come to.
func (x *Indexer) collect(ctx context.Context, t Container, left keys.Interval, until time.Time) (_ keys.Interval, err error) {
	for err == nil && !left.Empty() && time.Now().Before(until) {
		err = paced(ctx, func() (err error) {
			left, err = t.collectEntries(ctx, left)
			return err
		})
	}
	return left, err
}
