package stream

import (
	"strake/internal/base"
	"strake/internal/rpc"
)

// A second site shows a time before which no write is dated any more. Ranges keep that promise in their logs, which a loss may take,
// along with all that the coordinators know. So every storage node keeps the *date bound* too: a time that no such promise has passed.
// These are sent only from format 10.
var (
	// RaiseDateBound returns once nodes in three racks have stored a bound that is not before the given time. The others are given it too.
	RaiseDateBound = rpc.Procedure[base.Ticks, rpc.None]{ID: 0x032c, Name: "streams.raise-date-bound"}

	// RecallDateBound returns the highest that any node which answers has stored. It returns zero if no row has gone back between the two least versions.
	RecallDateBound = rpc.Procedure[RecallDateBoundRequest, base.Ticks]{ID: 0x032d, Name: "streams.recall-date-bound"}

	// KeepDateBound raises a node's bound to the given time, which may be zero, and returns what it then is.
	KeepDateBound = rpc.Procedure[base.Ticks, base.Ticks]{ID: 0x0232, Name: "extent.keep-date-bound", Lane: rpc.Bulk}
)

// RecallDateBoundRequest has the least version of a range's checkpoint, and that at which the range is being opened.
type RecallDateBoundRequest struct {
	From uint64 `cbor:"From"`
	To   uint64 `cbor:"To"`
}
