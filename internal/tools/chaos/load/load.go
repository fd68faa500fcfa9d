// Package load drives all three services through Microsoft's Go SDK, with its
// retries off, and the Data Lake API by hand. It records every attempt, and judges nothing.
//
// The load is an open loop, so that one stalled range does not starve the others
// of requests. Each object takes only a few at once and only so many in all,
// which keeps its history small enough to linearize.
package load

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"strake/internal/admin"
	"strake/internal/object/blob"
	"strake/internal/tools/chaos/history"
	"strake/internal/wait"
)

const (
	maxTasks      = 2048
	objectsAtOnce = 256 // Objects that are set up, or read back, at once.
	hotSlots      = 2   // These draw a third of the tasks, so that there is contention at any size.
	insistPause   = 100 * time.Millisecond
)

// Config describes a load.
type Config struct {
	Frontends []Frontend
	TLS       *tls.Config
	Dial      Dialer // Nil for TCP.
	Recorder  *history.Recorder
	Seed      uint64
	Rate      int // About how many requests a second, besides a tenth each for the probes and the tags, and the races' fifth.
	Slots     int // How many objects of each family are in use at once.
	Among     Neighbours

	Protection blob.Protection // What the account keeps of its deletes and overwrites.

	// WriteOnce adds about a fifth of Rate in races against holds and policies. Retain and ExpireBlobs, which
	// are both nil or neither, add a container's retention and its expiry rule to those.
	WriteOnce   bool
	Retain      func(ctx context.Context, container string, period time.Duration) error
	ExpireBlobs func(ctx context.Context, container string, age time.Duration) error

	// Expire, if not nil, sets a table's rule, which about a tenth of Rate then races against. If CalendarSteps, rows may go late.
	Expire        func(ctx context.Context, table string, age time.Duration) error
	CalendarSteps bool

	NoRenames bool // The account has a second site, and so refuses them.

	Events Events // If not nil, the load records the events of its blobs too.

	// CreateUnindexed, if not nil, makes a container that lacks a tag index, as an upgrade or a restore leaves one.
	CreateUnindexed func(ctx context.Context, container string) error

	// Split, if not nil, is asked now and then to start a range inside a table or
	// a container that is about to be deleted. Move, which hands that range to a new
	// owner, is called once it has been.
	Split func(context.Context, admin.Key) (move func())
}

// Load is one run's tables, containers and queues, and the requests to them.
type Load struct {
	Config
	prefix    string // Of every name, so that runs can share a cluster.
	http      *connections
	frontends []*frontend
	workloads []*workload
	races     []*workload
	tags      []*workload
	records   []*workload
	expiry    []*workload
	expireBy  time.Time
	lastValue atomic.Uint64
	kept      keepsakes
	audience  *audience // Nil without Events.
	listed    [len(listings)]keyPool
	tagged    keyPool // Those of lastingTags.

	pastStates sync.Map // Of recordTask, by object.
}

// task is a few requests that one client makes, one after another.
type task struct {
	*Load
	ctx    context.Context
	random *mathrand.Rand
	family history.Family
	slot   int
	object string

	via   *frontend     // Nil to choose one for each attempt.
	due   time.Duration // For a probe.
	final bool

	timeout time.Duration // If not zero, it hangs up after this long.
	backup  *Backup       // It reads from a cluster into which this has been restored.
}

// New makes a load, which has yet to be prepared.
func New(config Config) (*Load, error) {
	run := make([]byte, 4)
	rand.Read(run)
	l := &Load{Config: config, prefix: "chaos" + hex.EncodeToString(run)}
	l.http = newConnections(config.TLS, config.Dial)
	for _, described := range config.Frontends {
		f, err := connect(described, observer{l.http})
		if err != nil {
			return nil, fmt.Errorf("the front-end %s: %w", described.Name, err)
		}
		l.frontends = append(l.frontends, f)
	}
	l.workloads, l.races, l.tags = newWorkloads(l.Slots), newRaces(l.Slots), newTags(l.Slots)
	if l.WriteOnce {
		l.records = newRecords(l.Slots)
	}
	if l.Expire != nil {
		l.expiry = newExpiry(l.Slots)
	}
	return l, nil
}

// Close ends the load's connections.
func (l *Load) Close() {
	l.http.close()
	if l.audience != nil && l.audience.webhook != nil {
		_ = l.audience.webhook.Close() // It has heard all that counts.
	}
}

func slotName(slot int) string { return fmt.Sprintf("%05d", slot) }

func (l *Load) newTask(ctx context.Context, seed uint64, family history.Family, slot int, generation int64) *task {
	object := fmt.Sprintf("%s%s-%s-%d", l.Among.prefix(family, slot), slotName(slot), family, generation)
	return &task{Load: l, ctx: ctx, random: mathrand.New(mathrand.NewPCG(seed, l.Seed)), family: family, slot: slot, object: object}
}

// Run makes requests until ctx ends, and returns once all have been answered or given up.
func (l *Load) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { l.probe(ctx) })
	running.Go(func() { l.deal(ctx, l.races, rate.Limit(l.Rate)/5, 1) })
	running.Go(func() { l.deal(ctx, l.tags, rate.Limit(l.Rate)/10, 14) })
	if l.WriteOnce {
		running.Go(func() { l.deal(ctx, l.records, rate.Limit(l.Rate)/5, 2) })
	}
	if l.Expire != nil {
		running.Go(func() { l.deal(ctx, l.expiry, rate.Limit(l.Rate)/10, 3) })
	}
	l.deal(ctx, l.workloads, rate.Limit(l.Rate), 0)
}

// deal starts tasks of the workloads until ctx ends, and waits for them.
func (l *Load) deal(ctx context.Context, workloads []*workload, limit rate.Limit, stream uint64) {
	var running sync.WaitGroup
	defer running.Wait()
	var deck []*workload
	for _, w := range workloads {
		deck = append(deck, slices.Repeat([]*workload{w}, w.share)...)
	}
	const burst = 32 // More than any task costs.
	pace, random := rate.NewLimiter(limit, burst), mathrand.New(mathrand.NewPCG(l.Seed, stream))
	var tasks atomic.Int64
	for turn := 0; ; turn++ {
		w := deck[random.IntN(len(deck))]
		if turn < len(workloads) { // However short the run, each check has something to examine.
			w = workloads[turn]
		}
		if pace.WaitN(ctx, w.cost) != nil {
			return
		}
		index := random.IntN(len(w.slots))
		if random.IntN(3) == 0 {
			index %= hotSlots
		}
		s := &w.slots[index]
		if s.running.Load() >= w.tasksAtOnce || tasks.Load() >= maxTasks {
			continue
		}
		s.running.Add(1)
		tasks.Add(1)
		t := l.newTask(ctx, random.Uint64(), w.family, index, w.generationOf(s.begun.Add(1)-1))
		running.Go(func() {
			w.run(t)
			s.running.Add(-1)
			tasks.Add(-1)
		})
	}
}

// ReadBack reads everything that was written and empties the queues, trying until ctx ends.
func (l *Load) ReadBack(ctx context.Context) {
	var reading errgroup.Group
	reading.SetLimit(objectsAtOnce)
	read := func(t *task, readBack func(*task)) {
		t.final = true
		reading.Go(func() error { readBack(t); return nil })
	}
	if l.Expire != nil { // While every node is down the calendar gains on run time, which delays a rule until that is set again.
		_ = setRule(ctx, l.Expire, l.expiringName(), rowAge) // If that fails, so does the reading.
		l.expireBy = time.Now().Add(expiryTimeout)
		defer func() { _ = setRule(ctx, l.Expire, l.expiringName(), 0) }() // One that stays covers only the load's own table.
	}
	if l.ExpireBlobs != nil {
		for _, name := range l.ruledNames() {
			defer func() { _ = setRule(ctx, l.ExpireBlobs, name, 0) }()
		}
	}
	for _, w := range slices.Concat(l.workloads, l.races, l.tags, l.records, l.expiry) {
		for slot := 0; slot < len(w.slots) && w.readBack != nil; slot++ {
			for generation := range w.generationOf(w.slots[slot].begun.Load()) + 1 {
				read(l.newTask(ctx, uint64(slot), w.family, slot, generation), w.readBack)
			}
		}
	}
	for slot := range l.Slots {
		read(l.newTask(ctx, uint64(slot), history.Rows, slot, probeGeneration), (*task).readWholePartition)
		read(l.newTask(ctx, uint64(slot), history.Blobs, slot, probeGeneration), insisting((*task).getBlob))
	}
	for i, object := range l.kept.objects {
		read(l.newTask(ctx, uint64(i), history.Copies, 0, 0).on(object), insisting((*task).getBlob))
	}
	_ = reading.Wait() // What went wrong is in the history.
	if l.audience != nil {
		l.audience.readBack(ctx)
	}
}

// Backup is one that was taken during the load.
type Backup struct {
	Began, Ended time.Duration
	Restored     Frontend // Of a cluster that holds it.
}

// ReadBackup reads each object that lies under one partition key from a restored backup. It records the
// reads as if they had lasted for as long as the backup did, so each must show one instant of that time.
func (l *Load) ReadBackup(ctx context.Context, backup Backup) error {
	restored, err := connect(backup.Restored, observer{l.http})
	if err != nil {
		return err
	}
	var reading errgroup.Group
	reading.SetLimit(objectsAtOnce)
	for _, w := range l.workloads {
		if !slices.Contains([]history.Family{history.Rows, history.Blobs, history.Leases, history.Appends, history.Pages}, w.family) {
			continue
		}
		for slot := range w.slots {
			for generation := range w.generationOf(w.slots[slot].begun.Load()) + 1 {
				t := l.newTask(ctx, uint64(slot), w.family, slot, generation)
				t.via, t.backup = restored, &backup
				reading.Go(func() error { w.readBack(t); return ctx.Err() })
			}
		}
	}
	return reading.Wait()
}

// on returns the same task, at work on another object.
func (t *task) on(object string) *task {
	other := *t
	other.object = object
	return &other
}

// race runs each client as a task of its own, and waits for them all.
func (t *task) race(clients ...func(*task)) {
	var racing sync.WaitGroup
	for _, client := range clients {
		own := *t
		own.random = mathrand.New(mathrand.NewPCG(t.random.Uint64(), 0))
		racing.Go(func() { client(&own) })
	}
	racing.Wait()
}

func (t *task) chance(percent int) bool { return t.random.IntN(100) < percent }

func (t *task) freshValue() history.Value { return history.Value(t.lastValue.Add(1)) }

// insist repeats an attempt until it has a definite answer, or the task's time is up.
func (t *task) insist(attempt func() history.Op) history.Op {
	for {
		if op := attempt(); op.Outcome.Definite() || wait.Sleep(t.ctx, insistPause) != nil {
			return op
		}
	}
}
