package stream

import (
	"time"

	"strake/internal/admission"
	"strake/internal/rpc"
)

var (
	// Prove has a node read the fragments of an extent. It succeeds only if they decode to good blocks, and agree
	// with one another. It fails with Corrupt if they do not.
	Prove = rpc.Procedure[ProveRequest, Proof]{ID: 0x0240, Name: "extent.prove"}

	// SetErasure is an operator's order to the stream manager. Turning coding on fails with Invalid
	// if there are too few racks.
	SetErasure = rpc.Procedure[ErasurePolicy, rpc.None]{ID: 0x0340, Name: "streams.set-erasure"}
)

// ProveRequest is the argument of Prove. Every fragment that the Coding places must be read whole.
type ProveRequest struct {
	Extent        ExtentID        `cbor:"Extent"`
	Coding        Coding          `cbor:"Coding"`
	FragmentBytes int64           `cbor:"FragmentBytes"`
	Class         admission.Class `cbor:"Class"`
}

// Proof is what the fragments of an extent were found to hold.
type Proof struct {
	Length  int64    `cbor:"Length"`  // Of the extent.
	Digests []uint32 `cbor:"Digests"` // Of every fragment by index, as in an Inspection.
}

// ErasureMode says whether blob extents are to be coded.
type ErasureMode uint8

// The numbers are stored.
const (
	ErasureOff ErasureMode = 0 // Coded extents get three replicas again. An upgraded cluster begins so.
	ErasureOn  ErasureMode = 1
	// ErasureAuto is on while the cluster has a rack more than a code needs. A new cluster begins so.
	ErasureAuto ErasureMode = 2
)

func (m ErasureMode) String() string { return [...]string{"off", "on", "auto"}[m] }

// CodeFor returns the code that extents get in a cluster of that many racks.
func (m ErasureMode) CodeFor(racks int) Code {
	switch code := CodeFor(racks); {
	case m == ErasureOff:
		return NoCode
	case m == ErasureAuto && code.Width() == racks:
		return CodeFor(racks - 1)
	default:
		return code
	}
}

// ErasurePolicy says which extents are coded, and when.
type ErasurePolicy struct {
	Mode     ErasureMode   `cbor:"Mode"`
	After    time.Duration `cbor:"After"`    // For how long an extent must have been sealed.
	MinBytes int64         `cbor:"MinBytes"` // Shorter extents stay replicated.
	// Overlap is for how long an extent has both replicas and fragments, so that readers learn of the new before the old go.
	Overlap time.Duration `cbor:"Overlap"`
}

// DefaultErasureAfter spares the extents that are likeliest to be read, or deleted, soon.
const DefaultErasureAfter = 10 * time.Minute

// NewErasurePolicy fills in what an operator does not choose.
func NewErasurePolicy(mode ErasureMode, after time.Duration) ErasurePolicy {
	const minOverlap, maxOverlap = 15 * time.Second, 10 * time.Minute
	return ErasurePolicy{Mode: mode, After: after, MinBytes: 1 << 20, Overlap: min(max(after, minOverlap), maxOverlap)}
}

// ErasureStatus describes the coding of blob extents. Its bytes count one copy, unless they say otherwise.
type ErasureStatus struct {
	Policy ErasurePolicy `cbor:"Policy"`
	Racks  int           `cbor:"Racks"`  // Those with a node that is staying, whether or not it is up.
	Code   Code          `cbor:"Code"`   // The one that extents are given now.
	Widest Code          `cbor:"Widest"` // The widest that any extent has.

	CodedBytes      int64 `cbor:"CodedBytes"`      // In extents that have only fragments.
	ReplicatedBytes int64 `cbor:"ReplicatedBytes"` // In sealed blob extents that have replicas.
	OverlapBytes    int64 `cbor:"OverlapBytes"`    // The part of ReplicatedBytes that has fragments too.
	FragmentBytes   int64 `cbor:"FragmentBytes"`   // What all recorded fragments take on the disks.

	FreeCapacityBytes int64 `cbor:"RoomBytes"` // How much more could be stored under Code.

	Converting   int64 `cbor:"Converting"`   // The extents that are being given fragments, or replicas.
	FailedProofs int64 `cbor:"FailedProofs"` // How often, in this term, fragments had good checksums and the wrong content.
}
