package server

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/retry"
	"strake/internal/wait"
)

const (
	// maxRetiredLogExtents bounds the extents that failures may leave in a log.
	maxRetiredLogExtents = 8
	// settleAfterOpen keeps a new owner from starting long work on a range that is
	// likely to split or move again.
	settleAfterOpen = 5 * time.Second
	// retryPause separates the attempts at anything that must be tried until it works.
	retryPause = 200 * time.Millisecond
)

// maintenance is a range's background work. Each of its three workers has a goroutine, and the server's
// maintenance tick tells them when there is work to do.
type maintenance struct {
	*maintenanceConfig
	stop context.CancelFunc // Ends ctx.

	// shortening counts the handovers for which writes are paced until the log is short.
	shortening atomic.Int32

	checkpoints *checkpointer
	compactions *compactor
	collections *collectionRunner
}

// maintenanceConfig is what the workers of a range's maintenance have in common.
type maintenanceConfig struct {
	*storage
	life    *lifecycle
	commits *commitPipeline
	writes  *writeController
	shared  *resources
	bounds  keys.Interval
	logger  *slog.Logger

	// newMaintenance sets these.
	ctx      context.Context // Ends when the range starts to close.
	troubles *troubles
}

func newMaintenance(config maintenanceConfig, now time.Duration) *maintenance {
	m := &maintenance{maintenanceConfig: &config}
	m.ctx, m.stop = context.WithCancel(config.life.ctx)
	m.troubles = newTroubles()
	m.checkpoints = newCheckpointer(&config)
	m.compactions = newCompactor(&config, m.checkpoints.commit, now)
	m.collections = newCollectionRunner(&config)
	return m
}

// run returns when the range has ended.
func (m *maintenance) run(uptime func() time.Duration) {
	go m.compactions.run(uptime)
	go m.collections.run()
	go m.recheckRows()
	m.checkpoints.run()
}

// treeConfig completes the configuration of the range's tree with the hooks of its flushes and compactions.
func (m *maintenance) treeConfig(config lsm.Config) lsm.Config {
	config.TableBytes, config.LargeTableBytes = m.shared.budget.tableBytes, m.shared.budget.largeTableBytes
	config.FlushYield, config.CompactionYield = m.yieldFlush, m.yieldCompaction
	config.Hurried, config.InstallFlush = m.life.isChangingHands, m.checkpoints.installFlush
	return config
}

// tick starts whatever is due, except a compaction, whose turn the server decides.
func (m *maintenance) tick(now time.Duration, server serverTotals) {
	m.commits.trimAttempts()
	unflushed, stats := m.commits.unflushedWrites(), m.tree.Stats()
	if m.writes.review(stats) {
		m.logger.Warn("a range has too many tables, and takes only reads and deletes", "bounds", m.bounds, "table_bytes", stats.TableBytes)
	}
	bound := m.shared.logBound.Load()
	isLong := unflushed.bytes >= bound.flush || stats.ActiveBytes >= maxActiveBytes
	if isLong || unflushed.due(now, server, m.life.assignment.Range) || m.log.Retired() >= maxRetiredLogExtents {
		m.commits.flushWanted.Notify()
	}
	pacedAbove := bound.paced
	if m.shortening.Load() > 0 {
		pacedAbove = bound.short
	}
	if m.life.isServing() && (unflushed.logBytes() > pacedAbove || stats.ActiveBytes+stats.FrozenBytes > bound.memtables) {
		m.writes.beginPacing(now)
		startAll(m.writes.releaseIfStuck(now))
	} else if m.writes.isPacing() {
		startAll(m.writes.endPacing())
	}
	if heldFor, report := m.writes.reviewHold(now, server.lacksMemory); report {
		m.logger.Info("writes are waiting for a flush or a compaction", "for", heldFor, "runs", stats.Runs, "log_bytes", unflushed.logBytes(), "paced_above", pacedAbove,
			"flush_awaits_others", m.checkpoints.awaitsSlot.Load(), "flushed_bytes", m.checkpoints.storedBytes.Load(), "server_lacks_memory", server.lacksMemory)
	}
	if m.tables.hasLingering() {
		m.compactions.wanted.Notify()
	}
	if m.collector.Due() {
		m.collections.wanted.Notify()
	}
}

// retry repeats step until it succeeds or the range starts to close. The status names it if that takes long.
func (c *maintenanceConfig) retry(what string, step func() error) {
	const failuresPerWarning = 50
	for failures := 0; ; failures++ {
		err := step()
		c.troubles.note(what, err)
		if err == nil || wait.Sleep(c.ctx, pauseAfter(err, failures)) != nil {
			return
		}
		if failures%failuresPerWarning == 0 {
			c.logger.Warn("still "+what, "error", err)
		}
	}
}

// pauseAfter grows for attempts that are costly or hopeless, so that they do not keep the disks busy.
func pauseAfter(err error, failures int) time.Duration {
	switch {
	case isCorrupt(err):
		return retry.Backoff{First: retryPause, Limit: time.Minute}.Pause(failures)
	case isWasted(err):
		return retry.Backoff{First: retryPause, Limit: 5 * time.Second}.Pause(failures)
	}
	return retryPause
}
