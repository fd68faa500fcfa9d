package server

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/rpc"
	"strake/internal/stream"
)

var (
	errStandingChanged    = rpc.Errorf(rpc.Unavailable, "a tenant's role has changed while the command ran")
	errTooMuchToReplicate = &partition.Refusal{Code: "RequestBodyTooLarge", Detail: "The change is too large for an account that is replicated."}
)

// standings has those of the range's tenants that are not alone. It is replaced, never changed. It is nil if there are none.
type standings struct{ byTenant map[string]partition.Standing }

func (v *scopeVersions) standings() *standings {
	byTenant := map[string]partition.Standing{}
	for scope, version := range v.all {
		if tenant, ok := strings.CutPrefix(scope, partition.StandingScope); ok && partition.StandingOf(version).Role != partition.Alone {
			byTenant[tenant] = partition.StandingOf(version)
		}
	}
	if len(byTenant) == 0 {
		return nil
	}
	return &standings{byTenant}
}

func (s *standings) at(key []byte) partition.Standing {
	return s.byTenant[string(keys.Tenant(keys.Boundary(key)))]
}

func (v *minVersions) appendRoles(dst []partition.Backlog, bounds keys.Interval) []partition.Backlog {
	for tenant, standing := range cmp.Or(v.standings.Load(), new(standings)).byTenant {
		if !bounds.Contains([]byte(tenant)) {
			continue
		}
		role := partition.Backlog{Channel: partition.ReplicaChannel, Lane: tenant, Role: standing.Role}
		if from := v.byScope().of(partition.DivergenceScope + tenant); standing.Role == partition.Secondary && from != 0 && v.base() >= from {
			role.Failure = partition.ErrDiverged.Error()
		}
		dst = append(dst, role)
	}
	return dst
}

func (t *tx) Standing(tenant string) partition.Standing {
	return partition.StandingOf(t.r.versions.byScope().of(partition.StandingScope + tenant))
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
	if t.r.commits.lastDiscard.Load() <= t.r.versions.checkpointed.Load() {
		return true
	}
	t.r.commits.flushWanted.Notify()
	return false
}

// noteSpans takes a row that a command has read.
func (t *tx) noteSpans(key []byte, spans []stream.Span) {
	if t.standings == nil || len(spans) == 0 || t.job.command.Replication != partition.Replicated {
		return
	}
	if t.lenders == nil {
		t.lenders = lenders{}
	}
	t.lenders.add(bytes.Clone(key), spans)
}

// replicaBuilder gathers a command's writes to one partition key.
type replicaBuilder struct {
	partition.Replica
	spans   []stream.Span
	indexes map[stream.Span]int
}

// isAtWrongSite reports whether a client's write has come to a site that takes none. Even if it changed nothing, its answer could be stale.
func (t *tx) isAtWrongSite() bool {
	return t.standings != nil && len(t.job.request.Credentials) > 0 && !t.standings.at(t.job.request.Key).Role.TakesWrites()
}

// replicate emits what the command has written for a primary, and refuses what it has written for any other role.
func (t *tx) replicate() *partition.Refusal {
	if t.standings == nil || t.job.command.Replication == partition.Local {
		return nil
	}
	replicas := map[string]*replicaBuilder{}
	for w := range t.record.batch.Writes() {
		standing := t.standings.at(w.Key)
		switch {
		case standing.Role == partition.Alone || partition.IsEntryKey(w.Key):
			continue
		case standing.Role != partition.Primary && (standing.Role != partition.Draining || !t.r.server.config.Application.Drains(t.job.command, w.Key)):
			return partition.ErrNotPrimary
		case w.Kind == lsm.KindDiscard && !keys.SamePartition(w.Key, w.Value): // The other site makes its own, for its own ranges.
			continue
		}
		builder := replicas[string(keys.Boundary(w.Key))]
		if builder == nil {
			builder = &replicaBuilder{Replica: partition.Replica{Term: standing.Term, LeastVersion: t.r.versions.base()}}
			replicas[string(keys.Boundary(w.Key))] = builder
		}
		builder.add(w, t.lenders)
	}
	recordBytes := len(t.record.batch)
	for boundary, builder := range replicas {
		row := builder.encode(partition.MaxReplicatedWriteBytes - len(boundary))
		t.emitted = append(t.emitted, emission{[]byte(boundary), partition.ReplicaChannel, row})
		recordBytes += len(boundary) + len(row)
		if max(len(t.record.batch), len(row), recordBytes/2) > partition.MaxReplicatedWriteBytes {
			return errTooMuchToReplicate
		}
	}
	return nil
}

// encode returns the entry's row. If the names of lenders would take that past maxBytes, it leaves out
// as many as it must, and those spans' bytes cross the link again. It takes the shortest spans first.
func (b *replicaBuilder) encode(maxBytes int) []byte {
	head := appendRowHead(nil, partition.Row{Spans: b.spans})
	row := b.AppendTo(head)
	excess := len(row) - maxBytes
	if excess <= 0 {
		return row
	}
	var borrowed []*partition.ReplicaSpan
	for _, w := range b.Writes {
		for i := range w.Spans {
			if w.Spans[i].Borrowed {
				borrowed = append(borrowed, &w.Spans[i])
			}
		}
	}
	slices.SortStableFunc(borrowed, func(a, b *partition.ReplicaSpan) int { return cmp.Compare(a.Length, b.Length) })
	for ; excess > 0 && len(borrowed) > 0; borrowed = borrowed[1:] {
		const numbers = 3 // They go with the name, and take at least a byte each.
		borrowed[0].Borrowed, excess = false, excess-len(borrowed[0].From)-numbers
	}
	return b.AppendTo(row[:len(head)])
}

func (b *replicaBuilder) add(w lsm.Write, lenders lenders) {
	added := partition.ReplicaWrite{Kind: partition.DeleteRow}
	_, added.Row = keys.Split(w.Key)
	switch w.Kind {
	case lsm.KindDiscard:
		added.Kind = partition.DiscardRows
		_, added.Value = keys.Split(w.Value)
	case lsm.KindPut:
		row, _ := parseRow(w.Value) // The tx has just encoded it.
		added.Kind, added.Value, added.ExpiresAt = partition.PutRow, row.Value, row.ExpiresAt
		for _, span := range row.Spans {
			added.Spans = append(added.Spans, b.describe(w.Key, span, lenders))
		}
	}
	b.Writes = append(b.Writes, added)
}

func (b *replicaBuilder) describe(key []byte, span stream.Span, lenders lenders) partition.ReplicaSpan {
	if _, listed := b.indexes[span]; !listed {
		if b.indexes == nil {
			b.indexes = map[stream.Span]int{}
		}
		b.indexes[span], b.spans = len(b.spans), append(b.spans, span)
	}
	described := partition.ReplicaSpan{Index: b.indexes[span], Length: span.Length}
	if from, found := lenders.find(key, span); found {
		_, described.From = keys.Split(from.key)
		described.Borrowed, described.FromIndex, described.Offset = true, from.index, span.Offset-from.span.Offset
	}
	return described
}
