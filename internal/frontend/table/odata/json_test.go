package odata

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"strake/internal/object/table/entity"
)

// bare renders an entity's own properties with minimal metadata.
func bare(e entity.Entity) string {
	text := string(new(Encoder).AppendEntity(nil, &e))
	_, own, _ := strings.Cut(text, `"Timestamp":"1970-01-01T00:00:00.0000000Z"`)
	return "{" + strings.TrimPrefix(own, ",")
}

var roundTrips = map[string]string{
	` { "a" : 1 , "b":true,"c":null } `:                                                                   `{"a":1,"b":true}`,
	`{"a":5.0,"b":2147483648,"c":-1e300,"d":0.1,"e":-0.0}`:                                                `{"a":5.0,"b":2147483648.0,"c":-1E+300,"d":0.1,"e":-0.0}`,
	`{"a":5,"a@odata.type":"Edm.Double"}`:                                                                 `{"a":5.0}`,
	`{"a@odata.type":"Edm.Double","a":"-INF"}`:                                                            `{"a@odata.type":"Edm.Double","a":"-Infinity"}`,
	`{"a":"-9223372036854775808","a@odata.type":"Edm.Int64"}`:                                             `{"a@odata.type":"Edm.Int64","a":"-9223372036854775808"}`,
	`{"a":"12","a@odata.type":"Edm.Int32","b":"False","b@odata.type":"Edm.Boolean"}`:                      `{"a":12,"b":false}`,
	`{"a":"AP8\u002B","a@odata.type":"Edm.Binary"}`:                                                       `{"a@odata.type":"Edm.Binary","a":"AP8+"}`,
	`{"a":"2008-07-10T00:00:00.000000","a@odata.type":"Edm.DateTime"}`:                                    `{"a@odata.type":"Edm.DateTime","a":"2008-07-10T00:00:00Z"}`,
	`{"a":"C9DA6455-213D-42C9-9A79-3E9149A57833","a@odata.type":"Edm.Guid"}`:                              `{"a@odata.type":"Edm.Guid","a":"c9da6455-213d-42c9-9a79-3e9149a57833"}`,
	`{"\u554a":"eight or more \u00e9 \/ \ud83d\ude00 😀"}`:                                                 `{"啊":"eight or more é / 😀 😀"}`,
	`{"a":"\"\\\n\u0001\ud800"}`:                                                                          `{"a":"\"\\\n\u0001\uD800"}`,
	`{"odata.etag":"x","Timestamp":"x","a@odata.type":"Edm.Guid","a@odata.type@odata.type":"Edm.String"}`: `{}`,
}

func TestEntitiesComeBackInCanonicalForm(t *testing.T) {
	for given, want := range roundTrips {
		e, err := new(Decoder).Entity([]byte(given))
		if got := bare(e); err != nil || got != want {
			t.Errorf("%s: got %s, %v; want %s", given, got, err, want)
		}
	}
}

func TestDecoderRefuses(t *testing.T) {
	const invalidInput = entity.Violation("")
	var nulls strings.Builder
	for i := range 10_000 {
		fmt.Fprintf(&nulls, `"n%d":null,`, i)
	}
	for given, want := range map[string]entity.Violation{
		``:                         invalidInput,
		`[]`:                       invalidInput,
		`{"a":1,}`:                 invalidInput,
		`{"a":1}{}`:                invalidInput,
		`{"a":01}`:                 invalidInput,
		`{"a":1e999}`:              invalidInput,
		`{"a":{}}`:                 invalidInput,
		`{"a":"cut short`:          invalidInput,
		"{\"a\":\"raw\nnewline\"}": invalidInput,
		"{\"a\":\"\xff\"}":         invalidInput,
		`{"RowKey":1}`:             invalidInput,
		`{"RowKey":"AA==","RowKey@odata.type":"Edm.Binary"}`: invalidInput,
		`{"a":1,"a@odata.type":"Edm.Decimal"}`:               invalidInput,
		`{"a":1,"a@odata.type":"Edm.String"}`:                invalidInput,
		`{"a":2147483648,"a@odata.type":"Edm.Int32"}`:        invalidInput,
		`{"a":"0x1p2","a@odata.type":"Edm.Double"}`:          invalidInput,
		`{"a":"A","a@odata.type":"Edm.Binary"}`:              invalidInput,
		`{"a":"1600-12-31","a@odata.type":"Edm.DateTime"}`:   entity.OutOfRange,
		`{"PartitionKey":"a#b"}`:                             entity.OutOfRange,
		`{"a":1,"\u0061":2}`:                                 entity.DuplicateProperty,
		`{"a b":1}`:                                          entity.PropertyNameInvalid,
		`{` + nulls.String() + `"a":1}`:                      entity.TooManyProperties,
	} {
		_, err := new(Decoder).Entity([]byte(given))
		if got, _ := errors.AsType[entity.Violation](err); err == nil || got != want {
			t.Errorf("%.60s: got %v, want %q", given, err, want)
		}
	}
}

func TestWhatIsAcceptedCanBeReadBack(t *testing.T) {
	for given, accepted := range map[string]bool{
		`{"price@close":5}`: false,
		`{"bob@example.com":"admin","bob@example.com@odata.type":"Edm.String"}`: false,
		`{"@odata.etag":"x","a":1,"a@odata.other":"x"}`:                         true,
		`{"a":9007199254740993}`:                                                false,
		`{"a":-9007199254740993}`:                                               false,
		`{"a":1152921504606846976}`:                                             true,
		`{"a":1152921504606847000}`:                                             true, // As JavaScript writes the same Double.
		`{"a":9007199254740993,"a@odata.type":"Edm.Double"}`:                    true,
		`{"RowKey":"\ud800"}`:                                                   false,
		`{"RowKey":"\ude00\ud83d"}`:                                             false,
		`{"RowKey":"\ud83d\ude00"}`:                                             true,
	} {
		if _, err := new(Decoder).Entity([]byte(given)); (err == nil) != accepted {
			t.Errorf("%s: got %v", given, err)
		}
	}
}

func TestMetadataLevels(t *testing.T) {
	e, err := new(Decoder).Entity([]byte(`{"PartitionKey":"it's","RowKey":"é \"","n":"1","n@odata.type":"Edm.Int64"}`))
	if err != nil {
		t.Fatal(err)
	}
	const (
		context = `"odata.metadata":"http://h/acct/$metadata#T/@Element",`
		path    = `T(PartitionKey='it''s',RowKey='%C3%A9%20%22')`
		etag    = `"odata.etag":"W/\"datetime'1970-01-01T00%3A00%3A00.0000000Z'\"",`
		keys    = `"PartitionKey":"it's","RowKey":"é \"",`
		written = `"Timestamp":"1970-01-01T00:00:00.0000000Z",`
		typed   = `"n@odata.type":"Edm.Int64","n":"1"}`
	)
	for level, want := range map[Level]string{
		NoMetadata:      `{` + keys + written + `"n":"1"}`,
		MinimalMetadata: `{` + context + etag + keys + written + typed,
		FullMetadata: `{` + context + `"odata.type":"acct.T","odata.id":"http://h/acct/` + path + `","odata.editLink":"` + path + `",` +
			etag + keys + `"Timestamp@odata.type":"Edm.DateTime",` + written + typed,
	} {
		encoder := Encoder{Level: level, Root: []byte("http://h/acct/"), Account: "acct", Table: []byte("T")}
		if got := string(encoder.AppendEntity(nil, &e)); got != want {
			t.Errorf("%s:\n got %s\nwant %s", level.ContentType(), got, want)
		}
	}
	selection, _ := ParseSelection([]byte("n, absent,RowKey,absent"))
	encoder := Encoder{Level: NoMetadata, Selection: selection}
	page, _ := encoder.AppendEntities(nil, []entity.Entity{e}, func(dst []byte, _ int) ([]byte, bool) { return dst, true })
	if got, want := string(page), `{"value":[{"RowKey":"é \"","n":"1","absent":null}]}`; got != want {
		t.Errorf("a selection: got %s, want %s", got, want)
	}
}

// flatObject is how encoding/json reads an object of scalars, in order.
func flatObject(body []byte) (tokens []any, ok bool) {
	if !json.Valid(body) || !utf8.Valid(body) {
		return nil, false
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	if first, _ := decoder.Token(); first != json.Delim('{') {
		return nil, false
	}
	for decoder.More() {
		next, _ := decoder.Token()
		if _, nested := next.(json.Delim); nested {
			return nil, false
		}
		tokens = append(tokens, next)
	}
	return tokens, true
}

// standard converts a token to what encoding/json would make of it.
func (t token) standard() any {
	switch t.kind {
	case nullToken:
		return nil
	case booleanToken:
		return string(t.text) == "true"
	case numberToken:
		return json.Number(t.text)
	}
	var runes []rune
	for text := t.text; len(text) > 0; {
		r, size := entity.DecodeRune(text)
		runes, text = append(runes, r), text[size:]
	}
	return string(runes)
}

func FuzzScannerAgreesWithEncodingJSON(f *testing.F) {
	for body := range roundTrips {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var got []any
		err := new(scanner).object(body, func(name []byte, value token) error {
			got = append(got, token{kind: stringToken, text: name}.standard(), value.standard())
			return nil
		})
		want, ok := flatObject(body)
		if ok != (err == nil) || ok && !reflect.DeepEqual(got, want) {
			t.Errorf("got %q, %v; want %q, %t", got, err, want, ok)
		}
	})
}

func FuzzEntitiesSurviveARoundTrip(f *testing.F) {
	for body := range roundTrips {
		f.Add([]byte(body))
	}
	f.Add([]byte(`{"PartitionKey":"\"😀","RowKey":"\udc00'"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		first, err := new(Decoder).Entity(body)
		if err != nil {
			return
		}
		text := (&Encoder{Level: FullMetadata}).AppendEntity(nil, &first)
		second, err := new(Decoder).Entity(text)
		if err != nil || !json.Valid(text) || !bytes.Equal(first.Properties, second.Properties) ||
			!bytes.Equal(first.PartitionKey, second.PartitionKey) || !bytes.Equal(first.RowKey, second.RowKey) {
			t.Errorf("%s was written as %s, and read as %v, %v", body, text, second, err)
		}
	})
}

func FuzzBase64AgreesWithTheStandardLibrary(f *testing.F) {
	for n := range 24 {
		f.Add(bytes.Repeat([]byte{0xfb, 0xef, 0xff, 0x01, byte(n)}, 5)[:n])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, want := string(appendBase64([]byte("x"), data)), "x"+base64.StdEncoding.EncodeToString(data); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

// benchmarkBodies are entities of about 1 KiB.
func benchmarkBodies() map[string][]byte {
	random := make([]byte, 672)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	letters := base64.StdEncoding.EncodeToString(random)
	const head = `{"PartitionKey":"depot-01234","RowKey":"000000123456","Status":"in transit","Version":17,`
	var many strings.Builder
	for i := range 8 {
		fmt.Fprintf(&many, `"Name%d":"%s","Weight%d":%d.25,"Seen%[1]d":"2026-05-01T12:00:00.123Z","Seen%[1]d@odata.type":"Edm.DateTime",`, i, letters[:16], i, i)
	}
	var most strings.Builder
	for i := range 240 {
		fmt.Fprintf(&most, `"Property%d":%[1]d,`, i)
	}
	return map[string][]byte{
		"most":    []byte(head + most.String() + `"Last":true}`),
		"string":  []byte(head + `"Payload":"` + letters + `"}`),
		"binary":  []byte(head + `"Payload":"` + letters + `","Payload@odata.type":"Edm.Binary"}`),
		"escapes": []byte(head + `"Payload":"` + strings.Repeat(`{\"key\":\"some value\"},`, 36) + `"}`),
		"many":    []byte(head + many.String() + `"Last":true}`),
	}
}

func BenchmarkDecode(b *testing.B) {
	for name, body := range benchmarkBodies() {
		b.Run(name, func(b *testing.B) {
			var d Decoder
			var e entity.Entity
			b.ReportAllocs()
			for b.Loop() {
				d.Reset()
				e, _ = d.Entity(body)
			}
			b.ReportMetric(float64(len(body)), "sent-B")
			b.ReportMetric(float64(entity.HeadBytes+len(e.Properties)), "stored-B")
		})
	}
}

func BenchmarkEncode(b *testing.B) {
	for name, body := range benchmarkBodies() {
		b.Run(name, func(b *testing.B) {
			e, _ := new(Decoder).Entity(body)
			encoder := Encoder{Root: []byte("http://127.0.0.1:10002/devstoreaccount1/"), Table: []byte("tracking")}
			var text []byte
			b.ReportAllocs()
			for b.Loop() {
				text = encoder.AppendEntity(text[:0], &e)
			}
		})
	}
}

// BenchmarkEncodingJSON is the yardstick for the two above.
func BenchmarkEncodingJSON(b *testing.B) {
	for name, body := range benchmarkBodies() {
		var tree map[string]any
		b.Run("decode/"+name, func(b *testing.B) {
			for b.Loop() {
				tree = nil
				_ = json.Unmarshal(body, &tree)
			}
		})
		b.Run("encode/"+name, func(b *testing.B) {
			for b.Loop() {
				_, _ = json.Marshal(tree)
			}
		})
	}
}
