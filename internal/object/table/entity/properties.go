package entity

import (
	"bytes"
	"encoding/binary"
	"slices"

	"strake/internal/wire"
)

// Properties are an entity's own properties, encoded one after another.
type Properties []byte

// verbatimFlag is set in the type byte of a string that is Value.Verbatim.
const verbatimFlag = 0x80

// Append adds a property. The name must not be there already.
func (p Properties) Append(name []byte, v Value) Properties {
	tag := byte(v.Type)
	if v.Verbatim {
		tag |= verbatimFlag
	}
	p = wire.AppendBytes(append(p, tag), name)
	switch {
	case v.Type.holdsBytes():
		return wire.AppendBytes(p, v.Bytes)
	case v.Type == Double:
		return binary.LittleEndian.AppendUint64(p, uint64(v.Int))
	}
	return wire.AppendInt(p, v.Int)
}

// Next returns the first property, of which there must be one, and those after it.
func (p Properties) Next() (name []byte, v Value, rest Properties) {
	r := wire.NewReader(p[1:])
	v.Type, v.Verbatim = Type(p[0]&^verbatimFlag), p[0]&verbatimFlag != 0
	name = r.Bytes()
	switch {
	case v.Type.holdsBytes():
		v.Bytes = r.Bytes()
	case v.Type == Double:
		v.Int = int64(binary.LittleEndian.Uint64(r.Fixed(8)))
	default:
		v.Int = r.Int()
	}
	if r.Err() != nil {
		panic("entity: properties that passed their checksum are malformed")
	}
	return name, v, r.Rest()
}

// All yields each property's name and value.
func (p Properties) All(yield func(name []byte, v Value) bool) {
	for len(p) > 0 {
		name, v, rest := p.Next()
		p = rest
		if !yield(name, v) {
			return
		}
	}
}

// Lookup returns the value of the named property.
func (p Properties) Lookup(name []byte) (Value, bool) {
	for candidate, v := range p.All {
		if bytes.Equal(candidate, name) {
			return v, true
		}
	}
	return Value{}, false
}

// AppendMerged adds the properties of old that update lacks, and all of update.
func (p Properties) AppendMerged(old, update Properties) Properties {
	for name, v := range old.All {
		if _, replaced := update.Lookup(name); !replaced {
			p = p.Append(name, v)
		}
	}
	return append(p, update...)
}

// Selection names the properties that a reader wants. Empty means all.
type Selection [][]byte

// Has reports whether the named property is wanted.
func (s Selection) Has(name []byte) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(wanted []byte) bool { return bytes.Equal(wanted, name) })
}

// AppendSelected adds the wanted properties of from.
func (p Properties) AppendSelected(from Properties, wanted Selection) Properties {
	if len(wanted) == 0 {
		return append(p, from...)
	}
	for name, v := range from.All {
		if wanted.Has(name) {
			p = p.Append(name, v)
		}
	}
	return p
}
