// Package coordinatortest gives managers their terms without etcd.
package coordinatortest

import (
	"context"
	"slices"
	"sync"

	"strake/internal/coordinator"
	"strake/internal/rpc"
)

// Memory keeps the managers' state in one process, for simulations, which
// cannot run etcd in virtual time. Changes become durable only at a Sync, so a
// term that ends loses what it had merely submitted, as a real one may.
type Memory struct {
	mu sync.Mutex
	stored
	current *memoryTerm
	floor   coordinator.Epoch // Of the next term.
}

// stored keeps the changes of the last two terms apart from the rest, so that Load
// takes a manager through both a snapshot and a log.
type stored struct {
	snapshot          []coordinator.Op
	previous, changes [][]coordinator.Op
}

// Survivor notes what is stored now. The returned function is a forced recovery
// from that: it ends the current term, and the next begins with the earlier state.
func (m *Memory) Survivor() (recoverFrom func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	known := stored{m.snapshot, m.previous, slices.Clone(m.changes)}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.current.end()
		m.stored, m.floor = known, m.floor+coordinator.RecoveryStride
	}
}

// Begin ends the current term and starts the next, which lasts no longer than ctx.
func (m *Memory) Begin(ctx context.Context) coordinator.Term {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := &memoryTerm{memory: m, epoch: 1}
	next.ctx, next.end = context.WithCancel(ctx)
	if m.current != nil {
		m.current.end()
		next.epoch = max(m.current.epoch+1, m.floor)
	}
	m.current = next
	records := coordinator.Net(slices.Concat(m.snapshot, slices.Concat(m.previous...)))
	m.stored = stored{snapshot: slices.DeleteFunc(records, func(op coordinator.Op) bool { return op.Value == nil }), previous: m.changes}
	return next
}

// Load gives the followers what a standby would have been given, had it started with the term
// before the current one.
func (m *Memory) Load(followers ...coordinator.Follower) error {
	m.mu.Lock()
	ops := slices.Concat(m.snapshot, slices.Concat(m.previous...), slices.Concat(m.changes...))
	m.mu.Unlock()
	for _, op := range ops {
		if err := (coordinator.Standby{Followers: followers}).Apply(op); err != nil {
			return err
		}
	}
	return nil
}

type memoryTerm struct {
	memory    *Memory
	epoch     coordinator.Epoch
	ctx       context.Context
	end       context.CancelFunc
	submitted []coordinator.Op
}

func (t *memoryTerm) Epoch() coordinator.Epoch { return t.epoch }
func (t *memoryTerm) Context() context.Context { return t.ctx }

func (t *memoryTerm) Submit(ops ...coordinator.Op) {
	t.memory.mu.Lock()
	defer t.memory.mu.Unlock()
	t.submitted = append(t.submitted, ops...)
}

func (t *memoryTerm) Sync(context.Context) error {
	t.memory.mu.Lock()
	defer t.memory.mu.Unlock()
	if t.ctx.Err() != nil {
		return rpc.Errorf(rpc.Unknown, "term %d has ended", t.epoch)
	}
	if len(t.submitted) > 0 {
		t.memory.changes = append(t.memory.changes, coordinator.Net(t.submitted))
	}
	t.submitted = nil
	return nil
}
