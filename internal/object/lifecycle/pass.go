package lifecycle

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wait"
)

const (
	// The steps of all passes share allSteps, and each takes one server's part of it.
	allSteps = 1 << 20

	// bookmarkInterval is how much of a pass a new leader may have to repeat, besides the ranges that were under way.
	bookmarkInterval = 10 * time.Second

	// A range whose steps have failed for rangeTimeout is left to the next pass, which could not begin while it lasted.
	rangeTimeout = 2 * time.Minute
)

// pass is one rule's way through its container or table.
type pass struct {
	accountRule

	mu      sync.Mutex
	running bool
	dueAt   time.Time       // In run time.
	left    []keys.Interval // Of each range, in order. One that has been swept is empty.
	deleted int64
	savedAt time.Time

	passedOver, passedOverBefore error // Why this pass, and the last one that ended, left something that was due.
}

func (p *pass) obstacle() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return cmp.Or(p.passedOver, p.passedOverBefore)
}

func (p *pass) notePassedOver(reason error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.passedOver = reason
}

func (p *pass) beginIfDue(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running || now.Before(p.dueAt) {
		return false
	}
	p.running, p.deleted, p.savedAt = true, 0, time.Now()
	return true
}

// run goes on from the pass's bookmark, if it has one, until all is swept or the rule has gone.
func (p *pass) run(ctx context.Context, l Runner, s sweeper, steps *semaphore.Weighted) {
	deletes, where := p.describe()
	l.Log = l.Log.With("account", p.account).With(where...)
	places, err := p.divide(ctx, s)
	if err == nil {
		err = p.sweepRanges(ctx, l, s, steps, places)
	}
	if err == nil {
		l.Bookmarks.set(p.accountRule, nil)
		err = l.refresh(ctx, &s.known)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.running = false
	if p.deleted > 0 {
		l.Log.Info("a rule has expired "+deletes, "deleted", p.deleted)
	}
	if isMissing(err) {
		p.passedOver, p.passedOverBefore = nil, nil
	}
	if err != nil {
		l.Log.Debug("a rule cannot be applied at present", "error", err)
		return
	}
	p.passedOver, p.passedOverBefore = nil, p.passedOver
	p.dueAt = s.known.RunTime().Add(passInterval(p.rule))
}

func (p *pass) sweepRanges(ctx context.Context, l Runner, s sweeper, steps *semaphore.Weighted, places [][]byte) error {
	from, servers := l.Bookmarks.get(p.accountRule), 1
	if l.Servers != nil {
		servers = max(1, l.Servers(ctx))
	}
	p.left = nil
	for _, end := range append(places, nil) {
		if part := (keys.Interval{Start: from, End: end}); !part.Empty() {
			p.left, from = append(p.left, part), end
		}
	}
	ranges, ctx := errgroup.WithContext(ctx)
	ranges.SetLimit(servers)
	for i, part := range slices.Clone(p.left) {
		ranges.Go(func() error {
			for s, workedAt := s, time.Now(); ; {
				if err := steps.Acquire(ctx, int64(allSteps/servers)); err != nil {
					return err
				}
				next, deleted, err := p.step(ctx, l, &s, part.Start)
				steps.Release(int64(allSteps / servers))
				if err != nil && err != errRuleEnded && ctx.Err() == nil && time.Since(workedAt) >= rangeTimeout {
					next, err = nil, catalog.PassedOver{Reason: err}
				}
				if reason, passedOver := err.(catalog.PassedOver); passedOver {
					p.notePassedOver(reason)
					err = nil
				}
				if err == nil {
					part, workedAt = rest(part, next), time.Now()
				}
				p.note(l.Bookmarks, i, part, deleted)
				if part.Empty() || err == errRuleEnded {
					return err
				} else if err != nil { // The other ranges go on meanwhile.
					l.Log.Debug("a rule cannot be applied at present", "error", err)
					_ = wait.Sleep(ctx, reviewInterval)
				}
			}
		})
	}
	return ranges.Wait()
}

// rest is what a step has left of a part.
func rest(part keys.Interval, next []byte) keys.Interval {
	if len(next) == 0 {
		return keys.Interval{Start: []byte{0}, End: []byte{0}}
	}
	return keys.Interval{Start: bytes.Clone(next), End: part.End}
}

var errRuleEnded = errors.New("the rule is no longer in force")

// step reads the accounts first. If a rule or the protection changes during it, account.Registry.Enforce ends it.
func (p *pass) step(ctx context.Context, l Runner, s *sweeper, from []byte) (next []byte, deleted int64, err error) {
	if err := l.refresh(ctx, &s.known); err != nil {
		return nil, 0, err
	}
	if jobs, err := s.known.JobsOf(p.account); err != nil || !slices.Contains(rulesOf(jobs), p.rule) {
		return nil, 0, errRuleEnded
	}
	if next, deleted, err = p.sweep(ctx, *s, from); isMissing(err) {
		return nil, deleted, nil
	}
	return next, deleted, err
}

// isMissing reports whether the rule's container or table has gone, and with it all that was due.
func isMissing(err error) bool {
	refusal, refused := errors.AsType[*partition.Refusal](err)
	return refused && (refusal.Code == catalog.Containers.NotFound || refusal.Code == catalog.Tables.NotFound)
}

func (p *pass) note(bookmarks *Bookmarks, i int, left keys.Interval, deleted int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.left[i], p.deleted = left, p.deleted+deleted
	if time.Since(p.savedAt) < bookmarkInterval {
		return
	}
	if first := slices.IndexFunc(p.left, func(part keys.Interval) bool { return !part.Empty() }); first >= 0 {
		bookmarks.set(p.accountRule, p.left[first].Start)
		p.savedAt = time.Now()
	}
}
