package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wait"
)

const (
	claimTimeout  = 2 * time.Second
	commitTimeout = 5 * time.Second // Less than etcd's own.

	// A transaction takes whole changes until it is this large.
	batchBytes = 1 << 20
	// A term that falls this far behind its managers gives up.
	maxQueuedBytes = 512 << 20
	// What an op costs beyond its key and value.
	opOverheadBytes = 32
)

var (
	errSuperseded = errors.New("a later term has begun")
	errNoCommit   = errors.New("no majority has taken its change in time")
)

// term implements coordinator.Term as an ordered group commit.
type term struct {
	member      *member
	epoch       coordinator.Epoch
	incarnation uint64
	origin      coordinator.Origin
	ctx         context.Context
	cancel      context.CancelCauseFunc
	wake        wait.Signal
	snapshotDue wait.Signal
	settle      func(context.Context) // As in coordinator.Standby.

	mu          sync.Mutex
	guard       guard // As this term last wrote it.
	queue       []change
	queuedBytes int
}

// change is what one Submit or one step of a snapshot queued, and the Syncs that came after it.
type change struct {
	ops      []coordinator.Op
	requests []*pb.RequestOp
	snapshot *snapshot // To be named in the guard.
	bytes    int
	synced   chan struct{} // Nil if none waits.
}

// claim begins the next term. If it cannot, the term that it returns has ended.
func claim(ctx context.Context, m *member, allowed *permits) *term {
	t := &term{member: m, wake: wait.NewSignal(), snapshotDue: wait.NewSignal()}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	ctx, cancel := context.WithTimeoutCause(t.ctx, claimTimeout, errNoCommit)
	defer cancel()
	last, err := m.readLatestGuard(ctx)
	if err == nil {
		t.epoch = last.Epoch.Next(m.recoveries())
		t.incarnation, t.guard = last.Incarnation, last
		t.origin = coordinator.Origin{Sequence: last.Sequence, FullStops: max(m.startTerm, m.server.Term()) / restartTerms}
		if last.Sequence == 0 {
			t.incarnation = rand.Uint64() | 1 // Never zero, which would match any.
		}
		var first change
		if number := t.epoch.Recovery(); number > last.Epoch.Recovery() {
			first.ops = []coordinator.Op{recordRecovery(allowed.order(number))}
		}
		err = t.commit(ctx, first)
	}
	if err != nil {
		t.end(fmt.Errorf("claiming a term: %w", cmp.Or(context.Cause(ctx), err)))
	} else {
		go t.run()
		go t.keepSnapshots()
	}
	return t
}

// end may be called on a nil term.
func (t *term) end(cause error) {
	if t != nil {
		t.cancel(cause)
	}
}

func (t *term) Epoch() coordinator.Epoch { return t.epoch }
func (t *term) Context() context.Context { return t.ctx }

func (t *term) Origin() coordinator.Origin { return t.origin }

func (t *term) Committed() uint64 { return t.committed().Sequence }

func (t *term) Change(ctx context.Context, sequence uint64) ([]byte, error) {
	kv, err := t.member.first(ctx, []byte(changeKey(sequence)), nil)
	if kv == nil {
		return nil, cmp.Or(err, errOvertaken)
	}
	return openRecord(kv.Key, kv.Value)
}

func (t *term) Snapshot(ctx context.Context, emit func(chunk []byte) error) (uint64, error) {
	g := t.committed()
	return g.Sequence, t.member.scanChunks(ctx, g, emit)
}

func (t *term) Submit(ops ...coordinator.Op) {
	if len(ops) == 0 {
		return
	}
	next := change{ops: slices.Clone(ops)}
	for _, op := range ops {
		next.bytes += len(op.Key) + len(op.Value) + opOverheadBytes
	}
	t.enqueue(next)
}

func (t *term) enqueue(next change) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	t.queuedBytes += next.bytes
	if t.queuedBytes > maxQueuedBytes {
		t.end(errors.New("etcd cannot keep up with the managers"))
		return
	}
	t.queue = append(t.queue, next)
	t.wake.Notify()
}

// Sync waits for a round that starts after the call. One that is under way may
// already have been applied, and so says nothing of who leads now.
func (t *term) Sync(ctx context.Context) error {
	t.mu.Lock()
	if len(t.queue) == 0 {
		t.queue = append(t.queue, change{})
		t.wake.Notify()
	}
	last := &t.queue[len(t.queue)-1]
	if last.synced == nil {
		last.synced = make(chan struct{})
	}
	synced := last.synced
	t.mu.Unlock()
	select {
	case <-synced:
		return nil
	case <-t.ctx.Done():
		return rpc.Errorf(rpc.Unknown, "term %d has ended: %v", t.epoch, context.Cause(t.ctx))
	case <-ctx.Done():
		return rpc.Errorf(rpc.Unknown, "waiting for etcd: %v", context.Cause(ctx))
	}
}

func (t *term) run() {
	for t.ctx.Err() == nil {
		batch := t.takeBatch()
		if len(batch) == 0 {
			wait.For(t.ctx, t.wake)
			continue
		}
		if err := t.round(batch); err != nil {
			t.end(err)
			return
		}
		for _, change := range batch {
			if change.synced != nil {
				close(change.synced)
			}
		}
	}
}

func (t *term) takeBatch() (batch []change) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil { // A Submit may have been dropped, so later ones must be too.
		return nil
	}
	n, bytes := 0, 0
	for ; n < len(t.queue) && bytes < batchBytes; n++ {
		bytes += t.queue[n].bytes
	}
	batch, t.queue = t.queue[:n:n], t.queue[n:]
	if len(t.queue) == 0 {
		t.queue = nil
	}
	t.queuedBytes -= bytes
	return batch
}

// round commits a batch or, if that writes nothing, checks that the term stands.
func (t *term) round(batch []change) error {
	var all change
	for _, c := range batch {
		all.ops, all.requests = append(all.ops, c.ops...), append(all.requests, c.requests...)
		all.snapshot = cmp.Or(c.snapshot, all.snapshot)
	}
	if len(all.ops)+len(all.requests) > 0 || all.snapshot != nil {
		return t.commit(t.ctx, all)
	}
	latest, err := t.member.readLatestGuard(t.ctx)
	if err == nil && latest != t.committed() {
		return errSuperseded
	}
	return err
}

func (t *term) committed() guard {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.guard
}

func (t *term) commit(ctx context.Context, c change) error {
	last, encoded := t.committed(), coordinator.EncodeOps(coordinator.Net(c.ops))
	next := guard{
		Epoch: t.epoch, Incarnation: t.incarnation, Sequence: last.Sequence + 1, Written: last.Written + uint64(len(encoded)),
		Snapshot: *cmp.Or(c.snapshot, &last.Snapshot),
	}
	ctx, cancel := context.WithTimeoutCause(ctx, commitTimeout, errNoCommit)
	defer cancel()
	response, err := t.member.server.Txn(ctx, last.transaction(next, encoded, c.requests))
	if err != nil {
		return fmt.Errorf("committing: %w", cmp.Or(context.Cause(ctx), err))
	}
	if !response.Succeeded {
		return errSuperseded
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.guard = next
	if next.snapshotDue() {
		t.snapshotDue.Notify()
	}
	return nil
}

// readLatestGuard is a linearizable read: etcd's own brings the member's store up to date first.
func (m *member) readLatestGuard(ctx context.Context) (guard, error) {
	if _, err := m.server.Range(ctx, &pb.RangeRequest{Key: []byte(guardKey), CountOnly: true}); err != nil {
		return guard{}, err
	}
	return m.readGuard(ctx)
}
