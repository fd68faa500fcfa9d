package etcd

import (
	"context"
	"fmt"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"strake/internal/wait"
)

// A snapshot is taken once the changes since the last one outweigh it. So each byte that the
// managers write is stored about twice, and the database stays within a few times their state.
// One is taken at a time, and covers all before it, so no work can queue.
const (
	leastBacklogBytes = 8 << 20
	// What a change costs in etcd's keys and revisions, beyond its bytes.
	changeOverheadBytes = 1 << 10

	// A snapshot is written, and what it replaces is deleted, in steps that are
	// small enough for the managers' commits to go between.
	snapshotChunkBytes = 128 << 10
	changesPerDeletion = 1000
	snapshotStepPause  = 10 * time.Millisecond

	// followerGrace is how long the changes in a snapshot are kept for standbys that lag.
	followerGrace = time.Second
)

func (g guard) backlogBytes() uint64 { return g.Written - g.Snapshot.Written }

func (g guard) snapshotDue() bool {
	weight := g.backlogBytes() + (g.Sequence-g.Snapshot.Sequence)*changeOverheadBytes
	return weight >= max(leastBacklogBytes, g.Snapshot.Bytes)
}

// keepSnapshots runs for as long as the term does.
func (t *term) keepSnapshots() {
	for wait.For(t.ctx, t.snapshotDue) {
		if g := t.committed(); g.snapshotDue() {
			if err := t.takeSnapshot(g); err != nil {
				t.end(fmt.Errorf("taking a snapshot: %w", err))
			}
		}
	}
}

// takeSnapshot changes no record, so a term that ends halfway leaves only some
// keys that nothing refers to. The next snapshot deletes them.
func (t *term) takeSnapshot(g guard) error {
	unfinished := deleteOp(chunkKey(g.Snapshot.Sequence+1, 0), chunkKey(g.Sequence, 0))
	if err := t.step(change{requests: []*pb.RequestOp{unfinished}}); err != nil {
		return err
	}
	taken, err := t.writeChunks(g)
	if err != nil {
		return err
	}
	if err := t.step(change{snapshot: &taken}); err != nil {
		return err
	}
	if err := wait.Sleep(t.ctx, followerGrace); err != nil {
		return err
	}
	return t.deleteBefore(taken.Sequence)
}

func (t *term) writeChunks(g guard) (snapshot, error) {
	taken := snapshot{Sequence: g.Sequence, Written: g.Written}
	err := t.member.scanChunks(t.ctx, g, func(chunk []byte) error {
		request := putOp(chunkKey(taken.Sequence, taken.Chunks), chunk)
		taken.Chunks, taken.Bytes = taken.Chunks+1, taken.Bytes+uint64(len(chunk))
		return t.step(change{requests: []*pb.RequestOp{request}})
	})
	return taken, err
}

// deleteBefore deletes what the snapshot at sequence has replaced, and has etcd drop its history.
func (t *term) deleteBefore(sequence uint64) error {
	next, err := t.member.oldestChange(t.ctx)
	for err == nil && next <= sequence {
		next = min(next+changesPerDeletion, sequence+1)
		err = t.step(change{requests: []*pb.RequestOp{deleteOp(changePrefix, changeKey(next))}})
	}
	if err == nil {
		err = t.step(change{requests: []*pb.RequestOp{deleteOp(snapshotPrefix, chunkKey(sequence, 0))}})
	}
	if err == nil {
		request := &pb.CompactionRequest{Revision: t.member.server.KV().Rev(), Physical: true}
		_ = t.member.use(func() error { // If it fails, the next one covers it.
			_, err := t.member.server.Compact(t.ctx, request)
			return err
		})
	}
	return err
}

func (m *member) oldestChange(ctx context.Context) (uint64, error) {
	kv, err := m.first(ctx, []byte(changePrefix), []byte(guardKey))
	if kv == nil {
		return 0, err
	}
	return strconv.ParseUint(string(kv.Key[len(changePrefix):]), 16, 64)
}

func (t *term) step(c change) error {
	t.enqueue(c)
	if err := t.Sync(t.ctx); err != nil {
		return err
	}
	return wait.Sleep(t.ctx, snapshotStepPause)
}
