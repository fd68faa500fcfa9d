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

// cut returns the first property's name and payload, and the properties after it. They have passed their
// checksum, so it panics if they are malformed. A filter calls it for each property of each row that it reads.
func (p Properties) cut() (name, payload []byte, rest Properties) {
	from, to := p.measured(1)
	name = p[from:to:to]
	switch t := Type(p[0] &^ verbatimFlag); {
	case t.holdsBytes():
		from, to = p.measured(to)
	case t == Double:
		from, to = to, to+8
	default:
		from = to
		for p[to] >= continues {
			to++
		}
		to++
	}
	return name, p[from:to:to], p[to:]
}

// continues is set in each byte of a number but its last.
const continues = 0x80

// measured returns where the bytes lie whose length begins at an index.
func (p Properties) measured(at int) (from, to int) {
	length, shift := 0, 0
	for ; p[at] >= continues; at, shift = at+1, shift+7 {
		length |= int(p[at]&^continues) << shift
	}
	return at + 1, at + 1 + (length | int(p[at])<<shift)
}

// valueOf takes a property's first byte and its payload.
func valueOf(tag byte, payload []byte) (v Value) {
	v.Type, v.Verbatim = Type(tag&^verbatimFlag), tag&verbatimFlag != 0
	switch {
	case v.Type.holdsBytes():
		v.Bytes = payload
	case v.Type == Double:
		v.Int = int64(binary.LittleEndian.Uint64(payload))
	default:
		v.Int, _ = binary.Varint(payload)
	}
	return v
}

// All yields each property's name and value.
func (p Properties) All(yield func(name []byte, v Value) bool) {
	for len(p) > 0 {
		name, payload, rest := p.cut()
		if !yield(name, valueOf(p[0], payload)) {
			return
		}
		p = rest
	}
}

// Lookup returns the value of the named property.
func (p Properties) Lookup(name []byte) (Value, bool) {
	for len(p) > 0 {
		candidate, payload, rest := p.cut()
		if bytes.Equal(candidate, name) {
			return valueOf(p[0], payload), true
		}
		p = rest
	}
	return Value{}, false
}

// AppendMerged adds the properties of old that update lacks, and all of update.
func (p Properties) AppendMerged(old, update Properties) Properties {
	replaced := make([][]byte, 0, usualProperties)
	for name := range update.All {
		replaced = append(replaced, name)
	}
	return append(p.appendIf(old, func(name []byte) bool {
		i := slices.IndexFunc(replaced, func(other []byte) bool { return bytes.Equal(other, name) })
		if i >= 0 { // A client mostly keeps to one order, so the next name is then found first.
			replaced[i], replaced = replaced[0], replaced[1:]
		}
		return i < 0
	}), update...)
}

const usualProperties = 32

// appendIf adds the properties of from whose names are wanted.
func (p Properties) appendIf(from Properties, wanted func(name []byte) bool) Properties {
	for len(from) > 0 {
		name, _, rest := from.cut()
		if wanted(name) {
			p = append(p, from[:len(from)-len(rest)]...)
		}
		from = rest
	}
	return p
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
	return p.appendIf(from, wanted.Has)
}
