package server

import (
	"strings"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// halts has the numbers of those that are in force in a range. It is replaced, never changed. It is nil if there are none.
type halts struct{ byTenant map[string]uint64 }

func (v *scopeVersions) halts() *halts {
	byTenant := map[string]uint64{}
	for scope, version := range v.all {
		if tenant, ok := strings.CutPrefix(scope, partition.HaltScope); ok && version%2 == 1 {
			byTenant[tenant] = version
		}
	}
	if len(byTenant) == 0 {
		return nil
	}
	return &halts{byTenant}
}

// holdsUpMove reports whether a backup keeps a rename from beginning at a key.
func (r *Range) holdsUpMove(key []byte) bool {
	if h := r.versions.halts.Load(); h != nil {
		if tenant := string(keys.Tenant(key)); h.byTenant[tenant] != 0 {
			r.reportHalt(tenant, h.byTenant[tenant])
			return true
		}
	}
	return r.server.movePauses.cover(key, r.server.clock.Uptime())
}

// holdsUpDeliveries heeds any tenant's halt, since partition.Moves does not tell whose events have moved.
func (r *Range) holdsUpDeliveries() bool {
	h := r.versions.halts.Load()
	if h == nil {
		return r.server.deliveriesArePaused()
	}
	for tenant, number := range h.byTenant {
		r.reportHalt(tenant, number)
	}
	return true
}

func (r *Range) reportHalt(tenant string, number uint64) {
	if report := r.server.config.Application.HeldUp; report != nil {
		report(partition.Halt{Tenant: tenant, Number: number, At: string(r.bounds.Start)})
	}
}
