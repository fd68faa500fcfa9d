package server

import (
	"cmp"
	"sync"
	"sync/atomic"

	"strake/internal/partition"
	"strake/internal/partition/server/guards"
)

// This file has a server's part in raising the base of the minimum versions, which package guards describes.

// orderedBase is the base that the manager has ordered, ahead of a loss that may make a catalog go back. Ranges
// adopt it where they are: a takeover, in the midst of a disaster, could lose what only their owner has.
type orderedBase struct {
	raising          sync.Mutex
	ordered, adopted atomic.Uint64
}

func (s *Server) raiseBase(base uint64) {
	s.base.raising.Lock()
	defer s.base.raising.Unlock()
	if base <= s.base.ordered.Load() {
		return
	}
	s.base.ordered.Store(base)
	for _, r := range s.allRanges() {
		r.commits.atLogEnd(func(last uint64) {
			if r.life.servesReads() { // Any other range adopts the base as it begins to serve.
				r.adoptBaseLocked(last)
			}
		})
	}
	s.base.adopted.Store(base)
}

// adoptBaseLocked is called inside commitPipeline.atLogEnd.
func (r *Range) adoptBaseLocked(last uint64) {
	if r.versions.RaiseBaseLocked(r.server.base.ordered.Load(), last) {
		r.commits.flushWanted.Notify()
	}
}

func (t *tx) MinVersions() partition.MinVersions { return t.r.versions.ByScope() }

func (t *tx) LeastVersion() uint64 {
	t.view()
	base, err := t.r.versions.BaseAt(max(t.seen, t.r.commits.inherited))
	t.base, t.failure = guards.BaseUse{Base: base, Asked: true}, cmp.Or(t.failure, err)
	return base
}
