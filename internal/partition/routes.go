package partition

import (
	"bytes"
	"hash/fnv"
	"slices"
	"sort"

	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// WatchMap asks for the range map. The request is the MapVersion that the
// caller has, as a wire.AppendUint, and the answer is a MapUpdate. If the caller
// is current the manager holds the request for a few seconds, or until a change.
var WatchMap = rpc.Method{ID: 0x0502, Name: "ranges.watch", Lane: rpc.Control}

// MapVersion is a digest of a whole range map. Unlike a counter it means the
// same to every manager, so a new one knows who is current. An empty map's is 0.
type MapVersion uint64

// Route is what a front-end needs to know of a Range.
type Route struct {
	Claim  Claim
	Bounds keys.Interval
	Addr   string // The owner's; empty if there is none.
}

// Route returns the way to the range.
func (r Range) Route() Route { return Route{r.Claim(), r.Bounds, r.Owner.Addr} }

// Interval returns the route's bounds. It lets types that embed a Route be Bounded.
func (r Route) Interval() keys.Interval { return r.Bounds }

// Interval returns the range's bounds. It lets types that embed a Range be Bounded.
func (r Range) Interval() keys.Interval { return r.Bounds }

// Digest is the route's share of a MapVersion, which is the sum of them all.
func (r Route) Digest() MapVersion {
	hash := fnv.New64a()
	hash.Write(r.appendTo(nil))
	sum := hash.Sum64()
	sum = (sum ^ sum>>32) * 0x9e3779b97f4a7c15 // FNV alone is too nearly linear to be summed.
	return MapVersion(sum ^ sum>>32)
}

func (r Route) appendTo(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, uint64(r.Claim.Range)), uint64(r.Claim.Epoch))
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(b, r.Bounds.Start), r.Bounds.End), r.Addr)
}

// MapUpdate brings a map to Version. Its changes apply in order. Each is a run
// of adjacent routes that replaces those it overlaps, which it covers exactly;
// so a whole map is just one large change.
type MapUpdate struct {
	Version MapVersion
	Changes [][]Route
}

// Encode returns the update as it travels.
func (u MapUpdate) Encode() []byte {
	b := wire.AppendUint(wire.AppendUint(nil, uint64(u.Version)), uint64(len(u.Changes)))
	for _, change := range u.Changes {
		b = wire.AppendUint(b, uint64(len(change)))
		for _, route := range change {
			b = route.appendTo(b)
		}
	}
	return b
}

// ParseMapUpdate decodes an update, which keeps no part of body.
func ParseMapUpdate(body []byte) (MapUpdate, error) {
	r := wire.NewReader(body)
	update := MapUpdate{Version: MapVersion(r.Uint()), Changes: make([][]Route, r.Count())}
	for i := range update.Changes {
		change := make([]Route, r.Count())
		if len(change) == 0 {
			return MapUpdate{}, wire.ErrMalformed
		}
		for j := range change {
			change[j] = Route{
				Claim:  Claim{RangeID(r.Uint()), stream.Epoch(r.Uint())},
				Bounds: keys.Interval{Start: bytes.Clone(r.Bytes()), End: bytes.Clone(r.Bytes())},
				Addr:   r.Text(),
			}
		}
		update.Changes[i] = change
	}
	return update, r.Err()
}

// Bounded is an entry of a Map.
type Bounded interface{ Interval() keys.Interval }

// Map is entries that cover the key space in order, or none at all.
type Map[T Bounded] []T

// Find returns the index of the entry that contains key. The map must not be empty.
func (m Map[T]) Find(key []byte) int {
	return sort.Search(len(m)-1, func(i int) bool { return m[i].Interval().EndsAfter(key) })
}

// Overlapping returns the indexes, from first up to but excluding end, of the
// entries that overlap within.
func (m Map[T]) Overlapping(within keys.Interval) (first, end int) {
	if len(m) == 0 {
		return 0, 0
	}
	return m.Find(within.Start), sort.Search(len(m), func(i int) bool { return !within.EndsAfter(m[i].Interval().Start) })
}

// Replace puts a run of adjacent entries in place of those that it overlaps,
// and returns those. It reuses the map's memory.
func (m *Map[T]) Replace(run []T) (replaced []T) {
	first, end := m.Overlapping(Span(run))
	replaced = slices.Clone((*m)[first:end])
	*m = slices.Replace(*m, first, end, run...)
	return replaced
}

// Covers reports whether the map has neither a hole nor an overlap.
func (m Map[T]) Covers() bool { return len(m) > 0 && Fills(m, keys.Interval{}) }

// Fills reports whether run, which must not be empty, divides exactly the given
// interval. A map that is changed only by runs which fill what they replace need
// never be checked as a whole again.
func Fills[T Bounded](run []T, whole keys.Interval) bool {
	next := whole.Start
	for i, entry := range run {
		bounds := entry.Interval()
		if !bytes.Equal(bounds.Start, next) || bounds.Empty() || (i > 0 && len(next) == 0) {
			return false
		}
		next = bounds.End
	}
	return bytes.Equal(next, whole.End)
}

// Span returns the interval from the start of a run to its end.
func Span[T Bounded](run []T) keys.Interval {
	return keys.Interval{Start: run[0].Interval().Start, End: run[len(run)-1].Interval().End}
}
