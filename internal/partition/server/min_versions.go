package server

import (
	"cmp"
	"maps"
	"strings"
	"sync"
	"sync/atomic"

	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
)

var (
	errBelowMinVersion = rpc.Errorf(rpc.Stale, "the request's guard is below the range's minimum version")
	errBaseRaised      = rpc.Errorf(rpc.Unavailable, "the range has yet to finish what it began before an operator accepted a loss")
)

// scopeVersions holds, for each scope, the minimum partition.Guard version that a range accepts.
// Any goroutine may read it while one changes it. A range may have tens of thousands of scopes, so a change copies none.
type scopeVersions struct{ versions sync.Map }

func newScopeVersions(byScope map[string]uint64) *scopeVersions {
	v := new(scopeVersions)
	for scope, version := range byScope {
		v.versions.Store(scope, version)
	}
	return v
}

func (v *scopeVersions) of(scope string) uint64 {
	stored, _ := v.versions.Load(scope)
	version, _ := stored.(uint64)
	return version
}

func (v *scopeVersions) all(yield func(scope string, version uint64) bool) {
	v.versions.Range(func(scope, version any) bool { return yield(scope.(string), version.(uint64)) })
}

func (v *scopeVersions) admits(guard partition.Guard) bool {
	return guard.Scope == "" || guard.Version >= v.of(guard.Scope)
}

func (v *scopeVersions) raise(minimum partition.Guard) (rose bool) {
	rose = minimum.Version > v.of(minimum.Scope)
	if rose {
		v.versions.Store(strings.Clone(minimum.Scope), minimum.Version)
	}
	return rose
}

// minVersions rejects requests that rest on an outdated catalog. It has two kinds of minimum.
//
// Each scope has its own, which log records raise. Deleting a table or a container raises one, which
// turns away front-ends that still have the name cached.
//
// The base applies to all scopes. It is above every version that a forced recovery or a forced seal may
// have undone. It rises at one place in the log. Otherwise a write that had counted on from the old
// base could change the rows and not their version, after a read had been given the new base.
//
// Any goroutine may ask what is admitted. Methods whose names end in Locked need the commit pipeline's lock.
type minVersions struct {
	scopes    atomic.Pointer[scopeVersions]
	spared    atomic.Pointer[spared]    // It is stored before the minimum that it goes with.
	standings atomic.Pointer[standings] // They follow from scopes, and are stored after those.
	skews     atomic.Pointer[skews]     // Likewise.
	halts     atomic.Pointer[halts]     // Likewise.

	recoveryBase uint64        // The base that follows from the range's epoch.
	orderedBase  atomic.Uint64 // The base that the manager has ordered, once the range goes by it.
	orderedAfter atomic.Uint64 // The last record from before then.
	checkpointed atomic.Uint64 // No owner will replay a record up to this one.

	// A name's rows are discarded in the record that raises its scope's minimum.
	lowestRaised  uint64 // The lowest version above zero that a record has raised a minimum to, or zero.
	hasOldDiscard bool   // A record up to orderedAfter may have a discard from below the base.
}

// baseUse is the base that a command was told, if it asked.
type baseUse struct {
	base  uint64
	asked bool
}

func newMinVersions(epoch stream.Epoch) *minVersions {
	v := &minVersions{recoveryBase: coordinator.Epoch(epoch).RecoveryBase()}
	v.scopes.Store(new(scopeVersions))
	v.spared.Store(new(spared))
	return v
}

func (v *minVersions) byScope() *scopeVersions { return v.scopes.Load() }

func (v *minVersions) base() uint64 { return max(v.recoveryBase, v.orderedBase.Load()) }

// check fails a request that rests on something that has since been deleted or revoked, or may have been undone.
func (v *minVersions) check(request *partition.Request) error { return v.checkFor(request, false) }

// checkFor spares no write that goes beyond its partition key, since that may reach other resources.
func (v *minVersions) checkFor(request *partition.Request, spansKeys bool) error {
	admits := func(guard partition.Guard) bool {
		return v.byScope().admits(guard) || !spansKeys && v.spared.Load().admits(guard, request.Key)
	}
	if guard := request.Guard; !admits(guard) || guard.Version != 0 && guard.Version < v.base() {
		return errBelowMinVersion
	}
	return request.CheckCredentials(admits, v.base())
}

// baseAt returns the base for a command whose snapshot ends with the given record.
// It fails if that snapshot lacks a write which went by an earlier base.
func (v *minVersions) baseAt(seen uint64) (uint64, error) {
	base := v.base()
	if seen < v.orderedAfter.Load() {
		return base, errBaseRaised
	}
	return base, nil
}

// hasDiscardFromBeforeRecovery reports whether a replayed record raised a minimum that was counted before a forced recovery.
// Only the opening calls it.
func (v *minVersions) hasDiscardFromBeforeRecovery() bool {
	return v.lowestRaised != 0 && v.lowestRaised < v.recoveryBase
}

// noteCheckpoint records that no owner will replay the log up to the given record.
func (v *minVersions) noteCheckpoint(logged uint64) { v.checkpointed.Store(logged) }

func (v *minVersions) restoreLocked(from *checkpointRecord) {
	v.spared.Store(new(spared))
	v.scopes.Store(newScopeVersions(from.MinVersions))
	v.standings.Store(v.byScope().standings())
	v.skews.Store(v.byScope().skews())
	v.halts.Store(v.byScope().halts())
}

func (v *minVersions) saveLocked(to *checkpointRecord) {
	to.MinVersions = maps.Collect(v.byScope().all)
}

// applyLocked takes the minimum that a log record raises, which has no Scope if it raises none.
// Resource is the only one that it is for, or else empty.
func (v *minVersions) applyLocked(minimum partition.Guard, resource string) {
	if minimum.Scope == "" {
		return
	}
	v.spared.Store(new(v.spared.Load().after(minimum, resource, v.byScope().of(minimum.Scope))))
	if v.byScope().raise(minimum) {
		if strings.HasPrefix(minimum.Scope, partition.StandingScope) {
			v.standings.Store(v.byScope().standings())
		} else if strings.HasPrefix(minimum.Scope, partition.SkewScope) {
			v.skews.Store(v.byScope().skews())
		} else if strings.HasPrefix(minimum.Scope, partition.HaltScope) {
			v.halts.Store(v.byScope().halts())
		}
	}
	if minimum.Version != 0 && (v.lowestRaised == 0 || minimum.Version < v.lowestRaised) {
		v.lowestRaised = minimum.Version
	}
}

// raiseBaseLocked raises the base after the given record, and reports whether guarded writes must now wait for a checkpoint.
func (v *minVersions) raiseBaseLocked(base, after uint64) (needsCheckpoint bool) {
	if base <= v.orderedBase.Load() {
		return false
	}
	v.orderedAfter.Store(after) // This comes first, since baseAt loads it last.
	v.orderedBase.Store(base)
	v.hasOldDiscard = v.lowestRaised != 0 && v.lowestRaised < base
	return v.hasOldDiscard
}

// crossesBaseLocked reports whether a write must come again because the base has risen. A name may then
// come back whose rows were discarded, and until a checkpoint the discard would take new rows too.
func (v *minVersions) crossesBaseLocked(request *partition.Request, used baseUse) bool {
	return used.asked && used.base != v.base() ||
		v.hasOldDiscard && request.Guard.Version != 0 && v.checkpointed.Load() < v.orderedAfter.Load()
}

func (t *tx) MinVersion(scope string) uint64 { return t.r.versions.byScope().of(scope) }

func (t *tx) LeastVersion() uint64 {
	t.view()
	base, err := t.r.versions.baseAt(max(t.seen, t.r.commits.inherited))
	t.base, t.failure = baseUse{base, true}, cmp.Or(t.failure, err)
	return base
}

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
	if r.versions.raiseBaseLocked(r.server.base.ordered.Load(), last) {
		r.commits.flushWanted.Notify()
	}
}
