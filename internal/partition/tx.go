package partition

import (
	"context"
	"time"

	"strake/internal/base"
	"strake/internal/format"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// Tx is a command's view of its range: one snapshot, which does not show the
// command's own writes. Slices that it returns are read-only and valid until the
// command returns; slices that it is given are copied.
type Tx interface {
	// Context ends when the range stops being served here.
	Context() context.Context

	// Bounds are the range's. Keys outside them can be neither read nor written.
	Bounds() keys.Interval

	// Assignment names this ownership of the range.
	Assignment() Assignment

	// Lock excludes other commands that lock any of the same names, and then
	// takes the snapshot. A command that writes calls it once, before any read.
	// Locks are held while the command runs, not while its writes become durable.
	Lock(names ...[]byte)

	// Now is calendar time, in whole 100 ns ticks. It is for timestamps and ETags, and may step forward, so no timer may use it.
	// After Lock it is above the Now of every earlier write to these keys, under any owner.
	Now() time.Time

	// DateAfter moves Now past a time, for a command that writes, and so for all that follow it in the range.
	DateAfter(time.Time)

	// RunTime is the instant of Now in run time, which never steps. A timer has ended once RunTime has reached its end.
	// It includes the Skew of the request's tenant, as do all run times that a command gives or is given.
	RunTime() time.Time

	// LeastRunTime is a RunTime that every range has reached. This one may be ahead of it after an outage.
	LeastRunTime() time.Time

	// Skew is a tenant's, in this range.
	Skew(tenant string) Skew

	// TimerStart is the run time from which a timer that this command starts must count. RunTime is the earliest
	// that the time can be, and this is the latest. A write that has asked for it is not acknowledged if a pause of the server comes to light meanwhile.
	TimerStart() time.Time

	// Present is calendar time, which unlike Now goes back if an operator sets it back. Uncertainty is how
	// far most machines' clocks are ahead of it, or zero if they agree with it. It includes a pause that the server's time may have missed.
	Present() (now time.Time, uncertainty time.Duration)

	// CloseTimestamp returns Now, and lets no write with an earlier Now commit any more. It holds under later owners only if the command writes.
	CloseTimestamp() time.Time

	// DependOn says that the answer depends on whether RunTime has reached a moment, such as the end of a lease.
	// If it has, no write that went by an earlier time can appear after the answer, under any owner. The zero time is never reached.
	DependOn(moment time.Time)

	// Get returns a row whose Value is read-only and valid for good.
	Get(key []byte) (row Row, found bool, err error)

	// Scan returns a cursor over the part of within that lies in the range.
	Scan(within keys.Interval) Cursor

	// NoteEmpty says that the command has found nothing of interest in an interval of its range, which has an end. The owner may remember that
	// until a write could change it. It may first call holds for parts of the interval, during which the Tx shows a later state.
	//
	// The identities of several intervals can be added up. If the commands of two searches, one after the other,
	// each cover the same keys and get the same sum, all those keys were empty for the whole time between the two.
	NoteEmpty(of Interest, within keys.Interval, holds func(keys.Interval) bool) (identity uint64)

	// PastEmpty returns the end of what is known to be empty from key on, or else key.
	PastEmpty(of Interest, key []byte) []byte

	// Reserve takes memory for what the command is about to build, beyond two copies of each row that it reads.
	// If that fails the command must return. Its writes are discarded, and it is run again once there is room.
	Reserve(bytes int) error

	Put(key []byte, row Row)
	Delete(key []byte)

	// Emit adds an entry to the outbox of a partition key, if the command commits. No Scan shows it.
	Emit(boundary []byte, channel Channel, value []byte)

	// Entries returns a cursor over those in a partition key's outbox, on one channel and from a stamp on.
	Entries(boundary []byte, channel Channel, from base.Ticks) Cursor

	// HasEntries reports whether an outbox entry may lie within an interval. No Discard may cover one.
	HasEntries(within keys.Interval) bool

	// Watermark is a time up to which all of a tenant's entries on some channels have been delivered. It is Now if none is
	// waiting. It holds under later owners only if the command writes.
	Watermark(tenant string, channels ...Channel) time.Time

	// SiteRole is a tenant's, in this range. A write fails if that changes before it commits.
	SiteRole(tenant string) SiteRole

	// ForgetDiscards reports whether all the keys that the range has discarded may be used again. If not, they soon may.
	ForgetDiscards() bool

	// Discard says that no command will read or write these keys again, so that
	// their rows may vanish at any time. It costs the same however many there are.
	Discard(within keys.Interval)

	// RaiseMinVersion makes the range fail requests guarded by a lower version.
	RaiseMinVersion(minVersion Guard)

	// RaiseMinVersionFor is RaiseMinVersion for the sake of the keys with a prefix. If those all lie in one of the
	// scope's resources (see keys.Resource), the range may go on taking lower versions for the others.
	RaiseMinVersionFor(minVersion Guard, prefix []byte)

	// MinVersions are the range's.
	MinVersions() MinVersions

	// LeastVersion is above every version that a range may have forgotten, by a forced recovery or a forced seal, or 0
	// if there has been neither. It rises with every loss that is accepted, of blobs' bytes too.
	// Whatever counts the versions of a Guard goes on from there, since ranges refuse lower ones.
	LeastVersion() uint64

	// Format is what this server knows of its cluster's. Another may have heard of a later one already.
	Format() *format.Gate

	// WriteBlob durably stores up to MaxBlobBytes outside the rows. The command
	// must Put a row with the span, or it is garbage. Call it before Lock.
	WriteBlob(data []byte) (stream.Span, error)

	// WriteBlobs is WriteBlob for each of the payloads, but waits for the disks only once for every MaxBlobBytes.
	WriteBlobs(payloads [][]byte) ([]stream.Span, error)

	// ReadBlob appends to dst the length bytes at offset in span.
	ReadBlob(dst []byte, span stream.Span, offset, length int64) ([]byte, error)

	// MayRelay reports whether the server can spare the time to read so many bytes of
	// blobs for a caller that could read them itself. It never can if they begin in a coded extent,
	// since it would have to fetch them too, and they would cross the network twice.
	MayRelay(first stream.ExtentID, bytes int64) bool

	// Locate says where spans lie, for a caller that will read them itself. They then last for
	// stream.HoldDuration, whatever becomes of their rows, and the caller must hold them for any longer.
	Locate(spans []stream.Span) []stream.Extent

	// Adopt lets this range's rows refer to spans from another range, which the caller is keeping
	// from deletion with stream.Hold. Call it before Lock. It may fail with ErrNoManager.
	Adopt(spans []stream.Span) error

	// BlobSpaceIsShort reports whether WriteBlob can take little more before it needs the stream manager.
	BlobSpaceIsShort() bool
}

// ErrNoManager says that Adopt needs the stream manager, which has not answered for a while.
var ErrNoManager = rpc.Errorf(rpc.Unavailable, "the stream manager does not answer")

const (
	// MaxBlobBytes bounds one WriteBlob.
	MaxBlobBytes = 4 << 20
	// MaxWriteBytes bounds the keys and rows that one command writes.
	MaxWriteBytes = 8 << 20
	// MaxStepBytes is the WriteCost at which a command ends its share of some longer work.
	// So much can be written in any account, beside its replica and its events.
	MaxStepBytes = MaxWriteBytes / 2
)

// WriteCost is at least what a Put or a Delete takes of MaxWriteBytes, wherever the row's spans lie.
func WriteCost(keyBytes, valueBytes, spans int) int {
	const rowOverheadBytes, spanOverheadBytes = 32, 24
	return keyBytes + valueBytes + rowOverheadBytes + spanOverheadBytes*spans
}

// Row is what is stored under a key.
type Row struct {
	Value []byte

	// Spans are large values that the row keeps alive. The collector may move
	// them, under the lock on the row's keys.Boundary, so a command that writes or
	// deletes such a row must hold that lock, and keep spans nowhere else.
	Spans []stream.Span

	// ExpiresAt, if not zero, is the run time at which the collector should hand the row to
	// Application.Expire. Until that deletes it, it is read like any other.
	ExpiresAt time.Time
}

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

// Lead is how far a command's range is ahead of its cluster's run time. After an outage, that falls by half a second each second.
func Lead(tx Tx) time.Duration { return max(0, tx.RunTime().Sub(tx.LeastRunTime())) }

// LossStride is how far Tx.LeastVersion jumps for each loss that an operator accepts, and so divides it. No catalog
// changes that often, and 256 of them make the jump of a recovery.
const LossStride = 1 << 32
