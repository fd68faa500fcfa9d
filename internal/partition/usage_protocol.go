package partition

import (
	"cmp"
	"maps"
	"slices"

	"strake/internal/rpc"
)

// What the dashboard asks of a range's owner while somebody watches.
var (
	// AskHotKeys lists the range's partition keys that have lately drawn the most requests, the hottest first.
	AskHotKeys = rpc.Procedure[Assignment, []HotKey]{ID: 0x0460, Name: "range.hot-keys"}

	// WeighResources is Weigh for some containers, tables and queues.
	WeighResources = rpc.Procedure[WeighRequest, Weights]{ID: 0x0461, Name: "range.weigh-resources"}

	// WeighLargest is WeighResources for the range's MaxLargest largest.
	WeighLargest = rpc.Procedure[LargestRequest, Weights]{ID: 0x0462, Name: "range.weigh-largest"}
)

// MaxHotKeys is the length of a list of hot keys.
const MaxHotKeys = 10

// HotKey is a partition key that draws many requests, as estimated from samples.
type HotKey struct {
	Boundary          []byte  `cbor:"Boundary"`
	RequestsPerSecond float64 `cbor:"RequestsPerSecond"`
}

// WeighRequest is the argument of WeighResources.
type WeighRequest struct {
	Assignment Assignment `cbor:"Assignment"`
	Resources  []string   `cbor:"Resources"` // As keys.Resource gives them.
}

// MaxLargest is the length of an answer to WeighLargest.
const MaxLargest = 1000

// LargestRequest is the argument of WeighLargest.
type LargestRequest struct {
	Assignment Assignment `cbor:"Assignment"`
	Prefix     string     `cbor:"Prefix"` // Of the resources.
}

// Largest returns the names of the heaviest, in falling order.
func (w Weights) Largest(limit int) []string {
	names := slices.SortedFunc(maps.Keys(w), func(a, b string) int { return cmp.Or(cmp.Compare(w[b], w[a]), cmp.Compare(a, b)) })
	return names[:min(limit, len(names))]
}
