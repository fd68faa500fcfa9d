package partition

import (
	"cmp"

	"strake/internal/stream"
	"strake/internal/wire"
)

// Resolve asks the owner of a key what became of an attempt at a write that was never answered.
// Its arguments are a Doubt, and its reply is a Verdict followed by the write's own reply, if that
// was applied. Whatever the verdict, the attempt can no longer take a place in any log.
//
// Every server has this command, and supplies its Run.
var Resolve = &Command{Op: 0x01, Name: "range.resolve", Effect: Reads}

// Doubt names an attempt, and the claim to which it was sent.
type Doubt struct {
	Claim   Claim
	Op      Op
	Attempt Attempt
}

// Verdict is what became of an attempt.
type Verdict uint8

// The numbers are part of the wire format.
const (
	Forgotten  Verdict = 0 // The range cannot tell, or cannot give the reply.
	Applied    Verdict = 1
	NotApplied Verdict = 2
)

// Encode returns the doubt as it travels.
func (d Doubt) Encode() []byte {
	b := wire.AppendUint(wire.AppendUint(nil, uint64(d.Claim.Range)), uint64(d.Claim.Epoch))
	return d.Attempt.appendTo(append(b, byte(d.Op)))
}

// ParseDoubt reverses Encode.
func ParseDoubt(b []byte) (Doubt, error) {
	r := wire.NewReader(b)
	d := Doubt{Claim{RangeID(r.Uint()), stream.Epoch(r.Uint())}, Op(r.Byte()), readAttempt(&r)}
	return d, r.Err()
}

// Compare orders the claims that have held any one key, from the earliest. A split or a merge
// gives its ranges higher IDs than any before.
func (c Claim) Compare(other Claim) int {
	return cmp.Or(cmp.Compare(c.Range, other.Range), cmp.Compare(c.Epoch, other.Epoch))
}
