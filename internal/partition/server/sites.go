package server

import (
	"bytes"
	"cmp"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/server/sites"
	"strake/internal/stream"
)

// This file has what a second site adds to a command. Package sites has the decisions.

func (r *Range) appendRoles(dst []partition.Backlog) []partition.Backlog {
	v := r.versions
	for tenant, siteRole := range cmp.Or(v.SiteRoles.Load(), new(sites.SiteRoles)).ByTenant {
		if !r.bounds.Contains([]byte(tenant)) {
			continue
		}
		role := partition.Backlog{Channel: partition.ReplicaChannel, Lane: tenant, Role: siteRole.Role}
		if from := partition.Divergences.Get(v.ByScope(), tenant); siteRole.Role == partition.Secondary && from != 0 && v.Base() >= from {
			role.Failure = partition.ErrDiverged.Error()
		}
		dst = append(dst, role)
	}
	return dst
}

func (t *tx) SiteRole(tenant string) partition.SiteRole {
	return partition.SiteRoleOf(t.r.versions.ByScope().Of(partition.SiteRoles.Scope(tenant)))
}

func (t *tx) Watermark(tenant string, channels ...partition.Channel) time.Time {
	mark := t.now().Timestamp()
	t.r.commits.atLogEnd(func(uint64) { // Any entry that is not in the outbox by now gets a later stamp.
		if oldest := t.r.outbox.Oldest(tenant, channels); oldest != 0 {
			mark = min(mark, oldest-1)
		}
	})
	return mark.Time()
}

func (t *tx) ForgetDiscards() bool {
	if t.r.commits.lastDiscard.Load() <= t.r.versions.Checkpointed.Load() {
		return true
	}
	t.r.commits.flushWanted.Notify()
	return false
}

// noteSpans takes a row that a command has read.
func (t *tx) noteSpans(key []byte, spans []stream.Span) {
	if t.siteRoles == nil || len(spans) == 0 || t.job.command.Replication != partition.Replicated {
		return
	}
	if t.lenders == nil {
		t.lenders = sites.Lenders{}
	}
	t.lenders.Add(bytes.Clone(key), spans)
}

// isAtWrongSite reports whether a client's write has come to a site that takes none. Even if it changed nothing, its answer could be stale.
func (t *tx) isAtWrongSite() bool {
	return t.siteRoles != nil && len(t.job.request.Credentials) > 0 && !t.siteRoles.At(t.job.request.Key).Role.TakesWrites()
}

func (t *tx) Skew(tenant string) partition.Skew {
	if t.skews == nil {
		return partition.Skew{}
	}
	return t.skews.ByTenant[tenant]
}

func (t *tx) LeastRunTime() time.Time {
	return time.Unix(0, t.r.server.clock.Read().Run).Add(t.skews.At(t.job.request.Key))
}

// replicate emits what the command has written for a primary, and refuses what it has written for any other role.
func (t *tx) replicate() *partition.Refusal {
	if t.siteRoles == nil || t.job.command.Replication == partition.Local {
		return nil
	}
	drains := func(key []byte) bool { return t.r.server.config.Application.Drains(t.job.command, key) }
	return t.siteRoles.Replicate(t.record.Batch, t.lenders, t.r.versions.Base(), drains, func(boundary, row []byte) {
		t.emitted = append(t.emitted, emission{boundary, partition.ReplicaChannel, row})
	})
}
