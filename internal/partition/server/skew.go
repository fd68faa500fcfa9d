package server

import (
	"strings"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// Commands and rows go by their tenant's run time. The range's clock, its log records and its collector go by the cluster's.

// skews has the tenants for which those differ. It is replaced, never changed. It is nil if there are none.
type skews struct{ byTenant map[string]partition.Skew }

func (v *scopeVersions) skews() *skews {
	byTenant := map[string]partition.Skew{}
	for scope, version := range v.all {
		if tenant, ok := strings.CutPrefix(scope, partition.SkewScope); ok {
			byTenant[tenant] = partition.SkewOf(version)
		}
	}
	if len(byTenant) == 0 {
		return nil
	}
	return &skews{byTenant}
}

func (s *skews) at(key []byte) time.Duration {
	if s == nil {
		return 0
	}
	return s.byTenant[string(keys.Tenant(keys.Boundary(key)))].By
}

// inClusterTime translates a run time of a key's tenant, unless that is zero.
func (s *skews) inClusterTime(key []byte, at time.Time) time.Time {
	if s == nil || at.IsZero() {
		return at
	}
	return at.Add(-s.at(key))
}

func (t *tx) Skew(tenant string) partition.Skew {
	if t.skews == nil {
		return partition.Skew{}
	}
	return t.skews.byTenant[tenant]
}

func (t *tx) LeastRunTime() time.Time {
	return time.Unix(0, t.r.server.clock.Read().Run).Add(t.skews.at(t.job.request.Key))
}
