package stream

import (
	"os"

	"strake/internal/rpc"
)

// Designs that are being compared with the usual ones. Every node must be started alike.
var (
	// ViaPrimary has a writer send each append to one replica, which relays it.
	ViaPrimary = os.Getenv("STRAKE_REPLICATION") == "primary"
	// PlaceAway keeps a writer's extents off its own node.
	PlaceAway = os.Getenv("STRAKE_PLACEMENT") == "away"
	// CheckReads has every read checked with the log's replicas, which grant no leases.
	CheckReads = os.Getenv("STRAKE_READ_GUARD") == "check"
)

var (
	// Relay takes the secondaries' two addresses and an append. It answers with a
	// replica's place, and then its code and message if it failed, or 0 and its lag if it was the last.
	Relay     = rpc.Method{ID: 0x0207, Name: "extent.relay", Lane: rpc.Data}
	RelayBulk = rpc.Method{ID: 0x0208, Name: "extent.relay-bulk", Lane: rpc.Bulk}

	// Check takes extent IDs, and succeeds if all of them still take appends.
	Check = rpc.Method{ID: 0x0209, Name: "extent.check", Lane: rpc.Data}
)

// FirstFrontendSet is where the IDs of front-ends' own sets begin.
const FirstFrontendSet SetID = 1 << 62
