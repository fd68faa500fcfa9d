package entity

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"math"
)

// Type is the type of a property.
type Type uint8

// The numbers are part of the stored format.
const (
	String   Type = 1
	Binary   Type = 2
	GUID     Type = 3
	Boolean  Type = 4
	Int32    Type = 5
	Int64    Type = 6
	DateTime Type = 7
	Double   Type = 8
)

var typeNames = [...]string{
	String: "Edm.String", Binary: "Edm.Binary", GUID: "Edm.Guid", Boolean: "Edm.Boolean",
	Int32: "Edm.Int32", Int64: "Edm.Int64", DateTime: "Edm.DateTime", Double: "Edm.Double",
}

// String returns the type's OData name.
func (t Type) String() string { return typeNames[t] }

// TypeNamed reverses Type.String.
func TypeNamed(name []byte) (Type, bool) {
	for t := String; t <= Double; t++ {
		if string(name) == typeNames[t] {
			return t, true
		}
	}
	return 0, false
}

func (t Type) holdsBytes() bool { return t <= GUID }
func (t Type) integer() bool    { return t == Int32 || t == Int64 }

// Value is the value of a property, or a literal in a filter.
type Value struct {
	Type Type

	// Verbatim marks a String whose bytes can go between JSON quotes as they are.
	// It is worked out once, on the way in, so that reads only copy.
	Verbatim bool

	Int   int64  // Boolean (0 or 1), Int32, Int64, DateTime (Ticks), or the bits of a Double.
	Bytes []byte // String, Binary or GUID.
}

// BooleanValue makes a Boolean.
func BooleanValue(b bool) Value {
	if b {
		return Value{Type: Boolean, Int: 1}
	}
	return Value{Type: Boolean}
}

// DoubleValue makes a Double.
func DoubleValue(f float64) Value { return Value{Type: Double, Int: int64(math.Float64bits(f))} }

// Float returns a Double, or the Double nearest to an integer.
func (v Value) Float() float64 {
	if v.Type == Double {
		return math.Float64frombits(uint64(v.Int))
	}
	return float64(v.Int)
}

// Compare orders two values. The three numeric types compare with each other;
// otherwise values of different types, and NaN, have no order.
func Compare(a, b Value) (order int, ordered bool) {
	switch {
	case a.Type == b.Type && a.Type.holdsBytes():
		return bytes.Compare(a.Bytes, b.Bytes), true
	case a.Type == b.Type && a.Type != Double, a.Type.integer() && b.Type.integer():
		return cmp.Compare(a.Int, b.Int), true
	case a.Type == Double && b.Type == Double:
		x, y := a.Float(), b.Float()
		return cmp.Compare(x, y), !math.IsNaN(x) && !math.IsNaN(y)
	case a.Type.integer() && b.Type == Double:
		return compareExactly(a.Int, b.Float()), !math.IsNaN(b.Float())
	case a.Type == Double && b.Type.integer():
		return -compareExactly(b.Int, a.Float()), !math.IsNaN(a.Float())
	}
	return 0, false
}

// compareExactly allows for several integers having the same nearest Double.
func compareExactly(n int64, f float64) int {
	if order := cmp.Compare(float64(n), f); order != 0 {
		return order
	}
	if f >= 1<<63 {
		return -1
	}
	return cmp.Compare(n, int64(f))
}

// guidGroups are the sizes, in bytes, of the groups between a GUID's hyphens.
var guidGroups = [...]int{4, 2, 2, 2, 6}

// DecodeGUID appends the 16 bytes of a GUID written with or without hyphens.
func DecodeGUID(dst, text []byte) ([]byte, bool) {
	for _, size := range guidGroups {
		if len(text) < 2*size {
			return dst, false
		}
		var err error
		if dst, err = hex.AppendDecode(dst, text[:2*size]); err != nil {
			return dst, false
		}
		text = text[2*size:]
		if len(text) > 1 && text[0] == '-' {
			text = text[1:]
		}
	}
	return dst, len(text) == 0
}

// FormatGUID appends the usual text of a GUID.
func FormatGUID(dst, guid []byte) []byte {
	for i, size := range guidGroups {
		if i > 0 {
			dst = append(dst, '-')
		}
		dst, guid = hex.AppendEncode(dst, guid[:size]), guid[size:]
	}
	return dst
}
