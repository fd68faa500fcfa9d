package filter

import (
	"bytes"
	"encoding/hex"
	"math"
	"strconv"
	"strings"

	"strake/internal/object/table/entity"
)

// CutQuoted reads the OData string that source starts with, in which a quote is
// written twice, and appends it to dst as stored text.
func CutQuoted(dst, source []byte) (text, rest []byte, ok bool) {
	quote := []byte{'\''}
	if rest, ok = bytes.CutPrefix(source, quote); !ok {
		return dst, source, false
	}
	for {
		var piece []byte
		if piece, rest, ok = bytes.Cut(rest, quote); ok {
			dst, ok = entity.AppendText(dst, piece)
		}
		if !ok || !bytes.HasPrefix(rest, quote) {
			return dst, rest, ok
		}
		dst, rest = append(dst, '\''), rest[1:]
	}
}

// quotedLiteral reads a string, or the body of a literal such as guid'...'.
func (p *parser) quotedLiteral(kind []byte) (v entity.Value) {
	text, rest, ok := CutQuoted(nil, p.text[p.at:])
	switch {
	case !ok:
	case len(kind) == 0:
		v = entity.Value{Type: entity.String, Bytes: text}
	case isWord(kind, "datetime"):
		var ticks entity.Ticks
		ticks, ok = entity.ParseTicks(text)
		v = entity.Value{Type: entity.DateTime, Int: int64(ticks)}
	case isWord(kind, "guid"):
		v.Type = entity.GUID
		v.Bytes, ok = entity.DecodeGUID(nil, text)
	case isWord(kind, "x"), isWord(kind, "binary"):
		decoded, err := hex.AppendDecode(nil, text)
		v, ok = entity.Value{Type: entity.Binary, Bytes: decoded}, err == nil
	default:
		ok = false
	}
	if !ok {
		p.fail("malformed literal")
		return v
	}
	p.at = len(p.text) - len(rest)
	return v
}

// number reads an integer, with an optional L, or a double, with an optional D.
// The three numeric types compare with each other, so every integer is an Int64.
func (p *parser) number() entity.Value {
	start := p.at
	for p.at < len(p.text) && strings.IndexByte("0123456789+-.eE", p.text[p.at]) >= 0 {
		p.at++
	}
	digits := string(p.text[start:p.at])
	suffix := p.text[p.at:][:entity.NameLength(p.text[p.at:])]
	p.at += len(suffix)
	if digits == "-" && string(suffix) == "INF" {
		return entity.DoubleValue(math.Inf(-1))
	}
	if n, err := strconv.ParseInt(digits, 10, 64); err == nil && (len(suffix) == 0 || isWord(suffix, "l")) {
		return entity.Value{Type: entity.Int64, Int: n}
	}
	f, err := strconv.ParseFloat(digits, 64)
	if err != nil || len(suffix) > 0 && !isWord(suffix, "d") && !isWord(suffix, "f") {
		p.at = start
		p.fail("expected a property or a literal")
	}
	return entity.DoubleValue(f)
}
