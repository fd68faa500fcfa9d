package partition

import (
	"time"

	"strake/internal/coordinator"
	"strake/internal/partition/credit"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// Execute runs the command in an Envelope, and answers with its reply. A refusal
// comes as a failure with the code Refused. It fails with NotOwner if the server
// does not hold that assignment, and with Expired past the Attempt's deadline. A request for a range that is opening or being
// released waits briefly, to see how that ends.
var (
	Execute     = rpc.Method{ID: 0x0401, Name: "range.execute", Lane: rpc.Data}
	ExecuteBulk = rpc.Method{ID: 0x0402, Name: "range.execute-bulk", Lane: rpc.Bulk}
)

// Reserve waits for a large request's turn, before its body is sent, and answers with a Reservation. It
// carries the request's size, how long to wait, and then the Envelope's head. It fails as Execute would.
var (
	Reserve           = rpc.Method{ID: 0x0403, Name: "range.reserve", Lane: rpc.Data}
	CancelReservation = rpc.Method{ID: 0x0405, Name: "range.cancel-reservation", Lane: rpc.Data}
)

// Receipt carries a credit.Grant back to the owner that gave it, when no request does. Its answer says nothing, and earlier releases do not know it.
var Receipt = rpc.Method{ID: 0x040a, Name: "range.receipt", Lane: rpc.Data}

// Reservation names the credit that an owner is keeping for a request. Zero is none.
type Reservation uint64

// TransferTime is how long a request of that size may take to reach its owner, even over a slow link.
func TransferTime(bytes int) time.Duration {
	const slowLinkBytesPerSecond = 1 << 20
	return time.Second + time.Duration(bytes)*time.Second/slowLinkBytesPerSecond
}

// SmallRequestBytes is the most that a request may have, and not count as large.
const SmallRequestBytes = credit.MaxUnaskedBytes

// Envelope is a request on its way to an owner.
type Envelope struct {
	Assignment  Assignment
	Op          Op
	Attempt     Attempt
	Reservation Reservation
	Request     Request
	Demand      credit.Demand // Unless it is zero, the request waits for credit, and the answer has a credit.Grant.
}

// The flags of an encoded Envelope. 1 << 2 is retired.
const (
	flagAnonymous   = 1 << 0
	flagCredentials = 1 << 1 // They follow the guard.
	flagDemand      = 1 << 3 // It follows the credentials.
	flagFinishing   = 1 << 4 // A release that does not know it loses only the order.
)

func (e *Envelope) flags() (flags byte) {
	if e.Request.Anonymous {
		flags |= flagAnonymous
	}
	if len(e.Request.Credentials) > 0 {
		flags |= flagCredentials
	}
	if e.Demand.Router != 0 {
		flags |= flagDemand
	}
	if e.Request.Finishing {
		flags |= flagFinishing
	}
	return flags
}

// AppendHead encodes all but Request.Body, which follows it on the wire.
func (e *Envelope) AppendHead(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, uint64(e.Assignment.Range)), uint64(e.Assignment.Epoch))
	b = wire.AppendUint(e.Attempt.appendTo(append(b, byte(e.Op))), uint64(e.Reservation))
	b = e.Request.Guard.appendTo(wire.AppendBytes(append(b, e.flags()), e.Request.Key))
	if len(e.Request.Credentials) > 0 {
		b = appendCredentials(b, e.Request.Credentials)
	}
	if e.Demand.Router != 0 {
		b = e.Demand.AppendTo(b)
	}
	return wire.AppendBytes(wire.AppendUint(b, uint64(e.Request.ReplyLimit)), e.Request.Args)
}

// ParseEnvelope decodes a request, which aliases body.
func ParseEnvelope(body []byte) (e Envelope, err error) {
	err = e.Parse(body)
	return e, err
}

// Parse is ParseEnvelope into an envelope that may have an earlier request. It overwrites
// the list of that one's credentials, and allocates nothing if it has the same scopes.
func (e *Envelope) Parse(body []byte) (err error) {
	r := wire.NewReader(body)
	e.Assignment, e.Op = Assignment{RangeID(r.Uint()), stream.Epoch(r.Uint())}, Op(r.Byte())
	e.Attempt, e.Reservation, e.Demand = readAttempt(&r), Reservation(r.Uint()), credit.Demand{}
	flags := r.Byte()
	e.Request = Request{Anonymous: flags&flagAnonymous != 0, Key: r.Bytes(), Guard: e.Request.Guard, Credentials: e.Request.Credentials[:0]}
	e.Request.Finishing = flags&flagFinishing != 0
	e.Request.Guard.read(&r)
	if flags&flagCredentials != 0 {
		if e.Request.Credentials, err = readCredentials(&r, e.Request.Credentials); err != nil {
			return err
		}
	}
	if flags&flagDemand != 0 {
		e.Demand = credit.ReadDemand(&r)
	}
	e.Request.ReplyLimit, e.Request.Args, e.Request.Body = int(r.Uint()), r.Bytes(), r.Rest()
	return r.Err()
}

// AsError puts the refusal in the form in which it travels.
func (r *Refusal) AsError() error {
	return &rpc.Error{Code: rpc.Refused, Message: r.Code + " " + r.Detail}
}

// What the manager commands of servers. Each is safe to repeat.
var (
	// Open takes a range over and answers once it is served. If it fails the
	// server has let go, and the range needs a new epoch.
	Open = rpc.Procedure[OpenRequest, rpc.None]{ID: 0x0410, Name: "range.open"}

	// StandBy has a server prepare for an Open of that assignment, which may follow within StandbyLife. It
	// answers once it has replayed the log, or before format 9 perhaps at once. The assignment is not yet anybody's.
	StandBy = rpc.Procedure[OpenRequest, rpc.None]{ID: 0x041c, Name: "range.stand-by"}

	// Checkpoint flushes a range while it serves, so that a Yield is quick.
	// A server that is overloaded leaves that work to the Yield, if the log is short enough.
	Checkpoint = rpc.Procedure[Order, rpc.None]{ID: 0x0411, Name: "range.checkpoint"}

	// Yield stops serving a range, even if it fails. It flushes the log and releases the stream set, or else seals a short log
	// for the next owner to replay. The answer is the owner's last commit, which the manager makes together with the next
	// assignment. It is nil if the owner has made it. It is no Release if the flush was too slow, even though the order asked for one.
	Yield = rpc.Procedure[Order, *Yielded]{ID: 0x041b, Name: "range.yield"}

	// ListRanges is a new manager's first order to each owner, from format 9. The server refuses earlier managers
	// from then on, sends a heartbeat as soon as it has found this one, and lists what it serves or is opening.
	ListRanges = rpc.Procedure[coordinator.Epoch, []Assignment]{ID: 0x041d, Name: "range.list"}

	// Middle returns a boundary near the middle of a range's rows, strictly inside
	// its bounds. It fails with Invalid if the range has no such partition key.
	Middle = rpc.Procedure[Order, []byte]{ID: 0x0413, Name: "range.middle"}

	// Describe says which nodes hold the open extent of a range's log.
	Describe = rpc.Procedure[Assignment, Description]{ID: 0x0414, Name: "range.describe"}

	// Weigh says whose data a range holds. It fails until a large range has first counted its blobs.
	Weigh = rpc.Procedure[Assignment, Weights]{ID: 0x041a, Name: "range.weigh"}

	// Collect runs a range's compaction and garbage collection now.
	Collect = rpc.Procedure[Assignment, rpc.None]{ID: 0x0415, Name: "range.collect"}

	// Rewrite is Collect, after it has moved all of the range's blobs to new extents.
	Rewrite = rpc.Procedure[Assignment, rpc.None]{ID: 0x0450, Name: "range.rewrite"}

	// Rekey is like it, for the log, the tables and the blobs that lack a data key.
	Rekey = rpc.Procedure[RekeyRequest, rpc.None]{ID: 0x0470, Name: "range.rekey"}
)

// RekeyRequest is the argument of Rekey.
type RekeyRequest struct {
	Assignment Assignment       `cbor:"Assignment"`
	Key        stream.KeyNumber `cbor:"Key"` // The newest.
}

// StandbyLife outlasts the longest silence that an owner is allowed.
const StandbyLife = 4 * time.Second

// OpenRequest is the argument of Open and of StandBy.
type OpenRequest struct {
	Manager            coordinator.Epoch `cbor:"Manager"`
	ProcessIncarnation uint64            `cbor:"Boot"` // The run of the server that is meant; any other refuses.
	Range              Range             `cbor:"Range"`
	SkipGap            bool              `cbor:"SkipGap"` // An operator has given up whatever follows a gap in the range's log.

	LeastVersion uint64 `cbor:"LeastVersion,omitempty"` // As in ServerOrders.

	// Set is what stream.Acquire would answer, if the manager has shut out the earlier owners already.
	// For StandBy it is the set of the range that is being split, if this is to be one of its parts.
	Set *stream.SetState `cbor:"Set,omitempty"`

	// Predecessor is the range under its last owner, if that still serves it and has not been shut out. Set then has
	// open extents. The new owner calls Yield for their lengths, and stream.Acquire if that fails.
	Predecessor *Range `cbor:"Predecessor,omitempty"`

	// Attempts is from Yielded, if the range is a part of a split and shares the log that was yielded.
	Attempts []byte `cbor:"Attempts,omitempty"`
}

// Yielded answers Yield.
type Yielded struct {
	stream.CommitRequest

	// Attempts bounds when the writes were sent that the range has ever applied, which their records do not say.
	// Without it, the next owner of the log takes them to be as late as they could be.
	Attempts []byte `cbor:"Attempts,omitempty"`
}

// Order names the range that a manager's command is about.
type Order struct {
	Manager    coordinator.Epoch `cbor:"Manager"`
	Assignment Assignment        `cbor:"Claim"`

	// Flush says that the range is to be merged, or split before format 10, so it must leave no log. Checkpoint then allocates the last tables.
	Flush bool `cbor:"Flush,omitempty"`

	// Merge has Checkpoint refuse while the range is ahead of the cluster's run time.
	Merge bool `cbor:"Merge,omitempty"`

	// NoFlush has Checkpoint and Yield leave a log of any length to the next owner, which can replay it sooner than this one could flush it.
	NoFlush bool `cbor:"NoFlush,omitempty"`
}

// Description answers Describe.
type Description struct {
	LogReplicas []string `cbor:"LogReplicas"`
}

// ErrRangeFull refuses a write to a range that cannot list more tables. Only one that cannot be split grows so large.
var ErrRangeFull = &rpc.Error{Code: rpc.Full, Message: "the range holds as much as one range can"}

// Weights are estimates of the bytes that each tenant holds.
type Weights map[string]int64

// Add counts bytes for the tenant of key.
func (w Weights) Add(key []byte, bytes int64) { w[string(keys.Tenant(key))] += bytes }
