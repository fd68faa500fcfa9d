package maintenance

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/stream"
	"strake/internal/stream/client"
	"strake/internal/wait"
	"strake/internal/wire"
)

// littleLogBytes can be flushed, or replayed, in a few milliseconds.
const littleLogBytes = 256 << 10

// filterTimeout is as in lsm.Config. It is well under FlushStuckAfter, and lets a flush get through 40 MiB a second.
const filterTimeout = 100 * time.Millisecond

// checkpointer writes a range's memtables as tables, and commits the checkpoint records that list them.
type checkpointer struct {
	*Config

	// Each lets one flush, or one commit of a checkpoint record, run at a time.
	FlushTurn, commitTurn wait.Slots

	// installing keeps a flush's tables from coming between a checkpoint's position in the log and its manifest.
	// It is taken before the commit pipeline's lock, and is never held across a call to another node.
	installing sync.Mutex

	StoredBytes atomic.Int64 // By all its flushes, piece by piece.
	awaitsSlot  atomic.Bool  // Its flush waits for those of other ranges.
}

// commitFunc stores a checkpoint record and drops extents, in one step.
type commitFunc = func(record []byte, drop []stream.ExtentID) error

func newCheckpointer(config *Config) *checkpointer {
	return &checkpointer{Config: config, FlushTurn: wait.NewSlots(1), commitTurn: wait.NewSlots(1)}
}

// run returns when the range has ended.
func (c *checkpointer) run() {
	// The first checkpoint lets go of the log that an earlier owner left.
	if c.Log.Retired() > 0 {
		c.FlushWanted.Notify()
	}
	for wait.For(c.Lifetime, c.FlushWanted) {
		c.Shared.flushProgress.begin(c.Shared.uptime())
		c.Retry("writing a checkpoint", c.checkpointInTurn)
		c.Shared.flushProgress.end()
	}
}

// checkpointInTurn is RollAndCheckpoint, in one of the server's slots.
func (c *checkpointer) checkpointInTurn() error {
	c.awaitsSlot.Store(true)
	defer c.awaitsSlot.Store(false)
	return withSlot(c.Ctx, c.Shared.Flushing, func() error {
		c.awaitsSlot.Store(false)
		return c.RollAndCheckpoint()
	})
}

// RollAndCheckpoint first moves the log to a new extent, so that the checkpoint can drop all the old ones.
func (c *checkpointer) RollAndCheckpoint() error {
	return withSlot(c.Ctx, c.FlushTurn, func() error {
		if err := c.roll(); err != nil {
			return err
		}
		return c.Checkpoint(c.Lifetime)
	})
}

// CheckpointOnce is RollAndCheckpoint for a caller that will not try again. A failure may leave memtables frozen, so run takes over.
func (c *checkpointer) CheckpointOnce() error {
	err := c.RollAndCheckpoint()
	if err != nil {
		c.FlushWanted.Notify()
	}
	return err
}

func (c *checkpointer) roll() error {
	if c.Commits.Unflushed().Bytes == 0 && !c.Set.HasOutdated(stream.Log) {
		return nil
	}
	return c.Log.Roll(c.Ctx)
}

// Checkpoint flushes, and commits a checkpoint record that no longer needs the flushed part of the log.
func (c *checkpointer) Checkpoint(ctx context.Context) error {
	if err := c.flush(ctx); err != nil {
		return dropWasted(c.Ctx, err, c.Commit)
	}
	c.Shared.Counters.Checkpoints.Add(1)
	c.Shared.TickNow.Notify()
	if c.State() == partition.Closing { // Requests are waiting, and the log or the last checkpoint covers these tables.
		return c.NotOwner()
	}
	return c.Commit(ctx)
}

// LastCheckpoint leaves everything in the tables, and has release give up the range's streams. The range must have stopped serving.
func (c *checkpointer) LastCheckpoint(release commitFunc) error {
	return withSlot(c.Lifetime, c.FlushTurn, func() error {
		if err := c.flush(c.Lifetime); err != nil {
			return err
		}
		c.Log.Close()
		c.Blobs.Close()
		return c.CommitWith(c.Lifetime, release)
	})
}

// flush writes every record applied so far to tables.
func (c *checkpointer) flush(ctx context.Context) error {
	if err := AwaitDurable(ctx, c.Commits.Freeze()); err != nil {
		return err
	}
	c.offerLog()
	if err := c.Tables.Track(client.WithProgress(ctx, c.earnTokens), c.FlushClass, &c.Shared.Counters.FlushedBytes, c.Tree.Flush); err != nil {
		return err
	}
	c.Commits.MarkFlushed() // There may have been no rows to install.
	return nil
}

// earnTokens starts the writes that a stored piece of a flush pays for.
func (c *checkpointer) earnTokens(storedBytes int64) {
	now := c.Shared.uptime()
	c.StoredBytes.Add(storedBytes)
	c.Shared.flushProgress.move(now)
	startWrites(c.Writes.earn(storedBytes, now))
}

func (c *checkpointer) installFlush(install func()) {
	c.installing.Lock()
	defer c.installing.Unlock()
	install()
	c.Commits.MarkFlushed()
}

func AwaitDurable(ctx context.Context, durable <-chan error) error {
	select {
	case err := <-durable:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (c *checkpointer) Commit(ctx context.Context) error { return c.CommitWith(ctx, c.Set.Commit) }

// CommitMirrored commits a checkpoint record, and waits until the metadata mirror has it.
func (c *checkpointer) CommitMirrored(ctx context.Context) error {
	if err := c.Commit(ctx); err != nil {
		return err
	}
	return c.Set.AwaitMirror(ctx)
}

// CommitWith records the tables as they stand, and drops the tables and log
// extents that this leaves unneeded. The tables are never ahead of the log position that goes
// with them: if the log lost its end, replaying the rest over them would take only some rows back.
func (c *checkpointer) CommitWith(ctx context.Context, commit commitFunc) error {
	return withSlot(ctx, c.commitTurn, func() error {
		c.installing.Lock()
		next := c.Commits.NextCheckpoint()
		manifest, unneeded := c.Tables.reconcile(c.Tree, c.Log.Unneeded(next.Logged))
		c.installing.Unlock()
		next.Manifest = manifest
		err := commit(wire.Marshal(next), unneeded)
		if err == nil {
			c.Commits.MarkCheckpointed(&next)
		}
		return err
	})
}

// offerLog tells the coming flush where its records lie, unless space is short, since a retained log takes more than a table.
func (c *checkpointer) offerLog() {
	c.Tables.logged.Places = nil
	if !c.Blobs.SpaceIsShort() {
		c.Tables.logged.Places = c.Log.Places(c.Commits.LastFrozenRecord())
	}
}

// FlushInTurn is flush, once no other is under way.
func (c *checkpointer) FlushInTurn(ctx context.Context) error {
	return withSlot(ctx, c.FlushTurn, func() error { return c.flush(ctx) })
}
