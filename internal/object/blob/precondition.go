package blob

import (
	"crypto/sha256"
	"encoding/binary"

	"strake/internal/format"
)

// A precondition is what a request of several commands has read of a blob, and relies on when it writes.
// It is no condition of the client's, so one that has ceased to hold is a reason to begin again.
// The zero Properties stand for no blob.
type precondition struct {
	created  Optional // In Ticks.
	state    string   // From stateOf.
	unlocked bool     // Even if there is no blob.
}

func (p *precondition) code(c *codec) {
	p.created.code(c)
	text(c, &p.state)
	c.flag(&p.unlocked)
}

func (p *precondition) check(now *Properties) error {
	if p.created.Set && Ticks(p.created.Value) != now.Created || p.state != "" && p.state != stateOf(now) {
		return errChanged
	}
	return nil
}

// stateOf is the ETag, and what a copy reads that changes without it.
func stateOf(p *Properties) string {
	var c codec
	number(&c, &p.Modified)
	list(&c, &p.Tags, (*Tag).code)
	text(&c, &p.Tier)
	return string(c.out)
}

// Fingerprint tells the blob with this name, in this state, from any other. From format 10 a rule's change of tier leaves it as it is.
func (p *Properties) Fingerprint(name string, gate *format.Gate) uint64 {
	if gate.AtLeast(format.V10) {
		return p.Fingerprints(name)[1]
	}
	return p.Fingerprints(name)[0]
}

// Fingerprints are those of before format 10, and from then on. They are the same for a blob that has no tier, and has not been relabelled.
func (p *Properties) Fingerprints(name string) [2]uint64 {
	sum := func(state string) uint64 {
		digest := sha256.Sum256([]byte(state + name))
		return binary.BigEndian.Uint64(digest[:])
	}
	tierless := *p
	tierless.Tier = ""
	c := codec{out: []byte(stateOf(&tierless))}
	if p.relabelledAfter != 0 { // A client's change of tier shows here.
		number(&c, &tierless.relabelledAfter)
	}
	return [2]uint64{sum(stateOf(p)), sum(string(c.out))}
}

// IfSame returns a Ref whose writes are refused with Changed unless the blob is the one that
// was seen, however it has been written since.
func (r Ref) IfSame(seen *Properties) Ref {
	r.precondition.created = Optional{true, int64(seen.Created)}
	return r
}

// IfUnchanged is like IfSame, but the blob must also be as it was seen.
func (r Ref) IfUnchanged(seen *Properties) Ref {
	r.precondition.state = stateOf(seen)
	return r
}

// IfUnlocked returns a Ref that waits for a lock even to create its blob.
func (r Ref) IfUnlocked() Ref {
	r.precondition.unlocked = true
	return r
}
