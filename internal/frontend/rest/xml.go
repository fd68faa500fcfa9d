package rest

import (
	"bytes"
	"encoding/xml"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// XML appends a document to a response's Body. Names are written as given.
type XML struct{ w *Response }

// XML starts an XML body, and sets its Content-Type.
func (w *Response) XML() XML {
	w.SetHeader("Content-Type", "application/xml")
	w.Grow(1)
	w.Body = append(w.Body, `<?xml version="1.0" encoding="utf-8"?>`...)
	return XML{w}
}

// Open starts an element, whose attributes are given as a name, a value, and so on.
func (x XML) Open(name string, attributes ...string) {
	b := append(append(x.w.Body, '<'), name...)
	for i := 0; i < len(attributes); i += 2 {
		b = append(append(append(b, ' '), attributes[i]...), `="`...)
		b = append(AppendEscaped(b, attributes[i+1]), '"')
	}
	x.w.Body = append(b, '>')
}

// Close ends an element. As in Azure, an empty one has no end tag: the older .NET SDKs take <NextMarker></NextMarker> for a marker.
func (x XML) Close(name string) {
	b := x.w.Body
	if tag := b[max(0, len(b)-len(name)-2):]; tag[0] == '<' && string(tag[1:len(tag)-1]) == name {
		x.w.Body = append(b[:len(b)-1], " />"...)
		return
	}
	x.w.Body = append(append(append(b, "</"...), name...), '>')
}

// Text writes an element that holds text.
func (x XML) Text(name, text string, attributes ...string) {
	x.Open(name, attributes...)
	x.w.Body = AppendEscaped(x.w.Body, text)
	x.Close(name)
}

// Optional is like Text, but writes nothing if text is empty.
func (x XML) Optional(name, text string) {
	if text != "" {
		x.Text(name, text)
	}
}

// Bytes is like Text.
func (x XML) Bytes(name string, text []byte) {
	x.Open(name)
	x.w.Body = AppendEscaped(x.w.Body, text)
	x.Close(name)
}

// Int writes an element that holds a number.
func (x XML) Int(name string, n int64) {
	x.Open(name)
	x.w.Body = strconv.AppendInt(x.w.Body, n, 10)
	x.Close(name)
}

// Bool writes an element that holds true or false.
func (x XML) Bool(name string, b bool) { x.Text(name, strconv.FormatBool(b)) }

// Time writes an element that holds an HTTP date.
func (x XML) Time(name string, t time.Time) {
	x.Open(name)
	x.w.Body = AppendTime(x.w.Body, t)
	x.Close(name)
}

// plainInXML marks the bytes that stand for themselves in any context.
var plainInXML = func() (plain [256]uint8) {
	for c := range rune(utf8.RuneSelf) {
		if !outsideXML(c) && !strings.ContainsRune("<>&\"\r", c) {
			plain[c] = 1
		}
	}
	return plain
}()

// PlainLength is how many bytes at the start of text are ASCII that XML holds without escaping. It decides once for eight bytes.
func PlainLength[T ~string | ~[]byte](text T) (n int) {
	for p := &plainInXML; n+8 <= len(text); n += 8 {
		if t := text[n : n+8]; p[t[0]]&p[t[1]]&p[t[2]]&p[t[3]]&p[t[4]]&p[t[5]]&p[t[6]]&p[t[7]] == 0 {
			break
		}
	}
	for n < len(text) && plainInXML[text[n]] != 0 {
		n++
	}
	return n
}

// AppendEscaped appends text as XML. What XML cannot hold becomes U+FFFD.
func AppendEscaped[T ~string | ~[]byte](b []byte, text T) []byte {
	for len(text) > 0 {
		plain := PlainLength(text)
		b, text = append(b, text[:plain]...), text[plain:]
		if len(text) == 0 {
			break
		}
		c, size := utf8.DecodeRuneInString(string(text[:min(len(text), utf8.UTFMax)]))
		b, text = appendEscapedRune(b, c), text[size:]
	}
	return b
}

func appendEscapedRune(b []byte, c rune) []byte {
	switch {
	case c == '<':
		return append(b, "&lt;"...)
	case c == '>':
		return append(b, "&gt;"...)
	case c == '&':
		return append(b, "&amp;"...)
	case c == '"':
		return append(b, "&quot;"...)
	case c == '\r':
		return append(b, "&#xD;"...)
	case outsideXML(c):
		c = utf8.RuneError
	}
	return utf8.AppendRune(b, c)
}

func outsideXML(c rune) bool {
	return c < ' ' && c != '\t' && c != '\n' && c != '\r' || c == 0xfffe || c == 0xffff
}

// FitsXML reports whether AppendEscaped keeps every character of text.
func FitsXML(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, outsideXML)
}

// PlainXML reports whether text is ASCII that reads the same escaped or not.
func PlainXML(text []byte) bool { return PlainLength(text) == len(text) }

// The decoder keeps all of an element's attributes, and each takes nodeBytes however short it is. So may an element.
const maxAttributes, nodeBytes = 1 << 16, 128

// countAttributes errs only towards too many. No value holds a '<', so each tag lies within one part between two of them.
func countAttributes(document []byte) (n int) {
	for part := range bytes.SplitSeq(document, []byte("<")) {
		for {
			at := bytes.IndexAny(part, `"'>`)
			if at < 0 || part[at] == '>' {
				break
			}
			_, part, _ = bytes.Cut(part[at+1:], part[at:at+1])
			n++
		}
	}
	return n
}

// ReserveForXML claims the memory that decoding a document may take.
func (r *Request) ReserveForXML(document []byte) error {
	return r.ReserveAnswer(nodeBytes * (bytes.Count(document, []byte("<")) + min(countAttributes(document), maxAttributes)))
}

const byteOrderMark = "\ufeff"

// RespellForBatch gives an XML body a byte order mark, and nothing else but ASCII. Version 11 of the .NET SDK reads as many
// characters of a part as that has bytes. It counts on the mark's two further bytes to take it just past the line's end.
func (w *Response) RespellForBatch() {
	if !bytes.HasPrefix(w.Body, []byte("<?xml")) {
		return
	}
	document := string(w.Body)
	w.Body = append(w.Body[:0], byteOrderMark...)
	for _, c := range document {
		if c < utf8.RuneSelf {
			w.Body = append(w.Body, byte(c))
		} else {
			w.Body = append(strconv.AppendInt(append(w.Body, "&#"...), int64(c), 10), ';')
		}
	}
}

// DecodeXML fills v from a document, by reflection, or fails with InvalidXmlDocument. It drops what v has no field for.
func DecodeXML(document []byte, v any) error {
	if countAttributes(document) > maxAttributes {
		return Fail("InvalidXmlDocument", "It has too many attributes.")
	}
	if err := xml.Unmarshal(bytes.TrimPrefix(document, []byte(byteOrderMark)), v); err != nil {
		return Fail("InvalidXmlDocument", "")
	}
	return nil
}
