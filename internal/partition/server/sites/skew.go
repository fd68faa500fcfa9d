package sites

import (
	"iter"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// Commands and rows go by their tenant's run time. The range's clock, its log records and its collector go by the cluster's.

// Skews has the tenants for which those differ. It is replaced, never changed. It is nil if there are none.
type Skews struct{ ByTenant map[string]partition.Skew }

// SkewsIn picks them out of a range's minimum versions.
func SkewsIn(versions iter.Seq2[string, uint64]) *Skews {
	byTenant := partition.Skews.Collect(versions, nil)
	if len(byTenant) == 0 {
		return nil
	}
	return &Skews{byTenant}
}

// At is how far the run time of a key's tenant is ahead of the cluster's.
func (s *Skews) At(key []byte) time.Duration {
	if s == nil {
		return 0
	}
	return s.ByTenant[string(keys.Tenant(keys.Boundary(key)))].By
}

// InClusterTime translates a run time of a key's tenant, unless that is zero.
func (s *Skews) InClusterTime(key []byte, at time.Time) time.Time {
	if s == nil || at.IsZero() {
		return at
	}
	return at.Add(-s.At(key))
}
