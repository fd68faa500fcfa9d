package outbox

import (
	"bytes"
	"cmp"
	"slices"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/rangetime"
)

// PendingInterval is keys among which undelivered outbox entries may lie. Its end is never empty.
type PendingInterval struct {
	Within keys.Interval   `cbor:"Within"`
	Oldest rangetime.Ticks `cbor:"Oldest"` // None of them has an earlier stamp.
}

// pendingAt returns the interval that holds only the given entry.
func pendingAt(key []byte) PendingInterval {
	end := slices.Concat(key, []byte{0})
	return PendingInterval{keys.Interval{Start: end[:len(key):len(key)], End: end}, rangetime.Ticks(partition.Entry{Key: key}.Stamp())}
}

func (p PendingInterval) isOneKey() bool {
	rest, found := bytes.CutPrefix(p.Within.End, p.Within.Start)
	return found && string(rest) == "\x00"
}

func (p PendingInterval) isWithinPartitionOf(key []byte) bool {
	return keys.SamePartition(p.Within.Start, key) && keys.SamePartition(p.Within.End, key)
}

// from returns what is left of a channel's interval from a key within it on. Only an entry of that channel tells the stamps of those after it.
func (p PendingInterval) from(key []byte, channel partition.Channel) PendingInterval {
	p.Within.Start = key
	if first := (partition.Entry{Key: key}); partition.IsEntryKey(key) && first.Channel() == channel && p.isWithinPartitionOf(key) {
		p.Oldest = rangetime.Ticks(first.Stamp())
	}
	return p
}

// size is about what the interval takes, in memory or in a record.
func (p PendingInterval) size() int {
	const overheadBytes = 48
	return 2*len(p.Within.Start) + overheadBytes
}

func SizeOfAll(pending []PendingInterval) (total int) {
	for _, p := range pending {
		total += p.size()
	}
	return total
}

// cover returns sorted, disjoint intervals that hold all the keys of the given ones. To come within
// maxBytes it joins those that are nearest, down to a single one.
func cover(pending []PendingInterval, maxBytes int) []PendingInterval {
	sorted := slices.SortedFunc(slices.Values(pending), func(a, b PendingInterval) int { return bytes.Compare(a.Within.Start, b.Within.Start) })
	disjoint := joinWhere(sorted, func(i int, previous PendingInterval) bool { return previous.Within.EndsAfter(sorted[i].Within.Start) })
	longest := 1
	for _, p := range disjoint {
		longest = max(longest, p.size(), len(p.Within.End))
	}
	limit := max(1, maxBytes/longest)
	if len(disjoint) <= limit {
		return disjoint
	}
	// The longer the prefix that two keys share, the fewer rows are likely to lie between them.
	type gap struct{ before, shared int }
	gaps := make([]gap, len(disjoint)-1)
	for i := range gaps {
		gaps[i] = gap{i + 1, sharedPrefix(disjoint[i].Within.End, disjoint[i+1].Within.Start)}
	}
	slices.SortFunc(gaps, func(a, b gap) int { return cmp.Compare(b.shared, a.shared) })
	closed := make([]bool, len(disjoint))
	for _, g := range gaps[:len(disjoint)-limit] {
		closed[g.before] = true
	}
	return joinWhere(disjoint, func(i int, _ PendingInterval) bool { return closed[i] })
}

// joinWhere makes each of the sorted intervals part of the previous one, if joins says so.
func joinWhere(sorted []PendingInterval, joins func(i int, previous PendingInterval) bool) (joined []PendingInterval) {
	for i, p := range sorted {
		if i == 0 || !joins(i, joined[len(joined)-1]) {
			joined = append(joined, p)
			continue
		}
		last := &joined[len(joined)-1]
		last.Oldest = min(last.Oldest, p.Oldest)
		if p.Within.EndsAfter(last.Within.End) {
			last.Within.End = p.Within.End
		}
	}
	return joined
}

func sharedPrefix(a, b []byte) (length int) {
	for length < len(a) && length < len(b) && a[length] == b[length] {
		length++
	}
	return length
}
