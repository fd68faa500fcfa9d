package nodes

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"strake/internal/coordinator"
)

const factFormat = 1

// facts are one thing that nodes have introduced themselves with. They are stored, so
// that a new leader knows that of a node which is down.
type facts struct {
	prefix string

	mu     sync.Mutex
	byNode map[string]string
}

func newFacts(prefix string) *facts {
	return &facts{prefix: prefix, byNode: map[string]string{}}
}

func (f *facts) apply(op coordinator.Op) error {
	id, ours := strings.CutPrefix(op.Key, f.prefix)
	switch {
	case !ours:
	case op.Value == nil:
		delete(f.byNode, id)
	case len(op.Value) == 0 || op.Value[0] != factFormat:
		return fmt.Errorf("%s is in a format that this version does not know", op.Key)
	default:
		f.byNode[id] = string(op.Value[1:])
	}
	return nil
}

// note records a node's fact, which is empty if it has none.
func (f *facts) note(term coordinator.Term, id, fact string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if fact == "" {
		f.forget(term, id)
		return
	}
	if f.byNode[id] != fact {
		term.Submit(coordinator.Op{Key: f.prefix + id, Value: append([]byte{factFormat}, fact...)})
	}
	f.byNode[id] = fact
}

func (f *facts) forget(term coordinator.Term, id string) {
	if _, stored := f.byNode[id]; stored {
		term.Submit(coordinator.Op{Key: f.prefix + id})
	}
	delete(f.byNode, id)
}

func (f *facts) of(id string) string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.byNode[id]
}

// nodes lists those that have a fact.
func (f *facts) nodes() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(maps.Keys(f.byNode))
}

// prune forgets the nodes that have been removed from the cluster, and returns the facts of the rest.
func (f *facts) prune(term coordinator.Term, membership coordinator.Membership) map[string]string {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id := range f.byNode {
		if membership.Removes(id) {
			f.forget(term, id)
		}
	}
	return maps.Clone(f.byNode)
}
