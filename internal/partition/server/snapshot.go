package server

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// snapshot commits a checkpoint, and describes it. The commit proves that this server still owns
// the range. No collection runs meanwhile, so the set lists every blob extent that the rows need.
func (r *Range) snapshot(ctx context.Context) (s partition.Snapshot, err error) {
	c := r.maintenance.checkpoints
	commit := func(record []byte, drop []stream.ExtentID) error {
		s.Root = record
		return r.set.Commit(record, drop)
	}
	checkpoint := func() error {
		err := c.roll()
		if err == nil {
			err = c.flush(r.life.ctx)
		}
		if err == nil {
			s.Blobs, err = r.blobs.SealAll(ctx)
		}
		if err != nil {
			r.commits.flushWanted.Notify() // It may have left memtables frozen.
			return err
		}
		return c.commitWith(r.life.ctx, commit)
	}
	if err := r.maintenance.compactions.separateSecrets(ctx); err != nil {
		return s, err
	}
	now := r.server.clock.Uptime()
	urgent := r.versions.halts.Load() != nil || r.server.movePauses.holdUpRenames(r.bounds, now)
	if !urgent && wait.Sleep(r.life.ctx, snapshotDelay(now, r.assignment.Range, r.server.memtableBytes.Load())) != nil {
		return s, r.life.notOwner()
	}
	err = r.collector.Pause(ctx, func() error {
		// A backup asks all ranges at once, so in the flushes' slots it would hold up the one that ends a stall.
		return withSlot(ctx, r.server.snapshotting, func() error { return withSlot(ctx, c.flushTurn, checkpoint) })
	})
	s.Moves = r.versions.byScope().moves()
	return s, err
}

func (r *Range) readMoves(context.Context) (partition.Moves, error) {
	return r.versions.byScope().moves(), nil
}

func (v *scopeVersions) moves() partition.Moves {
	moves := partition.Moves{}
	for scope, version := range v.all {
		if tenant, ok := strings.CutPrefix(scope, partition.MoveScope); ok {
			moves[tenant] = version
		}
	}
	return moves
}

func (s *Server) pauseMoves(_ context.Context, pause partition.Pause) (rpc.None, error) {
	s.movePauses.apply(pause, s.clock.Uptime())
	return rpc.None{}, nil
}

func (s *Server) deliveriesArePaused() bool {
	return s.movePauses.any(s.clock.Uptime(), func(tenant string) bool { return tenant == partition.Deliveries })
}

// movePauses are those that backups have asked of a server.
type movePauses struct {
	mu  sync.Mutex
	all []movePause
}

type movePause struct {
	partition.Pause
	until time.Duration // An uptime.
}

func (m *movePauses) apply(pause partition.Pause, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.all = slices.DeleteFunc(m.all, func(p movePause) bool { return p.until <= now || p.ID == pause.ID && p.Tenant == pause.Tenant })
	if !pause.End {
		m.all = append(m.all, movePause{pause, now + partition.MovePause})
	}
}

func (m *movePauses) any(now time.Duration, matches func(tenant string) bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(m.all, func(p movePause) bool { return now < p.until && matches(p.Tenant) })
}

func (m *movePauses) cover(key []byte, now time.Duration) bool {
	return m.any(now, func(tenant string) bool { return tenant == string(keys.Tenant(key)) })
}

// holdUpRenames reports whether a client's rename may be waiting within an interval.
func (m *movePauses) holdUpRenames(within keys.Interval, now time.Duration) bool {
	return m.any(now, func(tenant string) bool {
		return tenant != partition.Deliveries && within.Overlaps(keys.Prefixed([]byte(tenant+"/")))
	})
}

// snapshotDelay spreads out the snapshots of a backup, which asks all ranges at once. On a busy server each is
// taken at the moment when its range would flush anyway. The less a server has to flush, the sooner they all are.
func snapshotDelay(now time.Duration, id partition.RangeID, memtableBytes int64) time.Duration {
	return time.Duration(float64(untilFlushMoment(now, id)) * min(1, float64(memtableBytes)/maxPinnedBytes))
}

func (r *Range) sealBlobs(ctx context.Context) ([]stream.ExtentID, error) {
	return r.blobs.SealAll(ctx)
}

// SnapshotTables returns the tables of a snapshot's checkpoint record, but for those of partition.Secrets.
func SnapshotTables(checkpoint []byte) ([]lsm.TableInfo, error) {
	_, manifests, err := mergeCheckpoints([][]byte{checkpoint})
	if err != nil {
		return nil, err
	}
	return lsm.TablesOf(manifests[0], partition.Secrets)
}

// SnapshotStore has a snapshot's tables, and the extents of the log that they point into.
type SnapshotStore interface {
	lsm.Store
	ReadSpan(context.Context, stream.Span) ([]byte, error)
}

// SnapshotReader reads the rows of a snapshot, away from any range.
type SnapshotReader struct{ tree *lsm.Tree }

// OpenSnapshot opens a snapshot's checkpoint record, whose tables are in store. It does no I/O.
func OpenSnapshot(checkpoint []byte, bounds keys.Interval, store SnapshotStore) (SnapshotReader, error) {
	const cacheBytes = 8 << 20 // For the tables' indexes.
	_, manifests, err := mergeCheckpoints([][]byte{checkpoint})
	if err != nil {
		return SnapshotReader{}, err
	}
	tree, err := lsm.Open(lsm.Config{Store: store, Log: &loggedValues{read: store.ReadSpan}, Cache: lsm.NewCache(cacheBytes), Bounds: bounds, TableBytes: 1}, manifests...)
	return SnapshotReader{tree}, err
}

// Scan calls visit with each row within an interval, until that fails. A row is valid only during its call.
func (s SnapshotReader) Scan(ctx context.Context, within keys.Interval, visit func(key []byte, row partition.Row) error) error {
	return s.scan(ctx, within, false, visit)
}

// ScanEach is Scan for disjoint intervals, in order, of which visit is told the index. It reads what neighbours share only once.
func (s SnapshotReader) ScanEach(ctx context.Context, intervals []keys.Interval, visit func(i int, key []byte, row partition.Row) error) error {
	const rowsPerSeek = 1024 // It costs less to pass over fewer.
	if len(intervals) == 0 {
		return nil
	}
	snapshot := s.tree.Durable(ctx)
	defer snapshot.Release()
	rows := snapshot.Sweep(keys.Interval{Start: intervals[0].Start, End: intervals[len(intervals)-1].End})
	for i, passed := 0, 0; rows.Next(); {
		for !intervals[i].EndsAfter(rows.Key()) {
			i++
		}
		if !intervals[i].Contains(rows.Key()) {
			passed++
			if passed%rowsPerSeek == 0 {
				rows.SkipTo(intervals[i].Start)
			}
			continue
		}
		row, err := parseRow(rows.Value())
		if err == nil {
			err = visit(i, rows.Key(), row)
		}
		if err != nil {
			return err
		}
	}
	return rows.Err()
}

// ScanFirsts is Scan, for only the first row of each partition key.
func (s SnapshotReader) ScanFirsts(ctx context.Context, within keys.Interval, visit func(key []byte, row partition.Row) error) error {
	return s.scan(ctx, within, true, visit)
}

func (s SnapshotReader) scan(ctx context.Context, within keys.Interval, onlyFirsts bool, visit func(key []byte, row partition.Row) error) error {
	snapshot := s.tree.Durable(ctx)
	defer snapshot.Release()
	rows := snapshot.Sweep(within)
	for rows.Next() {
		row, err := parseRow(rows.Value())
		if err == nil {
			err = visit(rows.Key(), row)
		}
		if err != nil {
			return err
		}
		if onlyFirsts {
			rows.SkipTo(keys.AfterPartition(rows.Key()))
		}
	}
	return rows.Err()
}
