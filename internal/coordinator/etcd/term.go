package etcd

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	claimTimeout = 2 * time.Second

	// A transaction takes whole changes until it is this large.
	batchBytes = 1 << 20
	// A term that falls this far behind its managers gives up.
	maxQueuedBytes = 512 << 20
	// What an op costs beyond its key and value.
	opOverheadBytes = 32

	loadPageRecords = 10_000

	// Nothing reads old revisions, so they are dropped after this much is written.
	compactAfterBytes = 8 << 20
)

var errSuperseded = errors.New("a later term has begun")

// guard is the record that every transaction checks and rewrites. Its revision
// names one commit of one term, so a transaction applies only right after its
// predecessor: never after a later claim, nor twice, nor out of order.
type guard struct {
	Epoch    coordinator.Epoch
	Founding uint64
}

// term implements coordinator.Term as an ordered group commit.
type term struct {
	member   *member
	epoch    coordinator.Epoch
	founding uint64
	ctx      context.Context
	cancel   context.CancelCauseFunc
	wake     wait.Signal

	revision    int64 // Of the guard, as we last wrote it. Used by one goroutine at a time.
	uncompacted int

	mu          sync.Mutex
	queue       []change
	queuedBytes int
}

// change is what one Submit queued, and the Syncs that came after it.
type change struct {
	ops    []coordinator.Op
	bytes  int
	synced chan struct{} // Nil if none waits.
}

// claim begins the next term. If it cannot, the term that it returns has ended.
func claim(ctx context.Context, m *member) *term {
	t := &term{member: m, wake: wait.NewSignal()}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	ctx, cancel := context.WithTimeout(t.ctx, claimTimeout)
	defer cancel()
	last, revision, err := t.readGuard(ctx)
	if err == nil {
		t.epoch = max(last.Epoch+1, coordinator.Epoch(m.recoveries()*coordinator.RecoveryStride))
		t.founding, t.revision = last.Founding, revision
		if revision == 0 {
			t.founding = rand.Uint64() | 1 // Never zero, which would match any.
		}
		err = t.commit(ctx, nil)
	}
	if err != nil {
		t.end(fmt.Errorf("claiming a term: %w", err))
	} else {
		go t.run()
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

// Load reads the local store, which has applied the claim and so all before it.
// Going round the server spares us its count of every key beyond each page.
func (t *term) Load(prefix string, visit func(key string, value []byte) error) error {
	from := []byte(statePrefix + prefix)
	end := prefixEnd(from)
	for {
		page, err := t.member.server.KV().Range(t.ctx, from, end, mvcc.RangeOptions{Limit: loadPageRecords})
		if err != nil {
			return err
		}
		for _, kv := range page.KVs {
			value, err := openRecord(kv.Key, kv.Value)
			if err != nil {
				t.end(err)
				return err
			}
			if err := visit(string(kv.Key[len(statePrefix):]), value); err != nil {
				return err
			}
		}
		if len(page.KVs) < loadPageRecords {
			return nil
		}
		from = append(page.KVs[len(page.KVs)-1].Key, 0)
	}
}

// prefixEnd returns the least key above all that start with prefix, which must
// have a byte other than 0xff.
func prefixEnd(prefix []byte) []byte {
	last := len(prefix) - 1
	for prefix[last] == 0xff {
		last--
	}
	return append(prefix[:last:last], prefix[last]+1)
}

func (t *term) Submit(ops ...coordinator.Op) {
	if len(ops) == 0 || t.ctx.Err() != nil {
		return
	}
	next := change{ops: slices.Clone(ops)}
	for _, op := range ops {
		next.bytes += len(op.Key) + len(op.Value) + opOverheadBytes
	}
	t.mu.Lock()
	defer t.mu.Unlock()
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
		batch, bytes := t.takeBatch()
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
		t.compactAfter(bytes)
	}
}

func (t *term) takeBatch() (batch []change, bytes int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil { // A Submit may have been dropped, so later ones must be too.
		return nil, 0
	}
	n := 0
	for ; n < len(t.queue) && bytes < batchBytes; n++ {
		bytes += t.queue[n].bytes
	}
	batch, t.queue = t.queue[:n:n], t.queue[n:]
	if len(t.queue) == 0 {
		t.queue = nil
	}
	t.queuedBytes -= bytes
	return batch, bytes
}

// round commits a batch or, if that writes nothing, checks that the term stands.
func (t *term) round(batch []change) error {
	if ops := lastWrites(batch); len(ops) > 0 {
		return t.commit(t.ctx, ops)
	}
	_, revision, err := t.readGuard(t.ctx)
	if err == nil && revision != t.revision {
		return errSuperseded
	}
	return err
}

// lastWrites keeps the last op on each key, since a transaction may write a key only once.
func lastWrites(batch []change) []coordinator.Op {
	var ops []coordinator.Op
	places := map[string]int{}
	for _, change := range batch {
		for _, op := range change.ops {
			if place, seen := places[op.Key]; seen {
				ops[place] = op
			} else {
				places[op.Key] = len(ops)
				ops = append(ops, op)
			}
		}
	}
	return ops
}

func (t *term) commit(ctx context.Context, ops []coordinator.Op) error {
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{{
			Key: []byte(guardKey), Target: pb.Compare_MOD, Result: pb.Compare_EQUAL,
			TargetUnion: &pb.Compare_ModRevision{ModRevision: t.revision},
		}},
		Success: []*pb.RequestOp{writeOp(guardKey, wire.Marshal(guard{t.epoch, t.founding}))},
	}
	for _, op := range ops {
		request.Success = append(request.Success, writeOp(statePrefix+op.Key, op.Value))
	}
	response, err := t.member.server.Txn(ctx, request)
	if err != nil {
		return fmt.Errorf("committing: %w", err)
	}
	if !response.Succeeded {
		return errSuperseded
	}
	t.revision = response.Header.Revision
	return nil
}

// readGuard is a linearizable read. The revision is 0 before the first claim.
func (t *term) readGuard(ctx context.Context) (g guard, revision int64, err error) {
	response, err := t.member.server.Range(ctx, &pb.RangeRequest{Key: []byte(guardKey)})
	if err != nil || len(response.Kvs) == 0 {
		return g, 0, err
	}
	value, err := openRecord([]byte(guardKey), response.Kvs[0].Value)
	if err == nil {
		err = wire.Unmarshal(value, &g)
	}
	return g, response.Kvs[0].ModRevision, err
}

func (t *term) compactAfter(bytes int) {
	t.uncompacted += bytes
	if t.uncompacted >= compactAfterBytes {
		t.uncompacted = 0
		request := &pb.CompactionRequest{Revision: t.revision}
		go t.member.server.Compact(t.ctx, request) // If it fails, the next one covers it.
	}
}
