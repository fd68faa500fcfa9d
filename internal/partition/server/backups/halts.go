package backups

import (
	"iter"

	"strake/internal/partition"
)

// Halts has the numbers of those that are in force in a range. It is replaced, never changed. It is nil if there are none.
type Halts struct{ ByTenant map[string]uint64 }

// HaltsIn picks them out of a range's minimum versions.
func HaltsIn(versions iter.Seq2[string, uint64]) *Halts {
	byTenant := map[string]uint64{}
	for tenant, state := range partition.Halts.Collect(versions, func(h partition.HaltState) bool { return h.InForce }) {
		byTenant[tenant] = state.Number
	}
	if len(byTenant) == 0 {
		return nil
	}
	return &Halts{byTenant}
}
