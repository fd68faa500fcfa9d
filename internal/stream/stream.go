// Package stream defines the stream layer: append-only extents, each on three nodes in three racks.
// It holds the vocabulary and the protocols; extent is the node that stores replicas, manager
// decides where they go, and client writes and reads them. Nothing here knows about keys.
//
// An extent is open until its length is fixed, which is called sealing it. Its writer normally does
// that. If the writer is gone, the manager first fences the replicas, so that they take no more
// appends, and then chooses a length from theirs.
//
// Invariants:
//  1. An append is acknowledged only once all three replicas have synced it.
//  2. An extent has one writer for life, so its replicas are prefixes of one another. A replica
//     that was fenced or has restarted takes no more appends.
//  3. A sealed length is chosen once, and covers every acknowledged append. It never grows, and
//     shrinks only if a Unconfirmed tail has no copy within reach.
//  4. An extent is deleted only when no set lists it, no reader has a Hold on it, and no Pin keeps it.
package stream

import (
	"strake/internal/rpc"
	"strake/internal/wire"
)

// Replicas is the number of copies of an extent, each in a rack of its own.
const Replicas = 3

// ExtentID names an extent. IDs start at 1 and are never reused.
type ExtentID uint64

// FirstMirrorID begins the IDs of the extents that hold a copy of the managers' own state. No set lists
// those, and no Inventory does. See package mirror.
const FirstMirrorID ExtentID = 1 << 62

// SetID names a set: the extents of one owner, which change together, and a small opaque root that
// says what is in them. Each range of the layer above has one set.
type SetID uint64

// Epoch numbers the owners of a set. Only the highest may change it.
type Epoch uint64

// Kind says which stream of its set an extent belongs to.
type Kind uint8

// The numbers are stored.
const (
	Log   Kind = 1 // Many small appends, read only at replay, short-lived.
	Rows  Kind = 2 // One table, written at once.
	Blobs Kind = 3 // Large values, appended as they come.
)

// Extent describes an extent as the manager knows it.
type Extent struct {
	ID       ExtentID   `cbor:"ID"`
	Kind     Kind       `cbor:"Kind"`
	Replicas []rpc.Node `cbor:"Replicas"`
	Sealed   bool       `cbor:"Sealed"`
	Length   int64      `cbor:"Length"` // In stored bytes; meaningful once sealed.

	// Unconfirmed means that the sealed length may reach past the last append that
	// was acknowledged, so the tail may have fewer than three copies.
	Unconfirmed bool `cbor:"Doubtful"`

	// Acknowledged is how much is known to have been on all three replicas, if the
	// extent is Unconfirmed or is being previewed.
	Acknowledged int64 `cbor:"Acknowledged,omitempty"`

	// LogEnd, if not zero, is the length at which the writer of a log sealed it after the manager had, as
	// Unconfirmed. What follows was never acknowledged, and is no part of the log.
	LogEnd int64 `cbor:"LogEnd,omitempty"`

	// Stamp is drawn at random when the extent is made. A copy of a cluster, or one that has been put back from
	// snapshots, uses IDs again, and this tells the extents apart. Only Locate gives it.
	Stamp uint64 `cbor:"Stamp,omitempty"`

	// Key is empty, and KeyNumber zero, unless the extent is encrypted. Neither ever changes.
	Key       Key       `cbor:"Key,omitempty" json:"-"`
	KeyNumber KeyNumber `cbor:"KeyNumber,omitempty"` // Of the data key from which Key is derived.

	// Coding is nil unless the extent has proved fragments. It may then have no Replicas.
	Coding *Coding `cbor:"Coding,omitempty"`
}

// Span locates the payload of one append, or of some consecutive blocks of it.
type Span struct {
	Extent ExtentID `cbor:"Extent"`
	Offset int64    `cbor:"Offset"` // Of the first block, in stored bytes.
	Length int64    `cbor:"Length"` // Of the payload.
}

// End is the offset just past the span's last block.
func (s Span) End() int64 { return s.Offset + StoredBytes(s.Length) }

// Narrow returns the blocks of s that hold the length bytes at offset, and where in them those start.
func (s Span) Narrow(offset, length int64) (narrowed Span, skip int64) {
	first, end := offset/BlockPayloadBytes, (offset+length+BlockPayloadBytes-1)/BlockPayloadBytes
	narrowed = Span{s.Extent, s.Offset + first*BlockBytes, min(end*BlockPayloadBytes, s.Length) - first*BlockPayloadBytes}
	return narrowed, offset % BlockPayloadBytes
}

// Join returns the union of s and a span that starts within it.
func (s Span) Join(later Span) Span {
	s.Length = max(s.Length, (later.Offset-s.Offset)/BlockBytes*BlockPayloadBytes+later.Length)
	return s
}

// AppendTo encodes the span.
func (s Span) AppendTo(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, uint64(s.Extent)), uint64(s.Offset)), uint64(s.Length))
}

// ReadSpan decodes what AppendTo wrote.
func ReadSpan(r *wire.Reader) Span {
	return Span{Extent: ExtentID(r.Uint()), Offset: int64(r.Uint()), Length: int64(r.Uint())}
}
