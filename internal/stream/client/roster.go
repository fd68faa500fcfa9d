package client

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// demoteFor is how long a node that was slow to read from is asked last.
	demoteFor = time.Second
	// demoteSilentFor is the same for one that has answered nothing for silentAfter.
	demoteSilentFor = 10 * time.Second
	silentAfter     = demoteFor / 2
)

// penalties is a set of nodes, each for a limited time.
type penalties struct {
	any   atomic.Bool // Spares the lock while there are none, as is usual.
	mu    sync.Mutex
	until map[string]time.Time
}

func (p *penalties) add(node string, duration time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.until == nil {
		p.until = map[string]time.Time{}
	}
	if until := time.Now().Add(duration); until.After(p.until[node]) {
		p.until[node] = until
	}
	p.any.Store(true)
}

// nodes lists those that are still penalised, in the order in which their penalties end.
func (p *penalties) nodes() []string {
	if !p.any.Load() {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(p.until, func(_ string, until time.Time) bool { return now.After(until) })
	p.any.Store(len(p.until) > 0)
	return slices.SortedFunc(maps.Keys(p.until), func(a, b string) int { return cmp.Or(p.until[a].Compare(p.until[b]), cmp.Compare(a, b)) })
}

// roster decides which nodes this client reads from. One that was slow is demoted: it is asked last.
type roster struct{ demoted penalties }

func (r *roster) demote(node string, silent bool) {
	if silent {
		r.demoted.add(node, demoteSilentFor)
	} else {
		r.demoted.add(node, demoteFor)
	}
}

func (r *roster) sortDemotedLast(replicas []replica) {
	demoted := r.demoted.nodes()
	if len(demoted) == 0 {
		return
	}
	slices.SortStableFunc(replicas, func(a, b replica) int {
		return slices.Index(demoted, a.node) - slices.Index(demoted, b.node)
	})
}
