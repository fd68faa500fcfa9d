package odata

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"strake/internal/buffer"
	"strake/internal/object/table/entity"
)

const (
	typeAnnotation = "@odata.type"

	// maxFields bounds the names in one object, those of nulls included.
	maxFields = 2 * entity.MaxProperties
)

// Decoder reads entities. What it returns aliases its input and its own
// buffers, and is valid until Reset.
type Decoder struct {
	scanner    scanner
	fields     []field
	binary     []byte
	properties entity.Properties
}

// field is a property's value and its annotation, which may come in either order.
type field struct {
	name     []byte
	hash     uint32      // Of the name.
	declared entity.Type // Zero without an annotation.
	token    token
}

// Reset makes the decoder's memory free for use again, and recycles that of the entities.
func (d *Decoder) Reset() {
	clear(d.fields) // They refer to the input.
	buffer.Put(d.properties)
	*d = Decoder{scanner{decoded: d.scanner.decoded[:0]}, d.fields[:0], d.binary, nil}
}

// Grow makes room for the entities in so many bytes of JSON, which they seldom exceed.
// If that grew in steps, what has been returned would keep each outgrown copy alive.
// It must come before the first entity.
func (d *Decoder) Grow(jsonBytes int) { d.properties = buffer.Get(jsonBytes)[:0] }

// Entity reads an entity and checks it against Azure's limits. A key that the
// JSON lacks is nil.
func (d *Decoder) Entity(body []byte) (e entity.Entity, err error) {
	e.Properties, err = d.Properties(body)
	for i := 0; i < len(d.fields) && err == nil; i++ {
		switch f := &d.fields[i]; string(f.name) {
		case entity.PartitionKey:
			e.PartitionKey, err = f.key()
		case entity.RowKey:
			e.RowKey, err = f.key()
		}
	}
	if err != nil {
		return e, err
	}
	return e, e.Check()
}

// Properties reads an entity's own properties, and checks each of them. It
// ignores the keys and the timestamp, whatever they hold.
func (d *Decoder) Properties(body []byte) (entity.Properties, error) {
	d.fields = d.fields[:0]
	if err := d.scanner.object(body, d.member); err != nil {
		return nil, err
	}
	start := len(d.properties)
	var oversized error
	for i := range d.fields {
		switch f := &d.fields[i]; string(f.name) {
		case entity.PartitionKey, entity.RowKey, entity.Timestamp:
		default:
			if err := d.appendProperty(f); err == entity.PropertyValueTooLarge {
				oversized = err
			} else if err != nil {
				return nil, err
			}
		}
	}
	if oversized != nil { // Azure names the entity's limit before a property's.
		return nil, cmp.Or((&entity.Entity{Properties: d.properties[start:]}).Check(), oversized)
	}
	return d.properties[start:], nil
}

// TableName reads the body of a request to create a table. It is nil if absent.
func (d *Decoder) TableName(body []byte) (name []byte, err error) {
	err = d.scanner.object(body, func(member []byte, value token) error {
		if string(member) == TableNameProperty && value.kind == stringToken {
			name = value.text
		}
		return nil
	})
	return name, err
}

func (d *Decoder) member(name []byte, value token) error {
	annotation := name[len(name):]
	if at := bytes.IndexByte(name, '@'); at >= 0 {
		name, annotation = name[:at], name[at:]
	}
	if len(annotation) > 0 && !hasPrefix(annotation, "@odata.") {
		return entity.PropertyNameInvalid
	}
	if hasPrefix(name, "odata.") || len(annotation) > 0 && string(annotation) != typeAnnotation {
		return nil // Clients send back the metadata that they were given.
	}
	f := d.field(name)
	switch {
	case f == nil:
		return entity.TooManyProperties
	case len(annotation) == 0 && f.token.kind == missingToken:
		f.token = value
	case len(annotation) > 0 && f.declared == 0:
		var known bool
		f.declared, known = entity.TypeNamed(value.text)
		if !known {
			return errors.New("a property is annotated with an unknown type")
		}
	default:
		return entity.DuplicateProperty
	}
	return nil
}

// field finds or adds the named field, or returns nil if there are too many.
func (d *Decoder) field(name []byte) *field {
	hash := uint32(xxhash.Sum64(name))
	for i := len(d.fields) - 1; i >= 0; i-- {
		if f := &d.fields[i]; f.hash == hash && bytes.Equal(f.name, name) {
			return f
		}
	}
	if len(d.fields) == maxFields {
		return nil
	}
	d.fields = append(d.fields, field{name: name, hash: hash})
	return &d.fields[len(d.fields)-1]
}

func (f *field) absent() bool { return f.token.kind == missingToken || f.token.kind == nullToken }

func (f *field) key() ([]byte, error) {
	if f.absent() {
		return nil, nil
	}
	if f.token.kind != stringToken || f.declared != 0 && f.declared != entity.String {
		return nil, fmt.Errorf("the %s is not a string", f.name)
	}
	return f.token.text, entity.CheckKey(f.token.text)
}

func (d *Decoder) appendProperty(f *field) error {
	if f.absent() {
		return nil
	}
	if err := entity.CheckName(f.name); err != nil {
		return err
	}
	declared := f.declared
	if declared == 0 {
		declared = f.token.inferredType()
	}
	v, ok := d.convert(f.token, declared)
	switch {
	case !ok:
		return fmt.Errorf("the value of %s is not a valid %s", f.name, declared)
	case f.declared == 0 && declared == entity.Double && losesDigits(f.token.text, v.Float()):
		return fmt.Errorf("the value of %s is an integer that a Double cannot hold, so it needs the type Edm.Int64", f.name)
	case declared == entity.DateTime && (entity.Ticks(v.Int) < entity.MinTicks || entity.Ticks(v.Int) > entity.MaxTicks):
		return entity.OutOfRange
	}
	d.properties = d.properties.Append(f.name, v)
	return v.Check()
}

// losesDigits reports whether a number is an integer, and is neither exactly f nor the shortest way to write it.
func losesDigits(number []byte, f float64) bool {
	const exactBelow = 1 << 53
	return math.Abs(f) >= exactBelow && !bytes.ContainsAny(number, ".eE") &&
		string(number) != strconv.FormatFloat(f, 'f', 0, 64) && string(number) != strconv.FormatFloat(f, 'f', -1, 64)
}

func (t token) inferredType() entity.Type {
	switch t.kind {
	case stringToken:
		return entity.String
	case booleanToken:
		return entity.Boolean
	}
	if bytes.ContainsAny(t.text, ".eE") {
		return entity.Double
	}
	if _, err := strconv.ParseInt(string(t.text), 10, 32); err != nil {
		return entity.Double
	}
	return entity.Int32
}

// convert reads a token as the given type. Any type may be written as a string.
func (d *Decoder) convert(t token, to entity.Type) (v entity.Value, ok bool) {
	var err error
	v.Type, ok = to, t.kind == stringToken
	switch to {
	case entity.String:
		v.Bytes, v.Verbatim = t.text, t.verbatim
	case entity.Binary:
		d.binary, err = base64.StdEncoding.AppendDecode(d.binary[:0], t.text)
		v.Bytes = d.binary
	case entity.GUID:
		var valid bool
		d.binary, valid = entity.DecodeGUID(d.binary[:0], t.text)
		v.Bytes, ok = d.binary, ok && valid
	case entity.DateTime:
		ticks, valid := entity.ParseTicks(t.text)
		v.Int, ok = int64(ticks), valid
	case entity.Boolean:
		isTrue := equalFold(t.text, "true")
		v, ok = entity.BooleanValue(isTrue), isTrue || equalFold(t.text, "false")
	case entity.Int32, entity.Int64:
		v.Int, err = strconv.ParseInt(string(t.text), 10, 64)
		ok = to == entity.Int64 || v.Int == int64(int32(v.Int))
	case entity.Double:
		return parseDouble(t.text)
	}
	return v, ok && err == nil
}

func parseDouble(text []byte) (entity.Value, bool) {
	switch string(text) {
	case "NaN":
		return entity.DoubleValue(math.NaN()), true
	case "Infinity", "INF":
		return entity.DoubleValue(math.Inf(1)), true
	case "-Infinity", "-INF":
		return entity.DoubleValue(math.Inf(-1)), true
	}
	f, err := strconv.ParseFloat(string(text), 64)
	return entity.DoubleValue(f), err == nil && numberLength(text) == len(text)
}
