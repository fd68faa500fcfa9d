package partition

import (
	"time"

	"strake/internal/coordinator"
	"strake/internal/health"
	"strake/internal/rpc"
)

// What operators ask of the partition manager. Split, Merge and Move wait their
// turn on a busy range, and answer with the resulting ranges once those serve.
// They fail with NotFound for an unknown range or server, and with Invalid for
// a change that makes no sense.
var (
	// Status describes every server and range.
	Status = rpc.Procedure[rpc.None, ClusterStatus]{ID: 0x0510, Name: "ranges.status"}

	// Locate says who serves a key. It waits a little for a range in handover.
	Locate = rpc.Procedure[[]byte, Location]{ID: 0x0511, Name: "ranges.locate"}

	// Split divides a range, and leaves the parts with its owner.
	Split = rpc.Procedure[SplitRequest, []RangeStatus]{ID: 0x0512, Name: "ranges.split"}

	// Merge joins a range with its right neighbour, at the left one's owner.
	Merge = rpc.Procedure[RangeID, []RangeStatus]{ID: 0x0513, Name: "ranges.merge"}

	// Move hands a range to another server.
	Move = rpc.Procedure[MoveRequest, []RangeStatus]{ID: 0x0514, Name: "ranges.move"}

	// Reopen lets a range that nobody serves give up whatever follows a gap in its log, and answers once it is served.
	Reopen = rpc.Procedure[RangeID, []RangeStatus]{ID: 0x051a, Name: "ranges.reopen"}

	// Drain keeps ranges off a server, and answers once it owns none. It fails
	// with Unavailable if no other server could take them.
	Drain = rpc.Procedure[DrainRequest, rpc.None]{ID: 0x0515, Name: "ranges.drain"}

	// Undrain lets the server with that ID own ranges again.
	Undrain = rpc.Procedure[string, rpc.None]{ID: 0x0516, Name: "ranges.undrain"}

	// SetBalancing switches the balancer on or off. Failover and drains go on.
	SetBalancing = rpc.Procedure[bool, rpc.None]{ID: 0x0517, Name: "ranges.set-balancing"}

	// AcceptClocks sets the cluster's time to what most machines' clocks say, and answers with the step.
	AcceptClocks = rpc.Procedure[AcceptRequest, time.Duration]{ID: 0x051f, Name: "ranges.accept-clocks"}
)

// AcceptRequest is the argument of AcceptClocks.
type AcceptRequest struct{}

// SplitRequest is the argument of Split.
type SplitRequest struct {
	Range RangeID `cbor:"Range"`

	// At are keys, each rounded down to its boundary, which must lie strictly
	// inside the range. With none, the range splits at its middle partition key.
	At [][]byte `cbor:"At"`
}

// MoveRequest is the argument of Move.
type MoveRequest struct {
	Range RangeID `cbor:"Range"`
	To    string  `cbor:"To"` // A server's ID.
}

// DrainRequest is the argument of Drain.
type DrainRequest struct {
	Server       string `cbor:"Server"`
	UntilRestart bool   `cbor:"UntilRestart"` // Otherwise the drain lasts until Undrain.
}

// Location answers Locate.
type Location struct {
	Range       RangeStatus `cbor:"Range"`
	LogReplicas []string    `cbor:"LogReplicas"` // Empty if the owner could not say.
}

// ClusterStatus answers Status.
type ClusterStatus struct {
	Manager   coordinator.Epoch `cbor:"Manager"`
	Balancing bool              `cbor:"Balancing"`
	Servers   []ServerStatus    `cbor:"Servers"` // By ID.
	Health    []health.Status   `cbor:"Health"`  // On every node that is not healthy, whatever its roles.
	BadLinks  []health.Link     `cbor:"BadLinks"`
	Ranges    []RangeStatus     `cbor:"Ranges"` // In key order.
	Events    []Event           `cbor:"Events"` // The latest of this manager's term, oldest first.

	Backlogs []Backlog `cbor:"Backlogs,omitempty"` // Of the servers that are up.
	Troubles []Trouble `cbor:"Troubles,omitempty"` // Likewise.

	TimeUnknown bool          `cbor:"TimeUnknown"` // A server that restarts can open no range, since the machines that are up cannot settle what time it is.
	TimeDoubt   time.Duration `cbor:"TimeDoubt"`   // How far most machines' clocks are ahead of calendar time, if beyond clustertime.Tolerance.
}

// ServerStatus describes a partition server.
type ServerStatus struct {
	Node              rpc.Node      `cbor:"Node"`
	Up                bool          `cbor:"Up"`
	Presumed          bool          `cbor:"Presumed,omitempty"` // It is not Up only because this manager is new, and has yet to hear from it.
	Drained           bool          `cbor:"Drained"`            // It is given no ranges, and is losing any that it has.
	Ranges            int           `cbor:"Ranges"`
	Relieved          int           `cbor:"Relieved"` // Ranges that were taken from it for ill health, since it was last healthy.
	RequestsPerSecond float64       `cbor:"RequestsPerSecond"`
	Load              float64       `cbor:"Load"`
	ClockOffset       time.Duration `cbor:"ClockOffset"` // Its wall clock less calendar time.
}

// Condition is what a range can do for clients.
type Condition string

// Conditions, as operators see them.
const (
	RangeServing    Condition = "serving"
	RangeReadOnly   Condition = "read-only"
	RangeOpening    Condition = "opening"
	RangeClosing    Condition = "closing"
	RangeUnassigned Condition = "unassigned" // It awaits a new owner.
)

// RangeStatus describes a range.
type RangeStatus struct {
	Range
	Condition         Condition     `cbor:"Condition"`
	Handover          time.Duration `cbor:"Handover"` // How long it has been opening or closing, if it is.
	RequestsPerSecond float64       `cbor:"RequestsPerSecond"`
	BytesPerSecond    float64       `cbor:"BytesPerSecond"`
	Load              float64       `cbor:"Load"`
	RowBytes          int64         `cbor:"RowBytes"`
	BlobBytes         int64         `cbor:"BlobBytes"`
	Weighed           bool          `cbor:"Weighed"`           // As in RangeReport.
	Unsized           bool          `cbor:"Unsized,omitempty"` // Its owner has yet to count the blobs for the first time.
}

// EventKind says what an Event was.
type EventKind string

// Kinds of event.
const (
	EventSplit          EventKind = "split"
	EventMerge          EventKind = "merge"
	EventMove           EventKind = "move"
	EventFailover       EventKind = "failover"
	EventServerUp       EventKind = "server-up"
	EventServerDown     EventKind = "server-down"
	EventServerFailSlow EventKind = "server-limping"
)

// Event is something that the manager did or saw.
type Event struct {
	Time   int64     `cbor:"Time"` // Calendar time, in Unix nanoseconds.
	Kind   EventKind `cbor:"Kind"`
	Reason string    `cbor:"Reason"`
	Server string    `cbor:"Server"` // The one that came or went, or that the ranges left.
	From   []RangeID `cbor:"From"`   // The ranges as they were.
	To     []Range   `cbor:"To"`     // What they became.
}
