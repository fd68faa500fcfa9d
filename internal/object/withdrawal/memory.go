package withdrawal

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/base"
	"strake/internal/format"
	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	refreshInterval = 3 * time.Second

	// A request waits so long for its note to be stored. Otherwise a later refresh does that.
	storeTimeout = time.Second

	// After a loss, each refresh compares so many resources with their notes.
	checksPerRefresh, checksAtOnce = 128, 8
)

// Config is what a Memory needs.
type Config struct {
	Executor partition.Executor
	Format   *format.Gate
	Log      *slog.Logger
	File
}

// File carries a Memory across restarts, and says whose it is. Any field may be left out.
type File struct {
	Node      string
	IsRemoved func(node string) bool

	Saved map[string][]Note       // By account.
	Save  func(map[string][]Note) // It must not block.
}

// Memory is a front-end's copy of all the notes. It is safe for concurrent use.
type Memory struct {
	config Config

	mu        sync.Mutex
	notes     map[string][]Note // A list is replaced, and never changed.
	loaded    versions
	unstored  map[string]bool   // The accounts whose rows may lack some.
	unchecked map[Resource]bool // Those whose stored rules may have gone back.
	untended  map[string]bool   // The accounts that are due for keepHorizon.

	warnedAt base.Ticks // Only Run uses it.
}

// NewMemory makes one, which is kept current while Run runs.
func NewMemory(config Config) *Memory {
	m := &Memory{config: config, notes: map[string][]Note{}, unstored: map[string]bool{}, unchecked: map[Resource]bool{}, untended: map[string]bool{}}
	for account, notes := range config.Saved {
		m.notes[account], m.unstored[account] = notes, true
	}
	return m
}

// Run exchanges notes with the cluster, and mends the rules that have gone back, until ctx ends.
func (m *Memory) Run(ctx context.Context) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; pause = wait.UntilTick(refreshInterval) {
		if err := m.refresh(ctx); err != nil {
			m.config.Log.Debug("cannot look after withdrawn access at present", "error", err)
		}
	}
}

func (m *Memory) refresh(ctx context.Context) error {
	if !m.config.Format.AtLeast(format.V8) {
		return nil
	}
	if err := m.load(ctx); err != nil {
		return err
	}
	m.mu.Lock()
	least, accounts, unstored := m.loaded.least, len(m.notes), len(m.unstored)
	m.mu.Unlock()
	err := workOff(&m.mu, m.unstored, func(account string) error { return Add(ctx, m.config.Executor, account, m.notesOf(account)) })
	if err == nil && accounts > 0 && unstored <= checksPerRefresh {
		m.answerRollCall(ctx, base.Ticks(least))
	}
	return errors.Join(err,
		workOff(&m.mu, m.unchecked, func(r Resource) error { return m.mend(ctx, r) }),
		workOff(&m.mu, m.untended, func(account string) error { return m.keepHorizon(ctx, account) }))
}

// workOff takes some items, at random, from a set that mu guards. Those for which do fails are put back.
func workOff[T comparable](mu *sync.Mutex, set map[T]bool, do func(T) error) error {
	var items []T
	mu.Lock()
	for item := range set {
		if len(items) == checksPerRefresh {
			break
		}
		items = append(items, item)
		delete(set, item)
	}
	mu.Unlock()
	var working errgroup.Group
	working.SetLimit(checksAtOnce)
	for _, item := range items {
		working.Go(func() error {
			err := do(item)
			if err != nil {
				mu.Lock()
				defer mu.Unlock()
				set[item] = true
			}
			return err
		})
	}
	return working.Wait()
}

func (m *Memory) load(ctx context.Context) error {
	m.mu.Lock()
	known := m.loaded
	m.mu.Unlock()
	v, changed, err := list(ctx, m.config.Executor, known.latest)
	afterLoss := v.least != known.least || v.latest < known.latest
	if err == nil && afterLoss && known.latest != 0 {
		v, changed, err = list(ctx, m.config.Executor, 0)
	}
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loaded = v
	if afterLoss {
		for account, notes := range m.notes {
			m.unstored[account] = true
			m.checkLaterLocked(account, notes, nil)
		}
	}
	for account, stored := range changed {
		if v.least > 0 { // Another front-end may have stored them again.
			m.checkLaterLocked(account, stored, m.notes[account])
		}
		m.notes[account], m.unstored[account] = merge(m.notes[account], stored), true
		if account != rollAccount && needsTending(m.notes[account]) {
			m.untended[account] = true
		}
		if reflect.DeepEqual(m.notes[account], stored) {
			delete(m.unstored, account)
		}
	}
	if len(changed) > 0 {
		m.saveLocked()
	}
	return nil
}

func (m *Memory) checkLaterLocked(account string, notes, except []Note) {
	if account == rollAccount {
		return
	}
	ranks := map[Resource]base.Ticks{}
	for _, n := range except {
		ranks[Resource{n.Service, account, n.Name}] = n.Rank
	}
	for _, n := range notes {
		if of := (Resource{n.Service, account, n.Name}); n.Rank > ranks[of] && (n.voidsEarlier() || n.isMark()) {
			m.untended[account] = true
		} else if n.Rank > ranks[of] {
			m.unchecked[of] = true
		}
	}
}

func (m *Memory) saveLocked() {
	if m.config.Save != nil {
		m.config.Save(maps.Clone(m.notes))
	}
}

func (m *Memory) find(r Resource) (_ Note, found bool) {
	notes := m.notesOf(r.Account)
	if i := slices.IndexFunc(notes, func(n Note) bool { return n.Name == r.Name && n.Service == r.Service }); i >= 0 {
		return notes[i], true
	}
	return Note{}, false
}

// add cannot fail, so that access can be withdrawn while the accounts' range is out of reach.
func (m *Memory) add(ctx context.Context, account string, n Note) {
	if earlier := m.notesOf(account); len(earlier) > 0 { // The range's term may have gone back, and its time be behind the horizon.
		n.Term, n.Rank = max(n.Term, earlier[0].Term), max(n.Rank, earlier[0].Rank+1)
	}
	m.store(ctx, account, n)
}

func (m *Memory) store(ctx context.Context, account string, n Note) {
	m.mu.Lock()
	m.notes[account], m.unstored[account] = merge(m.notes[account], []Note{n}), true
	m.saveLocked()
	m.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_ = Add(ctx, m.config.Executor, account, []Note{n})
}

// Narrow returns rules that have just been read, without what has come back. It must come before they admit anybody.
func (m *Memory) Narrow(ctx context.Context, executor partition.Executor, r Resource, rules access.Rules, setAt base.Ticks) (access.Rules, error) {
	if !rules.Grants() || !m.config.Format.AtLeast(format.V8) {
		return rules, nil
	}
	kept, state, err := m.limitOf(ctx, executor, r)
	if note, _ := m.find(r); err == nil && state.inDoubt && note.Least < state.least {
		return access.Rules{}, errUnheard
	}
	if err != nil || kept == nil {
		return rules, err
	}
	left, narrowed := kept.Narrow(rules, setAt)
	if narrowed {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.unchecked[r] = true
	}
	return left, nil
}

// limitOf returns what a resource's earlier rules may still grant, or nil if they cannot have come back.
func (m *Memory) limitOf(ctx context.Context, executor partition.Executor, r Resource) (*access.Kept, rangeState, error) {
	for {
		horizon := horizonOf(m.notesOf(r.Account))
		state, err := r.readRange(ctx, executor)
		m.mu.Lock()
		isBehind := state.least > m.loaded.least
		m.mu.Unlock()
		if err == nil && isBehind {
			err = m.load(ctx)
		}
		state.inDoubt = len(m.unheard(state.least)) > 0
		switch note, found := m.find(r); {
		case err != nil || state.least == 0:
		case state.predates(horizon):
			return &access.Kept{At: state.now}, state, nil
		case horizonOf(m.notesOf(r.Account)) != horizon:
			continue
		case found:
			return &note.Kept, state, nil
		}
		return nil, state, err
	}
}

// mend withdraws again from the stored rules what has come back.
func (m *Memory) mend(ctx context.Context, r Resource) error {
	note, found := m.find(r)
	if !found && horizonOf(m.notesOf(r.Account)) == 0 {
		return nil
	}
	kept, state, err := m.limitOf(ctx, m.config.Executor, r)
	if err != nil {
		return err
	}
	rules, setAt, err := r.read(ctx, m.config.Executor)
	if _, narrowed := cmp.Or(kept, new(access.Kept)).Narrow(rules, setAt); narrowed && kept != nil {
		if err := r.narrow(ctx, m.config.Executor, *kept); err != nil {
			return err
		}
		m.config.Log.Warn("access rules have gone back to an earlier state; what had been withdrawn since is withdrawn again", "account", r.Account, "service", r.Service, "name", r.Name)
	}
	if err == nil && state.now < note.Kept.At { // The range's time has gone back, so the note would take from rules that are yet to be set.
		note.Kept.At, note.Rank = state.now, note.Rank+1
		m.add(ctx, r.Account, note)
	}
	return err
}

// Change says what a request does to a resource.
type Change int

// Changes.
const (
	Redates  Change = iota // It creates a private container, or gives it a new ETag, and withdraws nothing.
	Deletes                // The resource goes.
	Replaces               // It sets the rules.
)

// Around runs a change, and notes what that has left. A nil Memory only runs it.
func (m *Memory) Around(ctx context.Context, r Resource, change Change, run func() error) error {
	if m == nil || !m.config.Format.AtLeast(format.V8) {
		return run()
	}
	ctx = partition.WithCaller(ctx, nil)
	before, setAt, err := r.read(ctx, m.config.Executor)
	if err == nil {
		_, err = m.Narrow(ctx, m.config.Executor, r, before, setAt) // It loads the notes, if they may be behind.
	}
	if err == nil || err == errUnheard && change != Redates {
		err = m.mend(ctx, r) // Rules that have come back would seem new afterwards.
	}
	if err == nil && change != Redates {
		err = m.awaitHorizon(ctx, r)
	}
	if _, refused := errors.AsType[*partition.Refusal](err); refused {
		return err
	} else if err != nil {
		return rpc.Errorf(rpc.Unavailable, "the access rules of %s cannot be read: %v", r.Name, err)
	}
	earlier, _ := m.find(r)
	// Even a change that finds nothing to do makes a note, since an attempt that failed may have done it.
	outcome := run()
	if change == Deletes && outcome != nil && r.unlessMissing(outcome) == nil { // Only a note can say what it granted.
		brief, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		_ = m.load(brief) // The copy has all but the latest.
		earlier, _ = m.find(r)
	}
	mayHaveGranted := before.Grants() || earlier.Kept.Public != access.Private || len(earlier.Kept.Policies) > 0
	replaced, deleted := change == Replaces && outcome == nil, change == Deletes && mayHaveGranted && r.unlessMissing(outcome) == nil
	if !replaced && !deleted {
		return outcome
	}
	state, rangeErr := r.readRange(ctx, m.config.Executor)
	after, _, err := r.read(ctx, m.config.Executor)
	if err := errors.Join(rangeErr, err); err != nil {
		return rpc.Errorf(rpc.Unknown, "%s has been changed, but a recovery would not know of that: %v", r.Name, err)
	}
	if notes := m.notesOf(r.Account); len(notes) > 0 && state.now <= notes[0].Rank { // Only the other notes can give it its rank.
		brief, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		_ = m.load(brief)
	}
	m.add(ctx, r.Account, Note{r.Service, r.Name, after.KeptAt(state.now), state.term, max(state.now, state.mark+1), state.least}) // A mark that came first must not stand for this change.
	return outcome
}
