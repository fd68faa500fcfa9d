// Package coordinatortest gives managers their terms without etcd.
package coordinatortest

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"strake/internal/coordinator"
	"strake/internal/rpc"
)

// Memory keeps the managers' state in one process, for simulations, which
// cannot run etcd in virtual time. Changes become durable only at a Sync, so a
// term that ends loses what it had merely submitted, as a real one may.
type Memory struct {
	mu      sync.Mutex
	stored  map[string][]byte
	current *memoryTerm
	floor   coordinator.Epoch // Of the next term.
}

// Survivor notes what is stored now. The returned function is a forced recovery
// from that: it ends the current term, and the next begins with the earlier state.
func (m *Memory) Survivor() (recoverFrom func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	known := maps.Clone(m.stored)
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
	if m.current == nil {
		m.stored = map[string][]byte{}
	} else {
		m.current.end()
		next.epoch = max(m.current.epoch+1, m.floor)
	}
	m.current = next
	return next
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

func (t *memoryTerm) Load(prefix string, visit func(string, []byte) error) error {
	t.memory.mu.Lock()
	stored := maps.Clone(t.memory.stored)
	t.memory.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(stored)) {
		if strings.HasPrefix(key, prefix) {
			if err := visit(key, stored[key]); err != nil {
				return err
			}
		}
	}
	return nil
}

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
	for _, op := range t.submitted {
		if op.Value == nil {
			delete(t.memory.stored, op.Key)
		} else {
			t.memory.stored[op.Key] = op.Value
		}
	}
	t.submitted = nil
	return nil
}
