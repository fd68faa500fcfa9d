package account

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/wait"
)

// An account's keys are those in its row. A front-end's configuration gives an account its first keys, and has no say
// after that. It may go on naming keys that have been replaced. Any other difference is an edit that would have no effect,
// though its author believes that a key has ended. So the front-end does not start.

var (
	// ErrKeysDiffer is wrapped by the error of a front-end that must stop.
	ErrKeysDiffer = errors.New("node.toml disagrees with the cluster")

	// ErrSeeded says that a snapshot is out of date.
	ErrSeeded = errors.New("the keys in this node's configuration have just been stored")
)

// Configuration is the accounts in a front-end's node.toml.
type Configuration struct {
	executor partition.Executor
	accounts []Account
	earlier  EarlierKeys
	log      *slog.Logger
	accepted chan struct{} // Closed once Check has succeeded.
	stored   chan struct{} // Closed once the rows have also had what that left to Run.
	wanted   wait.Signal

	mu      sync.Mutex
	owed    map[string]bool // The accounts that Run is to store, and whether each has been found closed.
	storing bool            // Run has taken some of them.
}

// NewConfiguration returns one that has yet to be checked.
func NewConfiguration(executor partition.Executor, accounts []Account, earlier EarlierKeys, log *slog.Logger) *Configuration {
	return &Configuration{
		executor: executor, accounts: accounts, earlier: earlier, log: log,
		accepted: make(chan struct{}), stored: make(chan struct{}), wanted: wait.NewSignal(), owed: map[string]bool{},
	}
}

// Check must succeed before the front-end admits anybody by a snapshot. If it has changed the rows it fails with
// ErrSeeded. It is for one goroutine.
//
// It writes only to seed an open account. The rest it leaves to Run, since reads must go on while the rows cannot be written.
func (c *Configuration) Check(ctx context.Context, s Snapshot) (err error) {
	var unseeded, owed []Account
	for _, a := range c.accounts { // A file that is refused for one account seeds no other.
		old, _ := s.find(a.Name)
		switch _, err := c.reconcile(s, a, false); {
		case err == errUnchanged:
		case err != nil:
			return err
		case old.awaitsSeed() && !s.IsClosed(a.Name):
			unseeded = append(unseeded, a)
		default:
			owed = append(owed, a)
		}
	}
	registry := Registry{Executor: c.executor}.ForManyChanges()
	for _, a := range unseeded {
		if err := c.store(ctx, registry, a, false); err != nil {
			return err
		}
	}
	if len(unseeded) > 0 {
		return ErrSeeded
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range owed {
		c.owed[a.Name] = c.owed[a.Name] || s.IsClosed(a.Name)
	}
	if !wait.Closed(c.accepted) {
		c.warnOfUnusedKeys(s)
		close(c.accepted)
	}
	c.reviewOwedLocked()
	return nil
}

func (c *Configuration) store(ctx context.Context, registry Registry, a Account, wasClosed bool) error {
	_, err := registry.change(ctx, a.Name, func(s Snapshot) (record, error) { return c.reconcile(s, a, wasClosed) })
	if err == errUnchanged {
		return nil
	}
	return err
}

func (c *Configuration) reviewOwedLocked() {
	if len(c.owed) > 0 {
		c.wanted.Notify()
	} else if !c.storing && !wait.Closed(c.stored) {
		close(c.stored)
	}
}

// Run stores what Check has left to it, until ctx ends.
func (c *Configuration) Run(ctx context.Context) {
	for wait.For(ctx, c.wanted) {
		if err := c.storeOwed(ctx); err != nil {
			c.log.Debug("the keys in node.toml cannot be noted at present", "error", err)
			_ = wait.Sleep(ctx, reopenPause)
		}
	}
}

func (c *Configuration) storeOwed(ctx context.Context) (err error) {
	c.mu.Lock()
	owed := c.owed
	c.owed, c.storing = map[string]bool{}, true
	c.mu.Unlock()
	registry := Registry{Executor: c.executor}.ForManyChanges()
	for _, a := range c.accounts {
		if wasClosed, isOwed := owed[a.Name]; isOwed && err == nil {
			err = c.store(ctx, registry, a, wasClosed)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		for name, wasClosed := range owed {
			c.owed[name] = c.owed[name] || wasClosed
		}
	}
	c.storing = false
	c.reviewOwedLocked()
	return err
}

// Accounts waits until the rows know the file's keys. So nobody hears of keys that have been refused, and the
// leader lets this front-end go first before it opens an account, after which another with the same file would stop.
func (c *Configuration) Accounts(ctx context.Context) ([]Account, error) {
	if !wait.For(ctx, c.stored) {
		return nil, ctx.Err()
	}
	return c.accounts, nil
}

// reconcile returns the row to store for a configured account, or else errUnchanged or ErrKeysDiffer.
func (c *Configuration) reconcile(s Snapshot, a Account, wasClosed bool) (record, error) {
	r, _ := s.find(a.Name)
	switch unknown := r.unknownKeysOf(a); {
	case s.Format() < format.V9 && wait.Closed(c.accepted):
		return r, errUnchanged
	case s.Format() < format.V9:
		return r, cmp.Or(r.checkNotEdited(a, c.earlier), r.checkNotOutdated(a), errUnchanged)
	case r.awaitsSeed():
		return r.seededWith(a), r.checkNotOutdated(a)
	case (wasClosed || s.IsClosed(a.Name)) && r.checkAgrees(a) != nil: // It may have forgotten the file's keys, which must stop no node in a disaster.
		r.Seeded = [KeyCount]bool{}
		r.addFormerKeys(unknown...)
		return r, nil
	case !wait.Closed(c.accepted):
		return r, cmp.Or(r.checkAgrees(a), errUnchanged)
	case len(unknown) > 0: // The file has not been edited: the row replaced these before format 9, or has gone back.
		r.addFormerKeys(unknown...)
		return r, nil
	}
	return r, errUnchanged
}

// awaitsSeed reports whether a configuration still has a say in the account's keys. The record is zero if there is no row.
// A row that was deleted before format 9 has no former keys, and did not keep a configured account from being served.
func (r record) awaitsSeed() bool {
	return r.Name == "" || r.Amends || r.Deleted != 0 && len(r.FormerKeys) == 0
}

// keysWith returns the record's keys, and the configured ones where it has none.
func (r record) keysWith(configured Account) [KeyCount][]byte {
	for slot, key := range configured.Keys {
		if len(r.Keys[slot]) == 0 {
			r.Keys[slot] = key
		}
	}
	return r.Keys
}

// seededWith keeps the keys that the record has.
func (r record) seededWith(a Account) record {
	if r.Name == "" || r.Deleted != 0 {
		r = record{Name: a.Name, Link: r.Link.AfterDeletion()}
	}
	r.Amends = false
	for slot := range KeyCount {
		switch key := keyAmong([]Account{a}, a.Name, slot); {
		case len(r.Keys[slot]) > 0:
		case len(key) > 0:
			r.Keys[slot], r.Seeded[slot] = key, true
		case r.Link.Replicates(): // The other site may have a key there that has been taken out of the files.
			r.Keys[slot] = freshKey()
		}
	}
	r.leaveFormat8()
	r.addFormerKeys(r.unknownKeysOf(a)...)
	return r
}

func (r record) unknownKeysOf(a Account) (unknown []fingerprint) {
	for slot, key := range a.Keys {
		if !r.knows(key) {
			unknown = append(unknown, keyFingerprint(slot, key))
		}
	}
	return unknown
}

func (r record) checkAgrees(a Account) error {
	for slot, key := range a.Keys {
		if !r.knows(key) && r.Deleted != 0 {
			return fmt.Errorf("%w: the account %s has been deleted. Take it out of the file, or run strake account create, and set its keys with strake account rotate", ErrKeysDiffer, a.Name)
		} else if !r.knows(key) {
			return keysDiffer(a.Name, slot, "is not a key of the account")
		}
	}
	hasLostOne := len(a.Keys) < KeyCount && len(r.Keys[0]) > 0 && len(r.Keys[1]) > 0
	for slot, key := range r.Keys {
		if hasLostOne && r.Seeded[slot] && !hasKey(a.Keys, key) {
			return keysDiffer(a.Name, slot, "is missing from the file, and still works")
		}
	}
	return nil
}

func keysDiffer(name string, slot int, how string) error {
	return fmt.Errorf("%w: %s of %s %s. Editing the file changes no key. To change this one, run strake account rotate %[3]s %[2]s, "+
		"with --key-file for a key of your choice. Otherwise give the file the keys that strake account keys %[3]s shows. "+
		"If no node runs to answer those commands, first take the account out of the files, which deletes nothing",
		ErrKeysDiffer, KeyName(slot), name, how)
}

func (c *Configuration) warnOfUnusedKeys(s Snapshot) {
	admitted := map[string][][]byte{}
	for _, a := range s.Accounts(c.accounts) {
		admitted[a.Name] = a.Keys
	}
	for _, configured := range c.accounts {
		if slices.ContainsFunc(configured.Keys, func(key []byte) bool { return !hasKey(admitted[configured.Name], key) }) {
			c.log.Info("a key in node.toml admits nobody, since it has been replaced; strake account keys shows the present ones", "account", configured.Name)
		}
	}
}
