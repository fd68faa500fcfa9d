package odata

import (
	"bytes"
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"strake/internal/object/table/entity"
)

// Level is how much metadata a response carries.
type Level uint8

// Levels.
const (
	MinimalMetadata Level = iota // ETags, and the types that JSON cannot show.
	NoMetadata
	FullMetadata // Also each entity's type and address.
)

// LevelOf reads an Accept header or a $format parameter.
func LevelOf(mediaType []byte) Level {
	switch {
	case bytes.Contains(mediaType, []byte("nometadata")):
		return NoMetadata
	case bytes.Contains(mediaType, []byte("fullmetadata")):
		return FullMetadata
	}
	return MinimalMetadata
}

// ContentType is that of a response at this level.
func (l Level) ContentType() string {
	return [...]string{
		MinimalMetadata: "application/json;odata=minimalmetadata;streaming=true;charset=utf-8",
		NoMetadata:      "application/json;odata=nometadata;streaming=true;charset=utf-8",
		FullMetadata:    "application/json;odata=fullmetadata;streaming=true;charset=utf-8",
	}[l]
}

// Encoder writes the responses to one request. While an object is being
// written, each of its members is followed by a comma.
type Encoder struct {
	Level     Level
	Root      []byte // The URL of the account, ending in a slash.
	Account   string
	Table     []byte // As the client wrote it.
	Selection entity.Selection
}

// AppendEntity appends a response that is one entity.
func (c *Encoder) AppendEntity(dst []byte, e *entity.Entity) []byte {
	return c.appendMembers(c.appendContext(append(dst, '{'), c.Table, "/@Element"), e)
}

// AppendEntities appends a response that is a page of entities, and returns how many it holds. After each
// it shows goOn what it has written of so many, and goes on in the memory that it gets back, unless told to stop.
func (c *Encoder) AppendEntities(dst []byte, entities []entity.Entity, goOn func(dst []byte, done int) ([]byte, bool)) (_ []byte, n int) {
	dst = append(c.appendContext(append(dst, '{'), c.Table, ""), `"value":[`...)
	for more := true; more && n < len(entities); n++ {
		dst = append(c.appendMembers(append(dst, '{'), &entities[n]), ',')
		dst, more = goOn(dst, n+1)
	}
	return append(closeWith(dst, ']'), '}'), n
}

// AppendTable appends a response that is one table.
func (c *Encoder) AppendTable(dst []byte, name string) []byte {
	return c.appendTableMembers(c.appendContext(append(dst, '{'), []byte(tablesName), "/@Element"), name)
}

// AppendTables appends a response that is a page of tables.
func (c *Encoder) AppendTables(dst []byte, names []string) []byte {
	dst = append(c.appendContext(append(dst, '{'), []byte(tablesName), ""), `"value":[`...)
	for _, name := range names {
		dst = append(c.appendTableMembers(append(dst, '{'), name), ',')
	}
	return append(closeWith(dst, ']'), '}')
}

// closeWith ends a list or an object, in place of its last comma.
func closeWith(dst []byte, bracket byte) []byte {
	if dst[len(dst)-1] == ',' {
		dst = dst[:len(dst)-1]
	}
	return append(dst, bracket)
}

func (c *Encoder) appendContext(dst, set []byte, suffix string) []byte {
	if c.Level == NoMetadata {
		return dst
	}
	dst = appendEscaped(append(dst, `"odata.metadata":"`...), c.Root)
	dst = append(append(append(dst, "$metadata#"...), set...), suffix...)
	separator := "&$select="
	for _, name := range c.Selection {
		dst, separator = append(append(dst, separator...), name...), ","
	}
	return append(dst, `",`...)
}

// appendIdentity appends the members that only full metadata has.
func (c *Encoder) appendIdentity(dst, set, path []byte) []byte {
	dst = append(append(append(append(dst, `"odata.type":"`...), c.Account...), '.'), set...)
	dst = append(appendEscaped(append(dst, `","odata.id":"`...), c.Root), path...)
	return append(append(append(dst, `","odata.editLink":"`...), path...), `",`...)
}

func (c *Encoder) appendTableMembers(dst []byte, name string) []byte {
	if c.Level == FullMetadata {
		dst = c.appendIdentity(dst, []byte(tablesName), AppendTablePath(nil, name))
	}
	return append(append(append(dst, `"`+TableNameProperty+`":"`...), name...), `"}`...)
}

// appendMembers appends the rest of an entity's object.
func (c *Encoder) appendMembers(dst []byte, e *entity.Entity) []byte {
	if c.Level == FullMetadata {
		dst = c.appendIdentity(dst, c.Table, AppendEntityPath(nil, c.Table, e.PartitionKey, e.RowKey))
	}
	if c.Level != NoMetadata {
		dst = append(e.Timestamp.Append(append(dst, `"odata.etag":"W/\"datetime'`...), escapedColon), `'\"",`...)
	}
	if c.Selection.Has([]byte(entity.PartitionKey)) {
		dst = append(appendEscaped(append(dst, `"PartitionKey":"`...), e.PartitionKey), `",`...)
	}
	if c.Selection.Has([]byte(entity.RowKey)) {
		dst = append(appendEscaped(append(dst, `"RowKey":"`...), e.RowKey), `",`...)
	}
	if c.Selection.Has([]byte(entity.Timestamp)) {
		if c.Level == FullMetadata {
			dst = append(dst, `"Timestamp@odata.type":"Edm.DateTime",`...)
		}
		dst = append(e.Timestamp.Append(append(dst, `"Timestamp":"`...), ":"), `",`...)
	}
	found := 0 // Of those that were selected. The entity has no others.
	for name, v := range e.Properties.All {
		found++
		if c.Level != NoMetadata && v.Type != entity.String && quoted(v) {
			dst = append(append(append(dst, '"'), name...), typeAnnotation+`":"`...)
			dst = append(append(dst, v.Type.String()...), `",`...)
		}
		dst = append(appendValue(append(append(append(dst, '"'), name...), `":`...), v), ',')
	}
	for _, name := range c.Selection {
		if s := string(name); s == entity.PartitionKey || s == entity.RowKey || s == entity.Timestamp {
			found++
		}
	}
	for i := 0; max(i, found) < len(c.Selection); i++ {
		name := c.Selection[i]
		if _, present := e.Lookup(name); !present {
			dst, found = append(append(append(dst, '"'), name...), `":null,`...), found+1
		}
	}
	return closeWith(dst, '}')
}

// quoted reports whether a value travels as a JSON string. Those that do not
// are never annotated: the Go SDK reads an annotated Double as nil.
func quoted(v entity.Value) bool {
	if v.Type == entity.Double {
		return math.IsNaN(v.Float()) || math.IsInf(v.Float(), 0)
	}
	return v.Type != entity.Int32 && v.Type != entity.Boolean
}

func appendValue(dst []byte, v entity.Value) []byte {
	if !quoted(v) {
		return appendBare(dst, v)
	}
	return append(appendBare(append(dst, '"'), v), '"')
}

func appendBare(dst []byte, v entity.Value) []byte {
	switch v.Type {
	case entity.String:
		if v.Verbatim {
			return append(dst, v.Bytes...)
		}
		return appendEscaped(dst, v.Bytes)
	case entity.Binary:
		return appendBase64(dst, v.Bytes)
	case entity.GUID:
		return entity.FormatGUID(dst, v.Bytes)
	case entity.Boolean:
		return strconv.AppendBool(dst, v.Int != 0)
	case entity.DateTime:
		return entity.Ticks(v.Int).AppendShort(dst)
	case entity.Double:
		return appendDouble(dst, v.Float())
	}
	return strconv.AppendInt(dst, v.Int, 10)
}

// appendDouble writes a number that no client will take for an integer.
func appendDouble(dst []byte, f float64) []byte {
	switch size := math.Abs(f); {
	case math.IsNaN(f):
		return append(dst, "NaN"...)
	case math.IsInf(f, 1):
		return append(dst, "Infinity"...)
	case math.IsInf(f, -1):
		return append(dst, "-Infinity"...)
	case size >= 1e15 || size != 0 && size < 1e-5:
		return strconv.AppendFloat(dst, f, 'E', -1, 64)
	case f == math.Trunc(f):
		return append(strconv.AppendFloat(dst, f, 'f', -1, 64), ".0"...)
	}
	return strconv.AppendFloat(dst, f, 'f', -1, 64)
}

// appendEscaped appends stored text as the inside of a JSON string.
func appendEscaped(dst, text []byte) []byte {
	for {
		n := plainLength(text)
		dst, text = append(dst, text[:n]...), text[n:]
		if len(text) == 0 {
			return dst
		}
		r, size := entity.DecodeRune(text)
		if short := strings.IndexByte(shortEscaped, text[0]); short >= 0 {
			dst = append(dst, '\\', shortEscapes[short])
		} else if r < ' ' || utf16.IsSurrogate(r) {
			dst = append(dst, '\\', 'u', hexDigits[r>>12], hexDigits[r>>8&0xf], hexDigits[r>>4&0xf], hexDigits[r&0xf])
		} else {
			dst = utf8.AppendRune(dst, r)
		}
		text = text[size:]
	}
}
