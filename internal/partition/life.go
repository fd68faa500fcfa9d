package partition

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"strake/internal/limits"
	"strake/internal/rpc"
	"strake/internal/wire"
)

const (
	// MaxLife is how long after its arrival a write may take a place in a log. It is inside the ten
	// seconds that clients are promised.
	MaxLife = limits.WriteLife

	// Any two monotonic clocks are taken to run at the same rate, to within one part in clockDrift.
	clockDrift = limits.ClockDrift
)

// Caller is the client on whose behalf commands are executed. Any goroutine may call its methods.
type Caller interface {
	// Arrived is no later than when the last byte of the request reached this machine.
	Arrived() time.Time
	// Confirm reports whether the client was still there a second ago or less, or since its request
	// arrived. Finding out may take a round trip, which it waits for until the deadline.
	Confirm(deadline time.Time) bool
	// Left reports whether the client has hung up.
	Left() bool
	// Leaving is closed soon after the client hangs up. It is nil if that cannot be seen.
	Leaving() <-chan struct{}
}

// SlowCaller is a Caller whose request may have been let in well before its last byte came.
type SlowCaller interface {
	// Began is no later than when the request was let in.
	Began() time.Time
}

// CallerKey is the key under which a context holds its Caller.
type CallerKey struct{}

// WithCaller ties the writes that are executed with the returned context to a caller, or with nil to none.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, CallerKey{}, caller)
}

// CallerOf returns the context's caller, or nil.
func CallerOf(ctx context.Context) Caller {
	caller, _ := ctx.Value(CallerKey{}).(Caller)
	return caller
}

// ClockReading is a time on a server's deadline clock.
type ClockReading struct {
	ProcessIncarnation uint64        `cbor:"Boot"` // The run of the server, since each has its own clock. It also changes when that may have stood still, and has not caught up.
	Uptime             time.Duration `cbor:"Uptime"`
}

// ClockReport is the answer to ReadClock.
type ClockReport struct {
	Reading ClockReading `cbor:"Reading"`

	// ReplicaRoundTrip is how far the clocks of its logs' replicas may lag, and so how much of a pause they may not show.
	ReplicaRoundTrip time.Duration `cbor:"ReplicaRoundTrip,omitempty"`
}

// ReadClock asks a server what its deadline clock says.
var ReadClock = rpc.Procedure[rpc.None, ClockReport]{ID: 0x0404, Name: "range.read-clock", Lane: rpc.Data}

// ServeClock answers ReadClock at once, however busy the server is.
func ServeClock(endpoint *rpc.Endpoint, read func() ClockReport) {
	endpoint.Handle(rpc.Method(ReadClock), func(call rpc.Call, _ []byte) { call.Reply(wire.Marshal(read())) })
}

// Attempt is one sending of a request, and says how long it lives.
//
// A write may lie in a socket or on a cut link for minutes, so its deadline must be absolute, and
// wall clocks cannot be trusted to agree. It is therefore a time on the deadline clock of the
// owner itself. That also makes it indifferent to the path that the request takes.
//
// A read that comes late does no harm, so its Timeout is counted from its receipt.
type Attempt struct {
	ID      AttemptID    // Zero for a read.
	Sent    ClockReading // An estimate. Zero for a read.
	Timeout time.Duration
}

// AttemptID tells one attempt at a write from every other. It is random, and never zero.
type AttemptID uint64

const attemptIDBytes = 8

// AppendTo encodes the ID.
func (id AttemptID) AppendTo(b []byte) []byte { return binary.LittleEndian.AppendUint64(b, uint64(id)) }

// ReadAttemptID reverses AppendTo.
func ReadAttemptID(r *wire.Reader) AttemptID {
	if b := r.Fixed(attemptIDBytes); b != nil {
		return AttemptID(binary.LittleEndian.Uint64(b))
	}
	return 0
}

// Attempt describes a write that is sent now to the server whose clock this is, and that must be
// dead once the sender's own clock has advanced by life. The reading came to the sender age ago.
//
// The server's clock had passed the reading by then, however long that was on its way. So the
// deadline can be too early, but never too late.
func (c ClockReading) Attempt(age, life time.Duration) Attempt {
	return Attempt{ID: AttemptID(rand.Uint64() | 1), Sent: ClockReading{c.ProcessIncarnation, c.Uptime + age}, Timeout: life - (age+life)/clockDrift}
}

// Deadline returns the uptime at which the attempt expires, for a server that receives it now.
func (a Attempt) Deadline(effect Effect, now ClockReading) time.Duration {
	switch {
	case effect == Reads:
		return now.Uptime + a.Timeout
	case a.Sent.ProcessIncarnation != now.ProcessIncarnation:
		return 0
	}
	return min(a.Sent.Uptime, now.Uptime) + a.Timeout
}

// Transit is at least how long the attempt was on its way to a server that receives it now, or zero if it does not say.
func (a Attempt) Transit(now ClockReading) time.Duration {
	if a.Sent.ProcessIncarnation != now.ProcessIncarnation {
		return 0
	}
	return max(1, now.Uptime-a.Sent.Uptime)
}

func (a Attempt) appendTo(b []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendUint(a.ID.AppendTo(b), a.Sent.ProcessIncarnation), int64(a.Sent.Uptime)), int64(a.Timeout))
}

func readAttempt(r *wire.Reader) Attempt {
	return Attempt{ID: ReadAttemptID(r), Sent: ClockReading{r.Uint(), time.Duration(r.Int())}, Timeout: time.Duration(r.Int())}
}
