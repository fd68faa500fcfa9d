package site

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/base"
	"strake/internal/format"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/events"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	// syncInterval lies between two readings of the Last Sync Time.
	syncInterval = 3 * time.Second

	// markInterval is how often the secondary's ranges are told that time, so that they can drop their marks.
	markInterval = time.Minute

	// A seed works on up to seedersAtOnce intervals, and stores how far it has got after each seedSlice.
	seedersAtOnce, seedSlice = 32, 2 * time.Second
)

// Linker looks after the links of all accounts. The leading coordinator runs one. It may stop at any point, or run beside an earlier one.
type Linker struct {
	Executor  partition.Executor
	Courier   *Courier
	Frontends func(context.Context) []rpc.Caller
	Log       *slog.Logger

	// RaiseDateBound, if set, is called before a time can be shown as the Last Sync Time. See stream.RaiseDateBound.
	RaiseDateBound func(context.Context, base.Ticks) error
}

// Run gives each account that has a link its goroutines, until ctx ends.
func (l Linker) Run(ctx context.Context) {
	var known account.Snapshot
	var keepers sync.WaitGroup
	defer keepers.Wait()
	for kept := map[string]bool{}; wait.Sleep(ctx, wait.UntilTick(syncInterval)) == nil; {
		if fresh, err := account.Load(ctx, l.Executor, known); err == nil {
			known = fresh
		}
		for name := range known.Links() {
			if !kept[name] {
				kept[name] = true
				syncing, telling := &keeper{Linker: l, name: name}, &keeper{Linker: l, name: name}
				keepers.Go(func() { syncing.run(ctx, syncing.step) })
				keepers.Go(func() { telling.run(ctx, telling.tell) })
			}
		}
	}
}

// keeper looks after one account's link.
type keeper struct {
	Linker
	name     string
	known    account.Snapshot
	link     replication.Link
	inForce  partition.SiteRole
	skew     partition.Skew // It is in force too.
	markedAt time.Time

	// These are of one term.
	seedGoal seedGoal
	synced   syncState
}

func (k *keeper) run(ctx context.Context, step func(context.Context) error) {
	for pause, failing := time.Duration(0), false; wait.Sleep(ctx, pause) == nil; {
		err := step(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			k.Log.Warn("an account's link to its other site is held up", "account", k.name, "error", err)
		}
		pause, failing = syncInterval, err != nil
		if k.link.Seeding && k.inForce.Role == partition.Primary && !failing {
			pause = 50 * time.Millisecond
		}
	}
}

func (k *keeper) step(ctx context.Context) error {
	if err := k.reload(ctx); err != nil {
		return err
	}
	if siteRole := k.link.Site; siteRole != k.inForce || k.link.Skew != k.skew { // The operator's command may have been interrupted.
		if err := k.link.PutInForce(ctx, k.Executor, k.name); err != nil {
			return err
		}
		if siteRole.Role == partition.Alone && k.hasEvents() {
			if err := events.TakeCopies(ctx, k.Executor, k.name, siteRole); err != nil {
				return err
			}
		}
		if siteRole.Role == partition.Alone {
			if err := k.discardRenameCopies(ctx); err != nil {
				return err
			}
		}
		if siteRole.Term != k.inForce.Term {
			k.seedGoal, k.synced, k.markedAt = seedGoal{}, syncState{}, time.Time{}
		}
		k.inForce, k.skew = siteRole, k.link.Skew
	}
	return k.playRole(ctx)
}

func (k *keeper) playRole(ctx context.Context) error {
	switch {
	case k.inForce.Role == partition.Primary:
		return k.sync(ctx)
	case k.link.State().Sends():
		return k.sendAccount(ctx)
	case k.inForce.Role == partition.Secondary && time.Since(k.markedAt) > markInterval:
		k.markedAt = time.Now()
		progress, err := ReadProgress(ctx, k.Executor, k.name, k.inForce.Term)
		if err := cmp.Or(err, watchForDivergence(ctx, k.Executor, k.name, k.link)); err != nil {
			return err
		}
		return catalog.RaiseMinVersion(ctx, k.Executor, syncedBelow.Guard(linkName(k.name, k.inForce.Term), progress.LastSync+1), access.AccountKeys(k.name))
	}
	return nil
}

func (k *keeper) reload(ctx context.Context) error {
	fresh, err := account.Load(ctx, k.Executor, k.known)
	if err == nil {
		k.known, k.link = fresh, fresh.LinkOf(k.name)
	}
	return err
}

// sync sends the account as it is after the watermark, so that the Last Sync Time covers its changes too.
// It writes the progress even if the link is down, so that the outbox's age shows that while nobody else writes.
func (k *keeper) sync(ctx context.Context) error {
	progress, readErr := ReadProgress(ctx, k.Executor, k.name, k.inForce.Term)
	arrived, eventsErr := k.followEvents(ctx)
	ended, copyErr := k.copyRenames(ctx)
	mark, markErr := k.closeTimestamps(ctx, partition.ReplicaChannel)
	if markErr = cmp.Or(markErr, copyErr); markErr == nil {
		markErr = k.dropRenameCopies(ctx, ended, mark)
	}
	if markErr == nil && !k.link.Seeding {
		k.synced.propose(min(arrived, mark.closed()), mark)
	}
	proposed, err := k.synced.proposed, k.sendAccount(ctx)
	if is(err, errEarly) {
		proposed, err = 0, nil
	} else {
		k.synced.proposed = 0
	}
	present, _ := k.known.Present()
	switch {
	case readErr != nil || markErr != nil:
		return errors.Join(readErr, markErr, err)
	case k.link.Seeding && k.hasSeeded(ctx, progress, mark):
		k.Log.Info("an account's other site has been seeded", "account", k.name)
		return k.change(ctx, func(l *replication.Link) { l.Seeding = false })
	case k.link.Seeding:
		err = errors.Join(err, k.seed(ctx, &progress))
	case err == nil && proposed != 0 && k.synced.hasEvents == k.hasEvents() && progress.yieldsTo(proposed, present):
		if err = k.bound(ctx, proposed); err == nil {
			progress.LastSync = proposed
		}
	default: // It may have been published before the cluster had a date bound.
		err = errors.Join(err, k.bound(ctx, progress.LastSync))
	}
	progress.Term = k.inForce.Term
	return errors.Join(err, eventsErr, progress.write(ctx, k.Executor, k.name))
}

func (k *keeper) bound(ctx context.Context, lastSync base.Ticks) error {
	if lastSync == 0 || k.RaiseDateBound == nil || k.known.Format() < format.V10 {
		return nil
	}
	return k.RaiseDateBound(ctx, lastSync)
}

func (k *keeper) sendAccount(ctx context.Context) error {
	keysErr := account.NoteConfiguredKeys(ctx, k.Executor, func() []rpc.Caller { return k.Frontends(ctx) }, k.known, k.name)
	if err := k.reload(ctx); err != nil {
		return err
	} else if k.link.Site != k.inForce {
		return errLinkChanged
	} else if err := k.known.CheckOpen(k.name); err != nil { // The other site's keys and grants may be later than these.
		return err
	}
	update := accountUpdate{Account: k.known.Shared(k.name), Version: k.known.Version, Seeding: k.link.Seeding, LastSync: k.synced.proposed}
	update.Renewed = k.known.IsRenewedIn(k.name, k.link.Site.Term)
	return errors.Join(k.post(ctx, append(k.Courier.newDataMessage(accountMessage, k.link), wire.Marshal(update)...)), keysErr)
}

func (k *keeper) post(ctx context.Context, message []byte) error {
	err := k.Courier.post(ctx, k.link, message)
	if is(err, ErrSuperseded) {
		k.Log.Error("an account's other site has been promoted, so this one freezes", "account", k.name)
		return errors.Join(err, giveWay(ctx, k.registry(), k.name, k.link))
	}
	return err
}

func (k *keeper) registry() account.Registry { return k.known.RegistryFor(k.name, k.Executor) }

func (k *keeper) change(ctx context.Context, edit func(*replication.Link)) error {
	_, err := Site{Accounts: k.registry()}.change(ctx, k.name, k.link, edit)
	return err
}

// seed puts some more of the account's rows in the outbox.
func (k *keeper) seed(ctx context.Context, progress *Progress) error {
	switch {
	case progress.Term == 0:
		parts := divide(k.Executor, access.AccountKeys(k.name))
		for some := range slices.Chunk(parts, (len(parts)+seedersAtOnce-1)/seedersAtOnce) {
			progress.Unseeded = append(progress.Unseeded, keys.Interval{Start: some[0].Start, End: some[len(some)-1].End})
		}
	case len(progress.Unseeded) == 0 && progress.SeededAt == 0:
		return k.endSeed(ctx, progress)
	}
	var seeding errgroup.Group
	began := time.Now()
	for n := range progress.Unseeded {
		seeding.Go(func() (err error) {
			left := &progress.Unseeded[n]
			for time.Since(began) < seedSlice && err == nil && !isOver(*left) {
				left.Start, err = visitRows(ctx, k.Executor, *left, seedCommand, nil)
			}
			return err
		})
	}
	err := seeding.Wait()
	progress.Unseeded = slices.DeleteFunc(progress.Unseeded, isOver)
	return err
}
