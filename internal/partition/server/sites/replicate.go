// Package sites has a range's part in keeping a second site: the role and the time of each
// tenant, and the outbox entries that carry a primary's writes to the other site.
package sites

import (
	"cmp"
	"iter"
	"slices"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/lsm"
	"strake/internal/partition/server/records"
	"strake/internal/stream"
)

var errTooMuchToReplicate = &partition.Refusal{Code: "RequestBodyTooLarge", Detail: "The change is too large for an account that is replicated."}

// SiteRoles has those of the range's tenants that are not alone. It is replaced, never changed. It is nil if there are none.
type SiteRoles struct{ ByTenant map[string]partition.SiteRole }

// RolesIn picks them out of a range's minimum versions.
func RolesIn(versions iter.Seq2[string, uint64]) *SiteRoles {
	byTenant := partition.SiteRoles.Collect(versions, func(s partition.SiteRole) bool { return s.Role != partition.Alone })
	if len(byTenant) == 0 {
		return nil
	}
	return &SiteRoles{byTenant}
}

// At returns the role of a key's tenant.
func (s *SiteRoles) At(key []byte) partition.SiteRole {
	return s.ByTenant[string(keys.Tenant(keys.Boundary(key)))]
}

// replicaBuilder gathers a command's writes to one partition key.
type replicaBuilder struct {
	partition.Replica
	spans   []stream.Span
	indexes map[stream.Span]int
}

// Replicate emits an entry for each partition key of a primary that a batch writes, and refuses what it writes
// for any other role. A site that is draining takes the keys that drains accepts.
func (s *SiteRoles) Replicate(batch lsm.Batch, lenders Lenders, leastVersion uint64, drains func(key []byte) bool, emit func(boundary, row []byte)) *partition.Refusal {
	replicas := map[string]*replicaBuilder{}
	for w := range batch.Writes() {
		siteRole := s.At(w.Key)
		switch {
		case siteRole.Role == partition.Alone || partition.IsEntryKey(w.Key):
			continue
		case siteRole.Role != partition.Primary && (siteRole.Role != partition.Draining || !drains(w.Key)):
			return partition.ErrNotPrimary
		case w.Kind == lsm.KindDiscard && !keys.SamePartition(w.Key, w.Value): // The other site makes its own, for its own ranges.
			continue
		}
		builder := replicas[string(keys.Boundary(w.Key))]
		if builder == nil {
			builder = &replicaBuilder{Replica: partition.Replica{Term: siteRole.Term, LeastVersion: leastVersion}}
			replicas[string(keys.Boundary(w.Key))] = builder
		}
		builder.add(w, lenders)
	}
	recordBytes := len(batch)
	for boundary, builder := range replicas {
		row := builder.encode(partition.MaxReplicatedWriteBytes - len(boundary))
		emit([]byte(boundary), row)
		recordBytes += len(boundary) + len(row)
		if max(len(batch), len(row), recordBytes/2) > partition.MaxReplicatedWriteBytes {
			return errTooMuchToReplicate
		}
	}
	return nil
}

// encode returns the entry's row. If the names of lenders would take that past maxBytes, it leaves out
// as many as it must, and those spans' bytes cross the link again. It takes the shortest spans first.
func (b *replicaBuilder) encode(maxBytes int) []byte {
	head := records.AppendRowHead(nil, partition.Row{Spans: b.spans})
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

func (b *replicaBuilder) add(w lsm.Write, lenders Lenders) {
	added := partition.ReplicaWrite{Kind: partition.DeleteRow}
	_, added.Row = keys.Split(w.Key)
	switch w.Kind {
	case lsm.KindDiscard:
		added.Kind = partition.DiscardRows
		_, added.Value = keys.Split(w.Value)
	case lsm.KindPut:
		row, _ := records.ParseRow(w.Value) // The tx has just encoded it.
		added.Kind, added.Value, added.ExpiresAt = partition.PutRow, row.Value, row.ExpiresAt
		for _, span := range row.Spans {
			added.Spans = append(added.Spans, b.describe(w.Key, span, lenders))
		}
	}
	b.Writes = append(b.Writes, added)
}

func (b *replicaBuilder) describe(key []byte, span stream.Span, lenders Lenders) partition.ReplicaSpan {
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
