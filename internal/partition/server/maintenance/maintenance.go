// Package maintenance is the background work of a server's ranges. It knows nothing of requests.
//
// Each range has Workers, which flush (checkpoint.go), compact (compact.go) and collect garbage (collect.go). All of a server's ranges
// draw on one Shared, whose regular tick starts that work (tick.go). The function prioritize says in which class it waits for processors and disks.
//
// A write meets this package in two places: the WriteController paces it if flushes have fallen behind, and Shared counts its bytes.
// The server's tests, which need whole ranges, also drive the workers step by step.
package maintenance

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/collector"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/records"
	"strake/internal/retry"
	"strake/internal/stream/client"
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

// Workers is a range's background work. Each of its three workers has a goroutine, and the server's
// maintenance tick tells them when there is work to do.
type Workers struct {
	*Config
	Stop context.CancelFunc // Ends ctx.

	// Shortening counts the handovers for which writes are paced until the log is short.
	Shortening atomic.Int32

	Checkpoints *checkpointer
	Compactions *compactor
	Collections *collectionRunner
}

// Config is what the workers of a range's maintenance have in common.
type Config struct {
	*Storage
	ID      partition.RangeID
	Commits Commits
	Writes  *WriteController
	Shared  *Shared
	Bounds  keys.Interval
	Logger  *slog.Logger

	FlushWanted wait.Signal // Asks for a checkpoint.

	Lifetime        context.Context // Ends when the range has stopped for good.
	State           func() partition.RangeState
	IsChangingHands func() bool // The range is opening or closing, or the manager is about to move or split it.
	NotOwner        func() error

	// New sets these.
	Ctx      context.Context // Ends when the range starts to close.
	Troubles *troubles
}

func (c *Config) isServing() bool { return c.State() == partition.Serving }

// Commits is the commit pipeline's side of checkpoints.
type Commits interface {
	Freeze() (durable <-chan error)
	LastFrozenRecord() uint64
	MarkFlushed()
	NextCheckpoint() records.Checkpoint
	MarkCheckpointed(*records.Checkpoint)
	Unflushed() Unflushed
	TrimAttempts()
}

// New starts no worker.
func New(config Config) *Workers {
	m := &Workers{Config: &config}
	m.Ctx, m.Stop = context.WithCancel(config.Lifetime)
	m.Troubles = newTroubles()
	m.Checkpoints = newCheckpointer(&config)
	m.Compactions = NewCompactor(&config, m.Checkpoints.Commit, config.Shared.uptime())
	m.Collections = newCollectionRunner(&config)
	return m
}

// Run returns when the range has ended.
func (m *Workers) Run() {
	go m.Compactions.run()
	go m.Collections.run()
	go m.recheckRows()
	m.Checkpoints.run()
}

// OpenTree opens the range's tree, in place of any that it had.
func (m *Workers) OpenTree(manifests [][]byte) (err error) {
	s := m.Shared
	m.Tree, err = lsm.Open(lsm.Config{
		Store: m.Tables, Cache: s.Cache, Bounds: m.Bounds, Apart: partition.Secrets,
		Log: &m.Tables.logged, MaySeparate: s.Values.Limits.maySeparate, MinLogShare: s.Values.Limits.MinLogShare, LeavesInLog: s.Values.leavesInLog.Load,
		TableBytes: s.Budget.TableBytes, LargeTableBytes: s.Budget.LargeTableBytes, FilterTimeout: filterTimeout,
		FlushYield: m.YieldFlush, CompactionYield: m.YieldCompaction, Hurried: m.IsChangingHands, InstallFlush: m.Checkpoints.installFlush,
	}, manifests...)
	return err
}

// CompactionDebt is what the compaction that is due would merge.
func (m *Workers) CompactionDebt() int64 {
	return m.Tree.CompactionDebt(m.Compactions.mode(m.Shared.uptime()))
}

// tick starts whatever is due, except a compaction, whose turn the server decides.
func (m *Workers) tick(now time.Duration, server serverTotals) {
	m.Commits.TrimAttempts()
	unflushed, stats := m.Commits.Unflushed(), m.Tree.Stats()
	if m.Writes.review(stats) {
		m.Logger.Warn("a range has too many tables, and takes only reads and deletes", "bounds", m.Bounds, "table_bytes", stats.TableBytes)
	}
	bound := m.Shared.LogBound.Load()
	isLong := unflushed.Bytes >= bound.Flush || stats.ActiveBytes >= maxActiveBytes
	if isLong || unflushed.due(now, server, m.ID) || m.Log.Retired() >= maxRetiredLogExtents {
		m.FlushWanted.Notify()
	}
	pacedAbove := bound.Paced
	if m.Shortening.Load() > 0 {
		pacedAbove = bound.Short
	}
	if m.isServing() && (unflushed.LogBytes() > pacedAbove || stats.ActiveBytes+stats.FrozenBytes > bound.memtables) {
		m.Writes.beginPacing(now)
		startWrites(m.Writes.releaseIfStuck(now))
	} else if m.Writes.IsPacing() {
		startWrites(m.Writes.endPacing())
	}
	if heldFor, report := m.Writes.reviewHold(now, server.lacksMemory); report {
		m.Logger.Info("writes are waiting for a flush or a compaction", "for", heldFor, "runs", stats.Runs, "log_bytes", unflushed.LogBytes(), "paced_above", pacedAbove,
			"flush_awaits_others", m.Checkpoints.awaitsSlot.Load(), "flushed_bytes", m.Checkpoints.StoredBytes.Load(), "server_lacks_memory", server.lacksMemory)
	}
	if m.Tables.hasLingering() {
		m.Compactions.wanted.Notify()
	}
	if m.Collector.Due() {
		m.Collections.wanted.Notify()
	}
}

// Retry repeats step until it succeeds or the range starts to close. The status names it if that takes long.
func (c *Config) Retry(what string, step func() error) {
	const failuresPerWarning = 50
	for failures := 0; ; failures++ {
		err := step()
		c.Troubles.note(what, err)
		if err == nil || wait.Sleep(c.Ctx, pauseAfter(err, failures)) != nil {
			return
		}
		if failures%failuresPerWarning == 0 {
			c.Logger.Warn("still "+what, "error", err)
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

// Storage is where a range keeps its data. Its fields are set while the range opens, and are constant afterwards.
type Storage struct {
	Set       *client.Set
	Log       *client.Log
	Blobs     *client.BlobWriter
	Tables    *tableStore
	Tree      *lsm.Tree
	Collector *collector.Collector
}
