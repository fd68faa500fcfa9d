package partition

import (
	"strings"
	"time"

	"strake/internal/coordinator"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// RangeID names a range, and the stream set that holds it. A split or a merge
// retires its ranges' IDs and makes new ones, so a range's bounds never change.
type RangeID uint64

// Range is one entry of the range map.
type Range struct {
	ID     RangeID
	Bounds keys.Interval
	Owner  coordinator.Member // Zero while no server can take it.
	Epoch  stream.Epoch       // Rises with each assignment.
}

// Claim is a range at one epoch.
type Claim struct {
	Range RangeID
	Epoch stream.Epoch
}

// Claim returns the range's current claim.
func (r Range) Claim() Claim { return Claim{r.ID, r.Epoch} }

// Execute runs a command: an Envelope, answered with its reply or refusal. It fails
// with NotOwner if the server neither serves nor is opening that claim. A
// request for a range that is opening waits briefly for it.
var (
	Execute     = rpc.Method{ID: 0x0401, Name: "range.execute", Lane: rpc.Data}
	ExecuteBulk = rpc.Method{ID: 0x0402, Name: "range.execute-bulk", Lane: rpc.Bulk}
)

// Envelope is a request on its way to an owner.
type Envelope struct {
	Claim   Claim
	Op      Op
	Request Request
}

// AppendHead encodes all but Request.Body, which follows it on the wire.
func (e *Envelope) AppendHead(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, uint64(e.Claim.Range)), uint64(e.Claim.Epoch))
	b = wire.AppendBytes(append(b, byte(e.Op)), e.Request.Key)
	b = wire.AppendUint(wire.AppendBytes(b, e.Request.Guard.Scope), e.Request.Guard.Version)
	return wire.AppendBytes(b, e.Request.Args)
}

// ParseEnvelope decodes a request, which aliases body.
func ParseEnvelope(body []byte) (Envelope, error) {
	r := wire.NewReader(body)
	e := Envelope{
		Claim:   Claim{RangeID(r.Uint()), stream.Epoch(r.Uint())},
		Op:      Op(r.Byte()),
		Request: Request{Key: r.Bytes(), Guard: Guard{r.Text(), r.Uint()}, Args: r.Bytes(), Body: r.Rest()},
	}
	return e, r.Err()
}

// AsError puts the refusal in the form in which it travels.
func (r *Refusal) AsError() error {
	return &rpc.Error{Code: rpc.Refused, Message: r.Code + " " + r.Detail}
}

// ParseRefusal reverses AsError, for an error with the code rpc.Refused.
func ParseRefusal(err error) *Refusal {
	code, detail, _ := strings.Cut(err.Error(), " ")
	return &Refusal{code, detail}
}

// What the manager commands of servers. Each is safe to repeat.
var (
	// Open takes a range over and answers once it is served. If it fails the
	// server has let go, and the range needs a new epoch.
	Open = rpc.Procedure[OpenRequest, rpc.None]{ID: 0x0410, Name: "range.open"}

	// Checkpoint flushes a range while it serves, so that a Release is quick.
	Checkpoint = rpc.Procedure[Order, rpc.None]{ID: 0x0411, Name: "range.checkpoint"}

	// Release stops serving a range, flushes it and releases its stream set. Even
	// if it fails, the range may no longer be served.
	Release = rpc.Procedure[Order, rpc.None]{ID: 0x0412, Name: "range.release"}

	// Middle returns a boundary near the middle of a range's rows, strictly inside
	// its bounds. It fails with Invalid if the range has no such partition key.
	Middle = rpc.Procedure[Order, []byte]{ID: 0x0413, Name: "range.middle"}

	// Describe says which nodes hold the open extent of a range's log.
	Describe = rpc.Procedure[Claim, Description]{ID: 0x0414, Name: "range.describe"}

	// Collect runs a range's compaction and garbage collection now.
	Collect = rpc.Procedure[Claim, rpc.None]{ID: 0x0415, Name: "range.collect"}
)

// OpenRequest is the argument of Open.
type OpenRequest struct {
	Manager coordinator.Epoch
	Boot    uint64 // The run of the server that is meant; any other refuses.
	Range   Range
}

// Order names the range that a manager's command is about.
type Order struct {
	Manager coordinator.Epoch
	Claim   Claim
}

// Description answers Describe.
type Description struct{ LogReplicas []string }

// Heartbeat is how a server joins the cluster and stays in it.
var Heartbeat = rpc.Procedure[ServerReport, ServerOrders]{ID: 0x0501, Name: "ranges.heartbeat"}

// HeartbeatInterval is how often a server reports.
const HeartbeatInterval = 250 * time.Millisecond

// ServerReport is a server's heartbeat. It lists every range that it holds.
type ServerReport struct {
	Node      coordinator.Member
	Boot      uint64  // Random, and new at each start.
	WallClock int64   // Unix nanoseconds, uncorrected.
	Busy      float64 // The share of its processors that the process is using.
	Ranges    []RangeReport
}

// RangeState is how far a server has got with a range.
type RangeState uint8

// The numbers are part of the wire format.
const (
	Opening  RangeState = 1
	Serving  RangeState = 2
	ReadOnly RangeState = 3 // Its log has been unable to take writes for a while.
	Closing  RangeState = 4
)

// RangeReport describes one range. Rates cover about the last second.
type RangeReport struct {
	_         struct{} `cbor:",toarray"`
	Claim     Claim
	State     RangeState
	RowBytes  int64
	BlobBytes int64

	RequestsPerSecond float64 // Offered, so counting those that were shed.
	BytesPerSecond    float64
	Load              float64 // Estimated processor seconds a second, from requests, rows touched and bytes.

	// Samples are the boundaries of recent requests, oldest first, each standing
	// for an equal share of Load. They are sent when ServerOrders.Sample asks.
	Samples [][]byte
}

// ServerOrders answers a heartbeat.
type ServerOrders struct {
	Manager coordinator.Epoch

	// ClusterTime is the median of the servers' wall clocks, in Unix nanoseconds.
	// Servers tell time by it, so one wrong clock changes nothing.
	ClusterTime int64

	Abandon []Claim   // Reported claims that have been superseded.
	Sample  []RangeID // Ranges whose next report should carry samples.
}
