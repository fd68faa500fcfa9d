// Package chaos tests a real cluster against Strake's promises: it drives the
// cluster (load), harms it (nemesis), records all that happens (history), and
// judges the record (check).
package chaos

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/stream"
	"strake/internal/tools/chaos/check"
	"strake/internal/tools/chaos/history"
	"strake/internal/tools/chaos/load"
	"strake/internal/tools/chaos/nemesis"
	"strake/internal/tools/chaos/sites"
	"strake/internal/wait"
)

const (
	minSlots = 16

	prepareTimeout  = 5 * time.Minute
	readBackTimeout = 3 * time.Minute
	searchTimeout   = time.Minute
	reshapeRest     = time.Second
)

// Options describe a run.
type Options struct {
	// Admin is nil if there are only connection strings. The range map and the
	// replicas then go unchecked, and there can be no faults.
	Admin     *admin.Client
	Second    *admin.Client   // If not nil, a cluster on this machine that becomes the second site of Admin's account, and is harmed too.
	Frontends []load.Frontend // By default, all of Admin's.
	TLS       *tls.Config
	Dial      load.Dialer // Nil for TCP.

	Faults []nemesis.Kind // With none, the run only records and checks.
	Seed   uint64
	Rate   int           // Requests a second.
	Ranges int           // How many to spread the keys over.
	MaxGap time.Duration // By default, the promised one.

	// Among, if not zero, puts the load's objects among those of another load.
	Among load.Neighbours

	// OwnFaults says that the caller injects the faults, and gives every one to the Recorder.
	OwnFaults bool

	// Protection, if not zero, is given to Admin's account, which keeps it. The load then tests it too.
	Protection blob.Protection

	// WriteOnce has the load race against holds and retention too, unless Admin's cluster is still of a format that has none.
	WriteOnce bool
	Expiry    bool // Likewise against a rule that deletes rows. It needs Admin.

	// Events has the load subscribe to its blobs, and turns the account's change feed on meanwhile. It needs Admin.
	Events bool
	Listen func() (net.Listener, error) // Opens the webhook's port. Nil for TCP.

	// Encryption has the master keys replaced all the while, and the disks searched at the end. The clusters must be on this machine.
	Encryption bool

	HistoryFile    string
	Log            *slog.Logger
	NodeAttributes *syscall.SysProcAttr // For nodes that are started again.
}

// Run is a load on a cluster, being recorded.
type Run struct {
	Nemesis  *nemesis.Nemesis // Nil without Faults.
	Recorder *history.Recorder

	options    Options
	file       *os.File
	load       *load.Load
	sites      *sites.Sites       // Nil without Second.
	nemeses    []*nemesis.Nemesis // One for each site.
	rounds     int
	rotations  atomic.Int64
	stop       context.CancelFunc
	background sync.WaitGroup
	starts     atomic.Pointer[[][]byte]      // Of the ranges, when they were last seen.
	policy     *stream.ErasurePolicy         // The cluster's own, if the run has it code eagerly.
	undo       []func(context.Context) error // These put back other settings that the run has changed.
	troubles   []string                      // Why the cluster did not mend.
}

// Begin creates what the load needs, and starts it. The caller must call Finish.
func Begin(ctx context.Context, options Options) (*Run, error) {
	file, err := os.Create(options.HistoryFile)
	if err != nil {
		return nil, err
	}
	r := &Run{options: options, file: file, Recorder: history.NewRecorder(file)}
	if err := r.prepare(ctx); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	ctx, r.stop = context.WithCancel(ctx)
	r.background.Go(func() { r.load.Run(ctx) })
	if options.Admin != nil {
		r.background.Go(func() { r.watchRanges(ctx) })
		r.background.Go(func() { r.probeRanges(ctx) })
	}
	if slices.Contains(options.Faults, nemesis.Reshape) {
		for _, n := range r.nemeses {
			r.background.Go(func() { n.Reshape(ctx, options.Seed, reshapeRest) })
		}
	}
	for _, client := range r.clusters() {
		if options.Encryption {
			r.background.Go(func() { r.rotateKeys(ctx, client) })
		}
	}
	if r.sites != nil {
		r.background.Go(func() { r.sites.Run(ctx) })
	}
	return r, nil
}

func (r *Run) prepare(ctx context.Context) (err error) {
	o := r.options
	config := load.Config{Frontends: o.Frontends, TLS: o.TLS, Dial: o.Dial, Recorder: r.Recorder, Seed: o.Seed, Rate: o.Rate, Slots: max(minSlots, o.Ranges/load.Spreads)}
	config.Among = o.Among
	if len(o.Frontends) == 0 {
		for _, n := range o.Admin.Cluster.With(admin.Frontend) {
			config.Frontends = append(config.Frontends, load.Frontend{Name: n.ID, ConnectionString: o.Admin.Cluster.ConnectionStringVia(n)})
		}
		if config.TLS, err = o.Admin.Cluster.ClientTLS(); err != nil {
			return err
		}
	}
	if o.Second != nil {
		if err := r.linkSecond(ctx, &config); err != nil {
			return err
		}
	}
	if slices.Contains(o.Faults, nemesis.Reshape) {
		config.Split = func(ctx context.Context, key admin.Key) func() { return r.Nemesis.SplitAt(ctx, key) }
	}
	config.Protection, config.WriteOnce = o.Protection, o.WriteOnce
	if o.Admin != nil {
		config.CreateUnindexed = r.createUnindexed
	}
	if o.WriteOnce && o.Admin != nil {
		config.Retain, config.ExpireBlobs = r.retain, r.expireBlobs
	}
	if o.Expiry && o.Admin != nil {
		config.Expire, config.CalendarSteps = r.expire, slices.Contains(o.Faults, nemesis.AllClocks)
	}
	if o.Events && o.Admin != nil {
		config.Events = &subscriber{Run: r}
	}
	if o.Protection != (blob.Protection{}) {
		if err := r.protect(ctx); err != nil {
			return fmt.Errorf("protecting the account: %w", err)
		}
	}
	if r.load, err = load.New(config); err != nil {
		return err
	}
	if len(o.Faults) > 0 {
		for _, c := range r.clusters() {
			n, err := nemesis.New(nemesis.Config{Admin: c, Recorder: r.Recorder, Log: o.Log, BusyKeys: r.load.BusyKeys(), NodeAttributes: o.NodeAttributes})
			if err != nil {
				return err
			}
			undo, err := n.DemoteEagerly(ctx)
			if err != nil {
				return err
			}
			r.nemeses, r.undo = append(r.nemeses, n), append(r.undo, undo)
		}
		r.Nemesis = r.nemeses[0]
		if err := r.prepareFaults(ctx); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	if err := r.load.Prepare(ctx); err != nil || o.Admin == nil || o.Ranges == 0 {
		return err
	}
	if err := o.Admin.Scatter(ctx, o.Admin.Cluster.Account, r.load.Boundaries(o.Ranges)); err != nil {
		return fmt.Errorf("spreading the keys over ranges: %w", err)
	}
	return nil
}

// prepareFaults checks that the cluster has racks enough, and has it code its blobs if it has enough for that too.
func (r *Run) prepareFaults(ctx context.Context) error {
	racks, faults := r.Nemesis.Racks(), r.options.Faults
	if len(racks) <= stream.Replicas && slices.Contains(faults, nemesis.LoseRack) {
		return fmt.Errorf("lose-rack waits for a repair that %d racks cannot make; use a cluster of four, or name the other --faults", len(racks))
	}
	if r.Nemesis.Code() == stream.NoCode {
		if slices.ContainsFunc(faults, func(kind nemesis.Kind) bool { return slices.Contains(nemesis.CodingKinds, kind) }) {
			return errors.New("the faults of erasure coding need a cluster of seven racks or more, with no upgrade pending")
		}
		return nil
	}
	if slices.Equal(faults, nemesis.Kinds) {
		r.options.Faults = slices.Concat(faults, nemesis.CodingKinds)
	}
	policy, err := r.Nemesis.CodeEagerly(ctx)
	r.policy = &policy
	return err
}

func (r *Run) protect(ctx context.Context) error {
	o := r.options
	if o.Admin == nil {
		return errors.New("that needs the cluster's directory")
	}
	ctx, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	_, err := r.registry(ctx).Protect(ctx, o.Admin.Cluster.Account, func(p *blob.Protection) { *p = o.Protection })
	return err
}

func (r *Run) registry(ctx context.Context) account.Registry {
	client := r.primary()
	return account.Registry{
		Executor: client.Executor(ctx), Configured: []account.Account{{Name: client.Cluster.Account}},
	}
}

func (r *Run) container(ctx context.Context, name string) blob.Container {
	client := r.primary()
	return blob.Container{Catalog: catalog.New(catalog.Containers, client.Executor(ctx)), Account: client.Cluster.Account, Name: name}
}

func (r *Run) createUnindexed(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, check.MaxAnswerTime)
	defer cancel()
	_, err := r.container(ctx, name).CreateUnindexed(ctx)
	return err
}

func (r *Run) retain(ctx context.Context, name string, period time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, check.MaxAnswerTime)
	defer cancel()
	_, err := r.container(ctx, name).Retain(ctx, blob.RetentionChange{Retention: blob.Optional{Set: true, Value: int64(period)}, Lock: true})
	return err
}

func (r *Run) expire(ctx context.Context, table string, age time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, check.MaxAnswerTime)
	defer cancel()
	_, err := r.registry(ctx).SetRowRule(ctx, r.options.Admin.Cluster.Account, table, age)
	return err
}

func (r *Run) expireBlobs(ctx context.Context, container string, age time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, check.MaxAnswerTime)
	defer cancel()
	_, err := r.registry(ctx).SetRule(ctx, r.options.Admin.Cluster.Account, blob.Rule{Container: container, BlobAge: age, VersionAge: age})
	return err
}

// Play injects a round of faults, and reports whether the cluster then mended.
// If it did not, the report will say so, and more faults would prove nothing.
func (r *Run) Play(ctx context.Context, round nemesis.Round) bool {
	r.rounds++
	err := r.nemeses[r.rounds%len(r.nemeses)].Play(ctx, round)
	if err != nil && ctx.Err() == nil {
		r.troubles = append(r.troubles, fmt.Sprintf("at %.3fs, %v", r.Recorder.Now().Seconds(), err))
	}
	return err == nil
}

// PlaySchedule plays the seed's rounds until duration has passed or ctx has ended.
func (r *Run) PlaySchedule(ctx context.Context, duration time.Duration) {
	end := time.Now().Add(duration)
	for round := range nemesis.Schedule(r.options.Seed, r.options.Faults) {
		if time.Now().After(end) || !r.Play(ctx, round) {
			return
		}
	}
	_ = wait.Sleep(ctx, time.Until(end))
}

// ReadBackup adds what a backup holds to the history. See load.Load.ReadBackup.
func (r *Run) ReadBackup(ctx context.Context, backup load.Backup) error {
	return r.load.ReadBackup(ctx, backup)
}

// Finish stops the load, reads everything back, and judges the history's file.
func (r *Run) Finish(ctx context.Context) (*Report, error) {
	r.stop()
	r.background.Wait()
	if r.sites != nil {
		defer r.sites.Close()
		r.sites.Drill(ctx)
	}
	r.options.Log.Info("reading everything back", "at", r.Recorder.Now().Round(time.Millisecond))
	fragments := r.readBack(ctx)
	r.load.Close()
	if err := errors.Join(r.Recorder.Flush(), r.file.Close()); err != nil {
		return nil, fmt.Errorf("writing the history: %w", err)
	}
	report, err := Judge(r.options.HistoryFile, r.options.MaxGap, r.Nemesis == nil && !r.options.OwnFaults)
	if err != nil {
		return nil, err
	}
	report.Seed = r.options.Seed
	report.add(fragments...)
	if r.sites != nil {
		report.add(r.sites.Verdicts()...)
	}
	if r.options.Admin != nil {
		verified, err := nemesis.AwaitVerified(ctx, r.options.Admin)
		report.add(check.Judge("replicas", "every extent has three good copies in three racks, or all its fragments", int(verified.Extents), describe(err)...))
	}
	if r.options.Encryption {
		report.add(r.judgeEncryption())
	}
	if r.Nemesis != nil {
		troubles := r.troubles
		for _, undo := range r.undo {
			troubles = append(troubles, describe(undo(ctx))...)
		}
		for _, n := range r.nemeses {
			troubles = append(n.Crashes(), troubles...)
		}
		report.add(check.Judge("nodes", "no node stops by itself, and each rejoins without help", len(r.options.Admin.Cluster.Nodes), troubles...))
	}
	return report, nil
}

// readBack has a coded cluster do without as many fragments as it can, and returns the verdict on that.
func (r *Run) readBack(ctx context.Context) []check.Verdict {
	read := func() {
		reading, cancel := context.WithTimeout(ctx, readBackTimeout)
		defer cancel()
		r.load.ReadBack(reading)
	}
	if r.policy == nil {
		read()
		return nil
	}
	destroyed, err := r.Nemesis.WithoutFragments(ctx, r.options.Seed, read)
	promise := fmt.Sprintf("blobs are coded, and were read back without the fragments of %d racks", r.Nemesis.Code().ParityFragments())
	return []check.Verdict{check.Judge("fragments", promise, destroyed, describe(errors.Join(err, r.Nemesis.SetErasure(ctx, *r.policy)))...)}
}

func describe(err error) []string {
	if err == nil {
		return nil
	}
	return []string{err.Error()}
}

// Judge checks a history's file. With unseenFaults, somebody else harmed the cluster.
func Judge(path string, maxGap time.Duration, unseenFaults bool) (*Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	h, err := history.Parse(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	report := summarize(h)
	report.History = path
	report.add(check.All(h, check.Options{MaxGap: cmp.Or(maxGap, check.MaxGap), UnseenFaults: unseenFaults, SearchTimeout: searchTimeout})...)
	return report, nil
}
