package access

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"strake/internal/base"
)

// Kept is what a resource's rules granted at one time. Whatever else earlier rules granted had been withdrawn by then.
// Only front-ends of 0.8.0 send one, during an upgrade.
type Kept struct {
	At       base.Ticks `cbor:"At"` // A timestamp of the resource's range.
	Public   Public     `cbor:"Public,omitempty"`
	Policies []uint64   `cbor:"Policies,omitempty"` // Their digests.
}

func (p Policy) digest() uint64 {
	sum := sha256.Sum256(Rules{Policies: []Policy{p}}.Append(nil))
	return binary.BigEndian.Uint64(sum[:])
}

// Narrow returns rules that were set at some time, without what has been withdrawn since.
func (k Kept) Narrow(r Rules, setAt base.Ticks) (left Rules, narrowed bool) {
	if setAt > k.At {
		return r, false
	}
	left = Rules{min(r.Public, k.Public), slices.DeleteFunc(slices.Clone(r.Policies), func(p Policy) bool { return !slices.Contains(k.Policies, p.digest()) })}
	return left, left.Public < r.Public || len(left.Policies) < len(r.Policies)
}
