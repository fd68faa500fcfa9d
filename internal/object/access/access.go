// Package access holds the rules that an account's owner attaches to a
// container, a table or a queue, to let in those who have no key.
package access

import (
	"time"

	"strake/internal/wire"
)

// Public says what anybody may read. Each level includes those below it.
type Public uint8

// The numbers are stored.
const (
	Private         Public = 0
	PublicBlobs     Public = 1 // A blob whose name is known.
	PublicContainer Public = 2 // The container's properties and listing too.
)

// Policy is a stored access policy. A signature that names it takes from it
// whichever of the three terms are not zero.
type Policy struct {
	ID          string    `cbor:"ID"`
	Start       time.Time `cbor:"Start"`
	Expiry      time.Time `cbor:"Expiry"`
	Permissions string    `cbor:"Permissions"`
}

// Rules are all that is attached to one resource.
type Rules struct {
	Public   Public   `cbor:"Public"`
	Policies []Policy `cbor:"Policies"`
}

// Grants reports whether the rules may let anybody in.
func (r Rules) Grants() bool { return r.Public != Private || len(r.Policies) > 0 }

// Append encodes the rules.
func (r Rules) Append(b []byte) []byte {
	b = wire.AppendUint(append(b, byte(r.Public)), uint64(len(r.Policies)))
	for _, p := range r.Policies {
		b = appendTime(appendTime(wire.AppendBytes(b, p.ID), p.Start), p.Expiry)
		b = wire.AppendBytes(b, p.Permissions)
	}
	return b
}

// Read decodes what Append wrote.
func Read(r *wire.Reader) Rules {
	rules := Rules{Public: Public(r.Byte())}
	for range r.Count() {
		rules.Policies = append(rules.Policies, Policy{r.Text(), readTime(r), readTime(r), r.Text()})
	}
	return rules
}

// appendTime keeps seconds and nanoseconds apart, since policies often last until the year 9999.
func appendTime(b []byte, t time.Time) []byte {
	return wire.AppendInt(wire.AppendInt(b, t.Unix()), int64(t.Nanosecond()))
}

func readTime(r *wire.Reader) time.Time { return time.Unix(r.Int(), r.Int()).UTC() }
