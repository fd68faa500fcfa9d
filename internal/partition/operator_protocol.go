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
	AcceptClocks = rpc.Procedure[rpc.None, time.Duration]{ID: 0x051f, Name: "ranges.accept-clocks"}
)

// SplitRequest is the argument of Split.
type SplitRequest struct {
	Range RangeID

	// At are keys, each rounded down to its boundary, which must lie strictly
	// inside the range. With none, the range splits at its middle partition key.
	At [][]byte
}

// MoveRequest is the argument of Move.
type MoveRequest struct {
	Range RangeID
	To    string // A server's ID.
}

// DrainRequest is the argument of Drain.
type DrainRequest struct {
	Server       string
	UntilRestart bool // Otherwise the drain lasts until Undrain.
}

// Location answers Locate.
type Location struct {
	Range       RangeStatus
	LogReplicas []string // Empty if the owner could not say.
}

// ClusterStatus answers Status.
type ClusterStatus struct {
	Manager   coordinator.Epoch
	Balancing bool
	Servers   []ServerStatus   // By ID.
	Health    []health.Verdict // On every node that is not healthy, whatever its roles.
	BadLinks  []health.Link
	Ranges    []RangeStatus // In key order.
	HotKeys   []HotKey      // Hottest first.
	Events    []Event       // The latest of this manager's term, oldest first.

	TimeUnknown bool          // No range can open, since the machines that are up cannot settle what time it is.
	TimeDoubt   time.Duration // How far most machines' clocks are ahead of the cluster's time, if beyond ClockTolerance.
}

// ServerStatus describes a partition server.
type ServerStatus struct {
	Node              coordinator.Member
	Up                bool
	Drained           bool // It is given no ranges, and is losing any that it has.
	Ranges            int
	Relieved          int // Ranges that were taken from it for ill health, since it was last healthy.
	RequestsPerSecond float64
	Load              float64
	ClockOffset       time.Duration // Its wall clock less cluster time.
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
	Condition         Condition
	Handover          time.Duration // How long it has been opening or closing, if it is.
	RequestsPerSecond float64
	BytesPerSecond    float64
	Load              float64
	RowBytes          int64
	BlobBytes         int64
	Weighed           bool // As in RangeReport.
}

// HotKey is a partition key that draws much load, as estimated from samples.
type HotKey struct {
	Boundary          []byte
	Range             RangeID
	RequestsPerSecond float64
	Load              float64
}

// EventKind says what an Event was.
type EventKind string

// Kinds of event.
const (
	EventSplit         EventKind = "split"
	EventMerge         EventKind = "merge"
	EventMove          EventKind = "move"
	EventFailover      EventKind = "failover"
	EventServerUp      EventKind = "server-up"
	EventServerDown    EventKind = "server-down"
	EventServerLimping EventKind = "server-limping"
)

// Event is something that the manager did or saw.
type Event struct {
	Time   int64 // Cluster time, in Unix nanoseconds.
	Kind   EventKind
	Reason string
	Server string    // The one that came or went, or that the ranges left.
	From   []RangeID // The ranges as they were.
	To     []Range   // What they became.
}
