package partition

import (
	"bytes"
	"hash/fnv"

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
	// FNV alone is too nearly linear to be summed, so its bits are stirred.
	const goldenRatio = 0x9e3779b97f4a7c15
	sum = (sum ^ sum>>32) * goldenRatio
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
