package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/disk"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/ingest"
	"strake/internal/partition"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	namesAtOnce = 16

	// maxClockWait is how far a cluster's time may be behind a backup's.
	maxClockWait = time.Minute
)

// RestoreOptions say what to restore.
type RestoreOptions struct {
	ID        ID // Empty for the latest.
	Only      Selection
	StateFile string // Where the restore notes how far it has got, until it is over.
	ReadOnly  bool   // The place cannot be written to, so the restore does without a hold.

	Keys []account.Account // The keys that accounts are to have, in place of fresh ones.

	// Scatter starts ranges at some keys, and spreads them over the servers.
	Scatter func(ctx context.Context, boundaries [][]byte) error
}

// Restored describes a restore that has ended.
type Restored struct {
	Summary
	FreshKeys []string `json:"fresh_keys"`        // The accounts that were given no keys, and so have new ones.
	HeldBy    string   `json:"held_by,omitempty"` // What to give Release, if interrupted runs still hold the backup.
}

// restoreState is the content of the state file.
type restoreState struct {
	Backup      ID             `cbor:"Backup"`
	Cluster     uint64         `cbor:"Cluster"`
	Into        origin         `cbor:"Into"` // As it was at first, so that the hold keeps its name.
	Only        Selection      `cbor:"Only"`
	Scope       string         `cbor:"Scope"`
	Generations []uint64       `cbor:"Generations"` // Of the plan's names, once they have been staged.
	Next        map[int][]byte `cbor:"Next"`        // For each of the plan's ranges that has been begun: where to go on, or nil at its end.

	StagedAt     []int64           `cbor:"StagedAt,omitempty"`     // For each of Generations, as in catalog.Staging.
	Terms        map[string]uint32 `cbor:"Terms,omitempty"`        // Of the accounts' links, before the names were staged.
	LeastVersion uint64            `cbor:"LeastVersion,omitempty"` // The cluster's, likewise.
	HadFormat8   bool              `cbor:"HadFormat8,omitempty"`   // The cluster had it from the first, so its accounts' rows tell of every wipe and import.

	// These are for a restore that has started over.
	FirstScope string       `cbor:"FirstScope,omitempty"`
	Appeared   map[int]bool `cbor:"Appeared,omitempty"` // The plan's names that were in service by then, and so are left alone.

	Findings findings `cbor:"Findings"`
	Pools    []pool   `cbor:"Pools,omitempty"`

	TimerShift  time.Duration            `cbor:"TimerShift,omitempty"`  // See timerShift. All rows must get the same.
	ExtraShifts map[string]time.Duration `cbor:"ExtraShifts,omitempty"` // See extraShifts.

	Keyed []string `cbor:"Keyed,omitempty"` // The accounts that have been given supplied keys, which may have been replaced since.

	HalvesStored bool `cbor:"HalvesStored,omitempty"` // See storeHalves.
}

type restore struct {
	Cluster
	RestoreOptions
	plan
	archive *Archive
	hold    hold
	earlier []catalog.Staging // Those from before it started over.
	gone    []int             // The names that this run could not publish.

	mu      sync.Mutex
	state   restoreState
	savedAt time.Time
}

// Restore fills an empty cluster from a backup, or adds one table or container to any cluster.
// If it is interrupted, the same call goes on from where it was.
func Restore(ctx context.Context, c Cluster, a *Archive, options RestoreOptions) (Restored, error) {
	c.Accounts.Served = account.AskConfigured(ctx, c.Frontends)
	for _, served := range c.Accounts.Served { // Without their keys, which may have been replaced since.
		c.Accounts.Configured = account.Union(c.Accounts.Configured, []account.Account{{Name: served.Name}})
	}
	r := &restore{Cluster: c, RestoreOptions: options, archive: a}
	accounts, rows, renames := accountRestore{r}, rowRestore{r}, renameRestore{r}
	target, present, err := c.identify(ctx)
	if err != nil {
		return Restored{}, err
	}
	resuming, err := r.loadState(target.Incarnation)
	if err != nil {
		return Restored{}, err
	}
	if !resuming {
		r.state = restoreState{Cluster: target.Incarnation, Only: options.Only, Scope: newScope(), Next: map[int][]byte{}, HadFormat8: true}
	}
	m, err := r.open(ctx, target, resuming, rand.Text())
	if err != nil {
		return Restored{}, err
	}
	id := r.hold.backup
	r.plan, err = planRestore(m, options.Only)
	if err == nil {
		err = cmp.Or(c.checkFormat(ctx, m), accounts.checkSuppliedKeys())
	}
	doubt := m.doubt(options.Only)
	if err == nil && !resuming && options.ID == "" && doubt != "" {
		err = fmt.Errorf("the latest backup, %s, %s: choose it or another with --id", id, doubt)
	}
	if err == nil && !resuming {
		r.state.Backup, err = id, r.chooseShifts(ctx, m, target, present)
	}
	if err == nil && !resuming {
		err = r.begin(ctx, time.Unix(0, m.Ended).Sub(present.AsOf()))
	}
	if err != nil && !resuming { // Nothing has been changed.
		return Restored{}, errors.Join(err, r.letGo(ctx))
	}
	for _, step := range []func(context.Context) error{
		r.checkLinks, r.startOverAfterLoss, r.forgetDeletes, r.stage, r.inheritOffsets, renames.storeStandIns, rows.load, rows.fence, r.awaitSecondaries,
		r.checkLinks, r.checkNoLoss, r.publish, r.checkNoLoss, renames.resumeRenames, renames.dropStandIns, accounts.conclude,
	} {
		if err == nil {
			err = step(ctx)
		}
	}
	if err != nil {
		return Restored{}, err
	}
	doubt = r.withLosses(r.state.Findings.addedTo(doubt))
	summary := Restored{Summary: m.summary(listing{ID: id}), FreshKeys: accounts.freshKeys()}
	summary.Bytes, summary.Problem = totalBytes(filesOf(r.ranges)), doubt
	if err := os.Remove(r.StateFile); err != nil {
		return summary, err
	}
	letGoErr := r.letGo(ctx)
	if others, _, err := r.otherRuns(ctx); len(others) > 0 || err != nil || letGoErr != nil {
		summary.HeldBy = r.hold.restore()
	}
	if doubt != "" {
		return summary, fmt.Errorf("backup %s has been restored, but %s", id, doubt)
	}
	return summary, nil
}

// open finds the backup, and holds it. After an interruption a hold may be all that is left of its manifest.
func (r *restore) open(ctx context.Context, target origin, resuming bool, run string) (m *manifest, err error) {
	id := cmp.Or(r.state.Backup, r.ID)
	if id == "" {
		made, err := r.lineageIn(ctx, r.archive, "")
		if err != nil {
			return nil, err
		}
		if id, err = r.archive.choose(ctx, target, made, r.Only == Selection{}); err != nil {
			return nil, err
		}
	}
	if !resuming {
		r.state.Into = target
	}
	r.hold = holdFor(id, r.state.Into, r.Only, run)
	if resuming {
		if m, err = r.takeOver(ctx); m != nil || err != nil {
			return m, err
		}
	}
	if _, m, err = r.archive.find(ctx, id); err != nil || r.ReadOnly {
		return m, err
	}
	return m, r.archive.take(ctx, r.hold, m)
}

func (r *restore) loadState(incarnation uint64) (resuming bool, err error) {
	encoded, err := os.ReadFile(r.StateFile)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	var state restoreState
	if err == nil {
		err = wire.UnmarshalFile(encoded, &state)
	}
	if err != nil || state.Cluster != incarnation {
		return false, err
	}
	r.state = state
	if state.Only != r.Only || r.ID != "" && r.ID != state.Backup {
		return false, fmt.Errorf("another restore, of backup %s, was interrupted: run it again, or give it up by removing %s", state.Backup, r.StateFile)
	}
	return true, nil
}

func (r *restore) saveState() error {
	r.savedAt = time.Now()
	return disk.WriteFile(r.StateFile, bytes.NewReader(wire.Marshal(r.state)))
}

// begin makes every check that can be made without changing anything.
func (r *restore) begin(ctx context.Context, clockBehind time.Duration) error {
	if clockBehind > maxClockWait {
		return fmt.Errorf("the cluster's time is %s behind the backup's, so new writes would seem older than restored ones; check the clocks", clockBehind.Round(time.Second))
	}
	if err := cmp.Or(r.checkRoom(ctx), r.checkLinks(ctx)); err != nil {
		return err
	}
	if err := r.verify(ctx, r.archive, r.ranges); err != nil {
		return err
	}
	if err := r.checkFits(ctx); err != nil {
		return err
	}
	// The check is made again, because reading a large backup takes hours.
	if err := cmp.Or(wait.Sleep(ctx, clockBehind), r.checkRoom(ctx)); err != nil {
		return err
	}
	return r.saveState()
}

func (r *restore) checkRoom(ctx context.Context) error {
	if r.Only == (Selection{}) {
		if err := r.Accounts.CheckEmpty(ctx); err != nil {
			return fmt.Errorf("a whole backup goes only into an empty cluster, and %w", err)
		}
		return nil
	}
	accounts, err := r.Accounts.List(ctx)
	for _, a := range accounts {
		if a.Name != r.Only.Account {
			continue
		}
		taken, _, err := catalog.New(r.Only.Service, r.Accounts.Executor).List(ctx, a.Name, r.Only.As, r.Only.As, 1)
		if len(taken) > 0 && strings.EqualFold(taken[0].Name, r.Only.As) {
			return fmt.Errorf("%s exists already; --as gives another name", taken[0].Name)
		}
		return cmp.Or(err, r.Accounts.CheckNotReplaced(ctx, a.Name))
	}
	return cmp.Or(err, fmt.Errorf("the cluster has no account %s", r.Only.Account))
}

// stage makes the accounts, hidden generations of the names, and queues that are still to be loaded.
func (r *restore) stage(ctx context.Context) error {
	if r.state.Generations != nil {
		if err := persist(ctx, accountRestore{r}.remakeAccounts); err != nil {
			return err
		}
		return r.saveState()
	}
	r.Progress.begin("preparing", 0)
	accounts := r.Accounts
	accounts.Executor = ingest.Fenced{Executor: accounts.Executor, Scope: r.state.Scope} // This run may have stalled, and been given up.
	accounts = accounts.ForManyChanges()
	if err := (accountRestore{r}).importAccounts(ctx, accounts); err != nil {
		return err
	}
	if len(r.accounts) > 0 {
		account.Spread(ctx, r.Frontends) // Before there is anything for a replaced key to read.
	}
	staged := make([]catalog.Staging, len(r.names))
	err := r.eachName(ctx, r.Accounts.Executor, func(ctx context.Context, i int, n stagedName, names *catalog.Catalog) (err error) {
		if len(r.earlier) > 0 { // Its rows would otherwise take room until it expires.
			if staged[i], err = r.findEarlier(ctx, i, names); err != catalog.ErrNotStaged {
				return err
			}
		}
		generation, err := names.Stage(ctx, n.account, n.as)
		if err == nil {
			staged[i], _, err = names.FindStaged(ctx, catalog.Staging{Account: n.account, Name: n.as, Generation: generation})
		}
		return err
	})
	if err != nil {
		return err
	}
	_ = r.Scatter(ctx, r.boundaries(r.mappings(staged))) // Without it the restore is only slower.
	if err := r.beginQueues(ctx); err != nil {
		return err
	}
	r.state.Generations, r.state.StagedAt = make([]uint64, len(staged)), make([]int64, len(staged))
	for i, s := range staged {
		r.state.Generations[i], r.state.StagedAt[i] = s.Generation, s.At
	}
	return r.saveState()
}

// stagings are those of the plan's names.
func (r *restore) stagings() []catalog.Staging {
	staged := make([]catalog.Staging, len(r.state.Generations))
	for i, generation := range r.state.Generations {
		staged[i] = catalog.Staging{Account: r.names[i].account, Name: r.names[i].as, Generation: generation}
	}
	for i, at := range r.state.StagedAt {
		staged[i].At = at
	}
	return staged
}

// eachName takes the generations of one name in turn, so that their new ones have the same order.
func (r *restore) eachName(ctx context.Context, executor partition.Executor, do func(context.Context, int, stagedName, *catalog.Catalog) error) error {
	doing, ctx := errgroup.WithContext(ctx)
	doing.SetLimit(namesAtOnce)
	for _, generations := range r.byName() {
		doing.Go(func() error {
			for _, i := range generations {
				n := r.names[i]
				if err := persist(ctx, func(ctx context.Context) error { return do(ctx, i, n, catalog.New(n.service, executor)) }); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return doing.Wait()
}

func (r *restore) publish(ctx context.Context) error {
	r.Progress.begin("publishing", 0)
	guarded, err := r.guarded(ctx) // A staged name does not keep its account from being deleted.
	if err != nil {
		return err
	}
	for _, a := range r.accounts {
		if err := r.publishQueues(ctx, guarded, a.Name); err != nil {
			return err
		}
	}
	return r.eachName(ctx, guarded, func(ctx context.Context, i int, n stagedName, names *catalog.Catalog) error {
		if !strings.EqualFold(n.entry.Name, n.as) { // No import fills that name.
			n.entry.Claim = nil
		}
		n.entry.Name, n.entry.Generation = n.as, r.state.Generations[i]
		if n.service == catalog.Containers {
			if err := errors.Join(blob.ShiftContainerTimers(&n.entry, r.shiftOf(n.account)), blob.ForgetTagIndex(&n.entry)); err != nil {
				return err
			}
		}
		if r.state.Findings.Guarded[string(r.names[i].source())] {
			if err := blob.GuardEntry(&n.entry); err != nil {
				return err
			}
		}
		n.entry.Access = access.Rules{}
		return r.unlessGone(i, names.Publish(ctx, n.account, n.entry))
	})
}

func (r *restore) guarded(ctx context.Context) (guarded partition.Executor, err error) {
	err = persist(ctx, func(ctx context.Context) (err error) {
		guarded, err = r.Accounts.Guarded(ctx)
		return err
	})
	return guarded, err
}
