// Package guards keeps the minimum versions that a range accepts, which turn away requests that rest on a deleted
// name or a revoked key. The roles and skews of sites, and the halts of backups, are stored as such versions too.
package guards

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"

	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/partition/server/backups"
	"strake/internal/partition/server/records"
	"strake/internal/partition/server/sites"
	"strake/internal/rpc"
	"strake/internal/stream"
)

var (
	ErrBelowMinVersion = rpc.Errorf(rpc.Stale, "the request's guard is below the range's minimum version")
	ErrBaseRaised      = rpc.Errorf(rpc.Unavailable, "the range has yet to finish what it began before an operator accepted a loss")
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

func (v *scopeVersions) Of(scope string) uint64 {
	stored, _ := v.versions.Load(scope)
	version, _ := stored.(uint64)
	return version
}

func (v *scopeVersions) All(yield func(scope string, version uint64) bool) {
	v.versions.Range(func(scope, version any) bool { return yield(scope.(string), version.(uint64)) })
}

func (v *scopeVersions) admits(guard partition.Guard) bool {
	return guard.Scope == "" || guard.Version >= v.Of(guard.Scope)
}

func (v *scopeVersions) raise(minimum partition.Guard) (rose bool) {
	rose = minimum.Version > v.Of(minimum.Scope)
	if rose {
		v.versions.Store(strings.Clone(minimum.Scope), minimum.Version)
	}
	return rose
}

// MinVersions rejects requests that rest on an outdated catalog. It has two kinds of minimum.
//
// Each scope has its own, which log records raise. Deleting a table or a container raises one, which
// turns away front-ends that still have the name cached.
//
// The base applies to all scopes. It is above every version that a forced recovery or a forced seal may
// have undone. It rises at one place in the log. Otherwise a write that had counted on from the old
// base could change the rows and not their version, after a read had been given the new base.
//
// Any goroutine may ask what is admitted. Methods whose names end in Locked need the commit pipeline's lock.
type MinVersions struct {
	// changes goes up after each change to what is admitted, and before the rows of the same record are discarded.
	changes atomic.Uint64

	scopes    atomic.Pointer[scopeVersions]
	spared    atomic.Pointer[spared]          // It is stored before the minimum that it goes with.
	SiteRoles atomic.Pointer[sites.SiteRoles] // They follow from scopes, and are stored after those.
	Skews     atomic.Pointer[sites.Skews]     // Likewise.
	Halts     atomic.Pointer[backups.Halts]   // Likewise.

	recoveryBase uint64        // The base that follows from the range's epoch.
	orderedBase  atomic.Uint64 // The base that the manager has ordered, once the range goes by it.
	orderedAfter atomic.Uint64 // The last record from before then.
	Checkpointed atomic.Uint64 // No owner will replay a record up to this one.

	// A name's rows are discarded in the record that raises its scope's minimum.
	lowestRaised  uint64 // The lowest version above zero that a record has raised a minimum to, or zero.
	hasOldDiscard bool   // A record up to orderedAfter may have a discard from below the base.
}

// BaseUse is the base that a command was told, if it asked.
type BaseUse struct {
	Base  uint64
	Asked bool
}

func New(epoch stream.Epoch) *MinVersions {
	v := &MinVersions{recoveryBase: coordinator.Epoch(epoch).RecoveryBase()}
	v.scopes.Store(new(scopeVersions))
	v.spared.Store(new(spared))
	v.changes.Add(1)
	return v
}

func (v *MinVersions) ByScope() *scopeVersions { return v.scopes.Load() }

func (v *MinVersions) Base() uint64 { return max(v.recoveryBase, v.orderedBase.Load()) }

// Passed remembers when one request last passed a range's check. Its zero value has passed none.
type Passed struct{ changes uint64 }

// Check fails a request that rests on something that has since been deleted or revoked, or may have been undone. It spares
// no write that goes beyond its partition key, since that may reach other resources. Checking again is cheap while nothing has risen.
func (v *MinVersions) Check(request *partition.Request, spansKeys bool, passed *Passed) error {
	changes := v.changes.Load()
	if passed.changes == changes && !spansKeys {
		return nil
	}
	err := v.check(request, spansKeys)
	if err == nil {
		passed.changes = changes
	}
	return err
}

func (v *MinVersions) check(request *partition.Request, spansKeys bool) error {
	admits := func(guard partition.Guard) bool {
		return v.ByScope().admits(guard) || !spansKeys && v.spared.Load().admits(guard, request.Key)
	}
	if guard := request.Guard; !admits(guard) || guard.Version != 0 && guard.Version < v.Base() {
		return ErrBelowMinVersion
	}
	return request.CheckCredentials(admits, v.Base())
}

// BaseAt returns the base for a command whose snapshot ends with the given record.
// It fails if that snapshot lacks a write which went by an earlier base.
func (v *MinVersions) BaseAt(seen uint64) (uint64, error) {
	base := v.Base()
	if seen < v.orderedAfter.Load() {
		return base, ErrBaseRaised
	}
	return base, nil
}

// HasDiscardFromBeforeRecovery reports whether a replayed record raised a minimum that was counted before a forced recovery.
// Only the opening calls it.
func (v *MinVersions) HasDiscardFromBeforeRecovery() bool {
	return v.lowestRaised != 0 && v.lowestRaised < v.recoveryBase
}

// NoteCheckpoint records that no owner will replay the log up to the given record.
func (v *MinVersions) NoteCheckpoint(logged uint64) { v.Checkpointed.Store(logged) }

func (v *MinVersions) RestoreLocked(from *records.Checkpoint) {
	defer v.changes.Add(1)
	v.spared.Store(new(spared))
	v.scopes.Store(newScopeVersions(from.MinVersions))
	v.SiteRoles.Store(sites.RolesIn(v.ByScope().All))
	v.Skews.Store(sites.SkewsIn(v.ByScope().All))
	v.Halts.Store(backups.HaltsIn(v.ByScope().All))
}

func (v *MinVersions) SaveLocked(to *records.Checkpoint) {
	to.MinVersions, to.LeastVersion = maps.Collect(v.ByScope().All), v.Base()
}

// ApplyLocked takes the minimum that a log record raises, which has no Scope if it raises none.
// Resource is the only one that it is for, or else empty.
func (v *MinVersions) ApplyLocked(minimum partition.Guard, resource string) {
	if minimum.Scope == "" {
		return
	}
	defer v.changes.Add(1)
	v.spared.Store(new(v.spared.Load().after(minimum, resource, v.ByScope().Of(minimum.Scope))))
	if v.ByScope().raise(minimum) {
		if partition.SiteRoles.Has(minimum) {
			v.SiteRoles.Store(sites.RolesIn(v.ByScope().All))
		} else if partition.Skews.Has(minimum) {
			v.Skews.Store(sites.SkewsIn(v.ByScope().All))
		} else if partition.Halts.Has(minimum) {
			v.Halts.Store(backups.HaltsIn(v.ByScope().All))
		}
	}
	if minimum.Version != 0 && (v.lowestRaised == 0 || minimum.Version < v.lowestRaised) {
		v.lowestRaised = minimum.Version
	}
}

// RaiseBaseLocked raises the base after the given record, and reports whether guarded writes must now wait for a checkpoint.
func (v *MinVersions) RaiseBaseLocked(base, after uint64) (needsCheckpoint bool) {
	if base <= v.orderedBase.Load() {
		return false
	}
	v.orderedAfter.Store(after) // This comes first, since BaseAt loads it last.
	v.orderedBase.Store(base)
	v.changes.Add(1)
	v.hasOldDiscard = v.lowestRaised != 0 && v.lowestRaised < base
	return v.hasOldDiscard
}

// CrossesBaseLocked reports whether a write must come again because the base has risen. A name may then
// come back whose rows were discarded, and until a checkpoint the discard would take new rows too.
func (v *MinVersions) CrossesBaseLocked(request *partition.Request, used BaseUse) bool {
	return used.Asked && used.Base != v.Base() ||
		v.hasOldDiscard && request.Guard.Version != 0 && v.Checkpointed.Load() < v.orderedAfter.Load()
}
