// Package credit holds what routers send to what a range's owner drains, so that requests wait at
// front-ends and never in the network. It follows Breakwater's credits and Homa's unscheduled allowance.
//
// A server has one Budget of bytes that it has admitted and not yet delivered the answers to, and an Account
// for each Class of each range. A router has a Window for each Class of each route. Every request reports its
// window's Demand, and every answer brings a Grant, which is the window's new size.
//
// Both sides are state machines. They take the time, and have no lock, goroutine, channel or timer.
// Neither allocates unless a request has to wait.
//
// Invariants:
//  1. Credit only delays and refuses requests that have not begun. No answer depends on it.
//  2. A claim is admitted or refused once, and all that it was charged is returned when it leaves.
//  3. A window or an account with nothing in flight admits a claim of any size.
//  4. An account that holds little is admitted whatever the others hold, so a stalled range delays only itself.
//  5. Tenants that wait get equal shares of bytes. A tenant's oldest request goes first, but a hot partition key takes turns with the rest.
//  6. An upload that its owner cannot serve in time keeps its place for a retry. One that is partly stored goes before those that are not.
package credit

import (
	"time"

	"strake/internal/wire"
)

const (
	// overheadBytes is what a request is charged besides its size, for its packets and its processor time.
	overheadBytes = 1 << 10

	// A request of up to SmallBytes is sent as soon as its window has room. One of over MaxUnaskedBytes
	// first asks the owner for its turn. Between the two, it asks if it is larger than the window.
	SmallBytes      = 4 << 10
	MaxUnaskedBytes = 64 << 10

	// A window has initialWindowBytes until the owner has answered, and again when the last Grant is grantLife old.
	initialWindowBytes = 8 << 10
	grantLife          = 5 * time.Second
)

// Class separates the requests to one range that must not wait for each other.
type Class uint8

// The classes. Reads go on while writes are stalled, and small requests pass large ones.
const (
	Reads     Class = iota
	LongReads       // They may run for seconds, or have long answers.
	Writes
	LargeWrites // They have over SmallBytes.
	Uploads     // Writes of over MaxUnaskedBytes.

	Classes = iota
)

// WriteClass is the class of a write of that size.
func WriteClass(bytes int) Class {
	switch {
	case bytes > MaxUnaskedBytes:
		return Uploads
	case bytes > SmallBytes:
		return LargeWrites
	}
	return Writes
}

// Claim is one request's standing with a Window or a Budget. Its user sets the exported fields.
// It must not be copied while it waits.
type Claim struct {
	Tenant, Key uint64        // Hashes of the account and of the partition key.
	Size        int           // Of the request.
	Since       time.Duration // When the request came.
	Deadline    time.Duration
	Local       bool // Its router is in the owner's process.
	Asks        bool // Its body is still at the router.
	Finishing   bool // Its refusal would waste what is stored of an upload, so it goes first.
	Waiter      any  // For the user, to find the request when its turn comes.

	// ColdFor is how long its command has waited for tables that were not cached. It may be set until the claim leaves.
	ColdFor time.Duration

	cost       int64 // What it has been charged. Zero unless it is admitted.
	admittedAt time.Duration
	waiting    *keyQueue
	index      int // In waiting.

	// Only a Budget uses these.
	account    *Account
	demand     int64         // The bytes that its router had in flight or waiting.
	beganAt    time.Duration // When it was admitted, or its body came unless that is an upload's.
	isAwaited  bool          // It counts in Budget.awaited.
	isUnloaded bool          // It found its account with room to spare, so its time is none of a queue.
}

// IsWaiting reports whether the claim is in a queue.
func (c *Claim) IsWaiting() bool { return c.waiting != nil }

// IsAdmitted reports whether the claim holds credit.
func (c *Claim) IsAdmitted() bool { return c.cost != 0 }

// windowCost is what a request takes of a window. The owner itself paces the bodies that ask, so their size is capped.
func (c *Claim) windowCost() int64 { return int64(min(c.Size, MaxUnaskedBytes)) + overheadBytes }

// heldBytes is the memory that a request takes while it waits at the owner.
func (c *Claim) heldBytes() int64 {
	if c.Asks {
		return overheadBytes
	}
	return int64(c.Size) + overheadBytes
}

// Verdict is what a Window or a Budget decides of a new claim.
type Verdict uint8

// The verdicts.
const (
	Admitted Verdict = iota
	Queued           // Next will return it, unless it leaves first.
	Refused          // It could not be served before its deadline, or too many wait.
)

// Demand is what a router says of one window with each request. The zero Demand means that the sender takes no credit.
type Demand struct {
	Router   uint32        // Random, and never zero.
	Arrived  int64         // The bytes of new requests since the last report, with those that were refused.
	InFlight int64         // In bytes.
	Backlog  int64         // The bytes that wait.
	Age      time.Duration // Of this request, or of the oldest that waits. The owner admits the oldest first.

	// Echo is the latest Grant, if that is very recent, with its time advanced by how long the router has had it.
	// It tells the owner how long a round trip takes, and how far its answers have been delivered.
	Echo Grant
}

// AppendTo encodes the demand.
func (d Demand) AppendTo(b []byte) []byte {
	for _, n := range [...]int64{int64(d.Router), d.Arrived, d.InFlight, d.Backlog, d.Age.Microseconds()} {
		b = wire.AppendUint(b, uint64(saturate(n)))
	}
	return wire.AppendUint(b, uint64(d.Echo))
}

// ReadDemand reverses AppendTo.
func ReadDemand(r *wire.Reader) Demand {
	next := func() int64 { return int64(uint32(r.Uint())) }
	return Demand{Router: uint32(next()), Arrived: next(), InFlight: next(), Backlog: next(), Age: time.Duration(next()) * time.Microsecond, Echo: Grant(r.Uint())}
}

func saturate(n int64) uint32 { return uint32(min(max(n, 0), 1<<32-1)) }

// Grant comes with an owner's answer. Zero is none. From the lowest bit it has a one, whether requests wait
// at the owner, and then the fields below.
type Grant uint64

const queueingBit = 1 << 1

// field is a number in a Grant, which is rounded down to a unit.
type field struct {
	shift, bits uint
	unit        int64
}

var (
	windowField = field{2, 16, 512}                            // The window, in bytes.
	clockField  = field{18, 18, int64(100 * time.Microsecond)} // The owner's time. It wraps around.
	markField   = field{36, 28, 64}                            // The bytes of all the owner's answers so far. It wraps around.
)

func (f field) span() int64          { return f.unit << f.bits }
func (f field) encode(n int64) Grant { return Grant(min(max(n, 0), f.span()-1)/f.unit) << f.shift }
func (f field) wrap(n int64) Grant   { return f.encode(n % f.span()) }
func (f field) decode(g Grant) int64 { return int64(g>>f.shift&(1<<f.bits-1)) * f.unit }

// since returns how far a count that wraps around has come from the value in g, which is at most a little ahead of it.
func (f field) since(g Grant, n int64) int64 {
	slack := f.span() / 16
	return max(0, (n-f.decode(g)+f.span()+slack)%f.span()-slack)
}

// NewGrant makes a Grant.
func NewGrant(windowBytes int64, queueing bool) Grant {
	g := 1 | windowField.encode(windowBytes)
	if queueing {
		g |= queueingBit
	}
	return g
}

// Least returns the grant with a window that holds only the few requests that any does.
func (g Grant) Least() Grant { return g&^windowField.encode(windowField.span()) | queueingBit }

func (g Grant) windowBytes() int64 { return windowField.decode(g) }
func (g Grant) queueing() bool     { return g&queueingBit != 0 }

// after returns the grant as it would have been had it left the owner d later.
func (g Grant) after(d time.Duration) Grant {
	return g&^clockField.encode(clockField.span()) | clockField.wrap(clockField.decode(g)+int64(d))
}
