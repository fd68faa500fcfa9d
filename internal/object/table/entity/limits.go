package entity

import (
	"unicode"
	"unicode/utf8"
)

// Azure's limits.
const (
	MaxProperties  = 252 // Besides the keys and the timestamp.
	maxKeyUnits    = 1024
	maxNameUnits   = 255
	maxValueBytes  = 64 << 10 // With strings in UTF-16.
	maxEntityBytes = 1 << 20  // As counted by Entity.size.
)

// Violation is a broken rule of the data model. Its text is Azure's error code.
type Violation string

// Violations.
const (
	OutOfRange            Violation = "OutOfRangeInput" // A character in a key, or a time.
	DuplicateProperty     Violation = "DuplicatePropertiesSpecified"
	PropertyNameInvalid   Violation = "PropertyNameInvalid"
	PropertyNameTooLong   Violation = "PropertyNameTooLong"
	PropertyValueTooLarge Violation = "PropertyValueTooLarge"
	TooManyProperties     Violation = "TooManyProperties"
	TooLarge              Violation = "EntityTooLarge"
)

func (v Violation) Error() string { return string(v) }

// CheckKey says whether text may be a PartitionKey or a RowKey.
func CheckKey(key []byte) error {
	if longerThan(key, maxKeyUnits) {
		return PropertyValueTooLarge
	}
	for i, c := range key {
		latinControl := c == 0xc2 && key[i+1] <= 0x9f // U+0080 to U+009F.
		if c < ' ' || c == 0x7f || c == '/' || c == '\\' || c == '#' || c == '?' || latinControl {
			return OutOfRange
		}
	}
	if hasLoneSurrogate(key) { // No URL could name it, so its entity could never be deleted.
		return OutOfRange
	}
	return nil
}

// CheckName says whether text may name a property. Names are C# identifiers, so
// none needs escaping in JSON.
func CheckName(name []byte) error {
	if longerThan(name, maxNameUnits) {
		return PropertyNameTooLong
	}
	if len(name) == 0 || NameLength(name) != len(name) {
		return PropertyNameInvalid
	}
	return nil
}

// NameLength is the length of the identifier that text starts with.
func NameLength(text []byte) (n int) {
	for n < len(text) {
		c := text[n]
		if 'a' <= c|0x20 && c|0x20 <= 'z' || c == '_' || n > 0 && '0' <= c && c <= '9' {
			n++
			continue
		}
		r, size := utf8.DecodeRune(text[n:])
		if size == 1 || size == utf8.UTFMax {
			break
		}
		starts := unicode.In(r, unicode.L, unicode.Nl)
		continues := n > 0 && unicode.In(r, unicode.Nd, unicode.Pc, unicode.Mn, unicode.Mc, unicode.Cf)
		if !starts && !continues {
			break
		}
		n += size
	}
	return n
}

// Check says whether the value is small enough to store.
func (v Value) Check() error {
	if v.Type == String && longerThan(v.Bytes, maxValueBytes/2) || v.Type == Binary && len(v.Bytes) > maxValueBytes {
		return PropertyValueTooLarge
	}
	return nil
}

// Check says whether the entity as a whole is small enough to store.
func (e *Entity) Check() error {
	count := 0
	for range e.Properties.All {
		count++
	}
	if count > MaxProperties {
		return TooManyProperties
	}
	const surelySmallBytes = maxEntityBytes / 4 // Spares most writes the counting of code units.
	if len(e.Properties) > surelySmallBytes && e.size() > maxEntityBytes {
		return TooLarge
	}
	return nil
}

// size follows the formula by which Azure bills for an entity.
func (e *Entity) size() int {
	const entityOverhead, propertyOverhead, lengthBytes = 4, 8, 4
	size := entityOverhead + 2*(codeUnits(e.PartitionKey)+codeUnits(e.RowKey))
	for name, v := range e.Properties.All {
		size += propertyOverhead + 2*codeUnits(name)
		switch v.Type {
		case String:
			size += lengthBytes + 2*codeUnits(v.Bytes)
		case Binary:
			size += lengthBytes + len(v.Bytes)
		case GUID:
			size += 16
		case Boolean:
			size++
		case Int32:
			size += 4
		case Int64, DateTime, Double:
			size += 8
		}
	}
	return size
}
