package maintenance

import (
	"context"
	"sync/atomic"
	"time"

	"strake/internal/admission"
	"strake/internal/partition/lsm"
	"strake/internal/wait"
)

// frugalAfterOpen keeps a busy range from rewriting the tables that it shares with
// its siblings just as the load that split them arrives, and again at each further split.
const frugalAfterOpen = 2 * time.Minute

// compactor merges a range's tables when the server's compaction schedule says that it is due.
type compactor struct {
	*Config
	commitCheckpoint func(context.Context) error
	openedAt         time.Duration

	wanted  wait.Signal   // A compaction is due, or there are tables to drop.
	Due     atomic.Bool   // The schedule has started a compaction, which has yet to end.
	gathers atomic.Bool   // The server wants the values that were left in the log copied into tables.
	Turn    wait.Slots    // One compaction runs at a time.
	warmed  chan struct{} // Closed once warm has finished.
}

func NewCompactor(config *Config, commitCheckpoint func(context.Context) error, now time.Duration) *compactor {
	return &compactor{
		Config: config, commitCheckpoint: commitCheckpoint, openedAt: now,
		wanted: wait.NewSignal(), Turn: wait.NewSlots(1), warmed: make(chan struct{}),
	}
}

// Warm loads the tables' filters while the log is replayed. The flush that follows
// a failover consults them, and would otherwise read each piece in turn.
func (c *compactor) Warm() {
	defer close(c.warmed)
	if err := c.Tree.Warm(c.Ctx); err != nil && c.Ctx.Err() == nil {
		c.Logger.Warn("could not warm the cache", "error", err)
	}
}

func (c *compactor) run() {
	if !wait.For(c.Ctx, c.warmed) {
		return
	}
	for range settleAfterOpen / TickInterval {
		if c.Tree.CompactionUrgency(lsm.Frugal) >= 1 || wait.Sleep(c.Ctx, TickInterval) != nil {
			break
		}
	}
	for wait.For(c.Ctx, c.wanted) {
		if !c.Due.Load() {
			_ = c.commitCheckpoint(c.Ctx) // It drops lingering tables. After a failure, the next commit does.
			continue
		}
		c.Retry("compacting", c.compactInSlot)
		c.Due.Store(false)
		c.Shared.TickNow.Notify()
	}
}

// Start begins the compaction that next has described.
func (c *compactor) Start() {
	c.Due.Store(true)
	c.wanted.Notify()
}

// next describes the compaction that the range wants, whose urgency is zero if it wants none.
func (c *compactor) next(now time.Duration) wantedCompaction {
	mode := c.mode(now)
	urgency := c.Tree.CompactionUrgency(mode)
	if c.standsInForFlushes() || c.Tree.Stats().Fragmented { // It waits for no turn, and does not show that compactions are behind.
		return wantedCompaction{c, max(urgency, pressingUrgency), 0}
	}
	if mode == lsm.Everything { // It may be long, and is no reason for the server's compactions to stop giving way.
		urgency = max(pressingUrgency/2, c.Tree.CompactionUrgency(lsm.Idle))
	}
	return wantedCompaction{c, urgency, c.Tree.CompactionDebt(mode)}
}

func (c *compactor) mode(now time.Duration) lsm.Mode {
	idle := c.Commits.Unflushed().idle(now)
	if idle && c.Writes.Full.Load() && c.Tree.Stats().Runs > 1 { // Deletes may have emptied many tables, however few bytes they freed.
		return lsm.Everything
	}
	if !idle && c.gathers.Load() {
		return lsm.Gathering
	}
	return chooseMode(idle, now-c.openedAt)
}

// chooseMode says which compactions are worth doing in a range that has been open for so long.
func chooseMode(idle bool, age time.Duration) lsm.Mode {
	switch {
	case idle:
		return lsm.Idle
	case age < frugalAfterOpen:
		return lsm.Frugal
	}
	return lsm.Needed
}

// CompactEverything is an operator's compaction, which takes none of the server's slots.
func (c *compactor) CompactEverything() error {
	return withSlot(c.Ctx, c.Turn, func() error { return c.compactInSteps(lsm.Everything, nil) })
}

// separateSecrets sees to it that no table which a backup would copy holds any of partition.Secrets.
func (c *compactor) separateSecrets(ctx context.Context) error {
	if mixed, err := c.Tree.MixesApart(ctx); !mixed {
		return err
	}
	return withSlot(ctx, c.Turn, func() error { return c.compactBy(c.Tree.Separate) })
}

// compactInSlot takes the range's turn first, so that it holds no slot while it waits for an operator's compaction.
func (c *compactor) compactInSlot() error {
	return withSlot(c.Ctx, c.Turn, func() error {
		return c.Shared.compacting.with(c.Ctx, func() int { return c.Tree.Stats().Runs }, func(giveWay func(context.Context) error) error {
			return c.compactInSteps(c.mode(c.Shared.uptime()), giveWay)
		})
	})
}

func (c *compactor) compactInSteps(mode lsm.Mode, between func(context.Context) error) error {
	return c.compactBy(func(ctx context.Context) error { return c.Tree.CompactInSteps(ctx, mode, between) })
}

// compactBy runs a compaction, and commits its tables. The caller has the range's turn.
func (c *compactor) compactBy(compact func(context.Context) error) error {
	class := c.compactionClass
	if c.standsInForFlushes() {
		class = func() admission.Class { return admission.Flush }
	}
	if err := c.Tables.Track(c.Ctx, class, &c.Shared.Counters.CompactedBytes, compact); err != nil {
		c.Troubles.NoteRead(err)
		return dropWasted(c.Ctx, err, c.commitCheckpoint)
	}
	c.Shared.Counters.Compactions.Add(1)
	return c.commitCheckpoint(c.Ctx)
}
