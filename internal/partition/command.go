// Package partition defines the partition layer: one sorted key space, divided
// into ranges that each have one owner. It holds the vocabulary and the
// protocols; server owns ranges, manager assigns them, and router finds them.
// Nothing here knows about Azure: the layer above supplies Commands.
//
// Invariants:
//  1. The ranges cover the key space with no hole and no overlap.
//  2. A command's writes apply atomically, and are answered once durable.
//  3. No answer, not even a refusal, depends on a write that is not yet durable,
//     or comes from a server that had ceased to be the owner before it was asked.
//  4. Time never goes back within a range, whoever owns it.
package partition

import (
	"context"
	"time"

	"strake/internal/partition/keys"
	"strake/internal/stream"
)

// Op identifies a command on the wire: 0x1x catalog and accounts, 0x2x tables,
// 0x3x queues, 0x40 to 0x7f blobs.
type Op uint8

// Effect says what a command may do to the rows.
type Effect uint8

// Effects.
const (
	Reads   Effect = iota // Sees durable rows only, takes no locks, and is resent freely.
	Writes                // May add data.
	Deletes               // Writes, but frees more than it adds, so runs on a full cluster too.
)

// Command is an operation that runs at the owner of a key's range.
type Command struct {
	Op     Op
	Name   string
	Effect Effect
	Bulk   bool // Its request or its reply may be large.

	// Run returns the reply. If it returns an error its writes are discarded: a
	// *Refusal reaches the caller as an answer, and anything else as a failure
	// that was not applied. Args and Body are valid for good, and read-only. A reply
	// of buffer.MinBytes or more must be in memory that nothing else has: it is recycled.
	Run func(tx Tx, request Request) ([]byte, error)
}

// Request is one invocation of a command.
type Request struct {
	Key   []byte // Picks the range. Load is charged to its partition key.
	Guard Guard
	Args  []byte
	Body  []byte // Like Args, but never copied on its way out. It must not change afterwards.
}

// Guard makes a request depend on something that its sender looked up and may
// have cached. A range keeps a floor for each scope, which splits and merges
// inherit, and fails with rpc.Stale any request whose version is below it.
type Guard struct {
	Scope   string // Empty for no guard.
	Version uint64
}

// Refusal is a command's considered answer that it will not do what was asked,
// such as "no such row". It is as true of the state as any read.
type Refusal struct {
	Code   string // One word.
	Detail string
}

func (r *Refusal) Error() string { return r.Code + ": " + r.Detail }

// Executor runs commands wherever their keys are served.
type Executor interface {
	// Execute returns the command's reply, a *Refusal, or an error whose rpc code
	// says whether the command may have been applied. It returns by ctx's deadline,
	// and within a bound of its own if there is none. The reply is the caller's to recycle.
	Execute(ctx context.Context, command *Command, request Request) ([]byte, error)
}

// Row is what is stored under a key.
type Row struct {
	Value []byte

	// Spans are large values that the row keeps alive. The collector may move
	// them, under the lock on the row's keys.Boundary, so a command that writes or
	// deletes such a row must hold that lock, and keep spans nowhere else.
	Spans []stream.Span

	// ExpiresAt, if not zero, is when the collector should hand the row to
	// Application.Expire. Until that deletes it, it is read like any other.
	ExpiresAt time.Time
}

// Tx is a command's view of its range: one snapshot, which does not show the
// command's own writes. Slices that it returns are read-only and valid until the
// command returns; slices that it is given are copied.
type Tx interface {
	// Context ends when the range stops being served here.
	Context() context.Context

	// Bounds are the range's. Keys outside them can be neither read nor written.
	Bounds() keys.Interval

	// Lock excludes other commands that lock any of the same names, and then
	// takes the snapshot. A command that writes calls it once, before any read.
	// Locks are held while the command runs, not while its writes become durable.
	Lock(names ...[]byte)

	// Now is the cluster's time, in whole 100 ns ticks. After Lock it is above
	// the Now of every earlier write to these keys, under any owner.
	Now() time.Time

	// Get returns a row whose Value is read-only and valid for good.
	Get(key []byte) (row Row, found bool, err error)

	// Scan returns a cursor over the part of within that lies in the range.
	Scan(within keys.Interval) Cursor

	Put(key []byte, row Row)
	Delete(key []byte)

	// Discard says that no command will read or write these keys again, so that
	// their rows may vanish at any time. It costs the same however many there are.
	Discard(within keys.Interval)

	// RaiseFloor makes the range fail requests guarded by a lower version.
	RaiseFloor(floor Guard)

	// WriteBlob durably stores up to MaxBlobBytes outside the rows. The command
	// must Put a row with the span, or it is garbage. Call it before Lock.
	WriteBlob(data []byte) (stream.Span, error)

	// ReadBlob appends to dst the length bytes at offset in span.
	ReadBlob(dst []byte, span stream.Span, offset, length int64) ([]byte, error)

	// Locate says where spans lie, for a caller that will read them itself.
	Locate(spans []stream.Span) []stream.Extent

	// Adopt lets this range's rows refer to spans from another range, which the
	// caller is holding. Call it before Lock.
	Adopt(spans []stream.Span) error
}

const (
	// MaxBlobBytes bounds one WriteBlob.
	MaxBlobBytes = 4 << 20
	// MaxWriteBytes bounds the keys and rows that one command writes.
	MaxWriteBytes = 8 << 20
)

// Cursor walks rows in key order. Key and Row are valid until it next moves.
type Cursor interface {
	// Next moves to the next row, or at first to the first, and reports whether
	// there is one.
	Next() bool
	// SkipTo makes the following Next move to the first row at or after key,
	// which must be past the current one.
	SkipTo(key []byte)
	Key() []byte
	Row() Row
	// Err is what made Next return false, if it was not the end.
	Err() error
}

// Application is what the layer above gives a server to run.
type Application struct {
	Commands []*Command

	// Expire runs like a command with effect Deletes, for a row that was seen to
	// be past its ExpiresAt. It takes its own locks and looks again.
	Expire func(tx Tx, key []byte) error
}
