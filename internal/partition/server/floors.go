package server

import (
	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/rpc"
)

var errBelowFloor = rpc.Errorf(rpc.Stale, "the request's guard is below the range's floor")

// floors holds, for each scope, the least partition.Guard version that a range accepts. Deleting a
// table or a container raises one, which turns away front-ends that still have the name cached. A
// floors is replaced, never changed.
type floors map[string]uint64

func (f floors) admits(guard partition.Guard) bool {
	return guard.Scope == "" || guard.Version >= f[guard.Scope]
}

func (f floors) raised(floor partition.Guard) floors {
	raised := floors{floor.Scope: floor.Version}
	for scope, version := range f {
		raised[scope] = max(raised[scope], version)
	}
	return raised
}

// belowFloor reports whether the job rests on something that has since been deleted.
func (r *Range) belowFloor(j *job) bool {
	return !r.floors.Load().admits(j.request.Guard) || r.predatesRecovery(j.request.Guard)
}

// predatesRecovery reports whether a version was counted before a forced recovery, which may have undone what it stood for.
func (r *Range) predatesRecovery(guard partition.Guard) bool {
	return guard.Version != 0 && guard.Version < r.leastVersion()
}

func (r *Range) leastVersion() uint64 { return coordinator.Epoch(r.claim.Epoch).Floor() }

func (t *tx) LeastVersion() uint64 { return t.r.leastVersion() }
