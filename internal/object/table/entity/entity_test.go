package entity

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf16"
	"unicode/utf8"
)

func text(s string) []byte {
	stored, _ := AppendText(nil, []byte(s))
	return stored
}

func stringValue(s string) Value { return Value{Type: String, Bytes: text(s)} }

func FuzzTextSortsByCodeUnit(f *testing.F) {
	f.Add("😀", "Ａ")
	f.Add("a\ud7ff", "a\U00010000")
	f.Add("\xed\xa0\x80", "\ufffd")
	f.Fuzz(func(t *testing.T, a, b string) {
		stored, valid := AppendText(nil, []byte(a))
		if valid != utf8.ValidString(a) {
			t.Fatalf("%q: valid is %t", a, valid)
		}
		if !valid || !utf8.ValidString(b) {
			return
		}
		units := utf16.Encode([]rune(a))
		if got, want := bytes.Compare(stored, text(b)), slices.Compare(units, utf16.Encode([]rune(b))); got != want {
			t.Errorf("%q against %q: got %d, want %d", a, b, got, want)
		}
		if codeUnits(stored) != len(units) {
			t.Errorf("%q has %d code units, not %d", a, len(units), codeUnits(stored))
		}
		for _, want := range a {
			got, size := DecodeRune(stored)
			stored = stored[size:]
			if got != want {
				t.Fatalf("%q: decoded %U, want %U", a, got, want)
			}
		}
	})
}

func TestParseTicks(t *testing.T) {
	for given, want := range map[string]string{
		"2026-02-28T01:02:03.1234567Z":   "2026-02-28T01:02:03.1234567Z",
		"2026-02-28T01:02:03.123456789Z": "2026-02-28T01:02:03.1234567Z",
		"2026-02-28T01:02:10.500":        "2026-02-28T01:02:10.5Z",
		"2026-03-01T01:00+02:30":         "2026-02-28T22:30:00Z",
		"2024-02-29":                     "2024-02-29T00:00:00Z",
		"1601-01-01T00:00:00.0000001Z":   "1601-01-01T00:00:00.0000001Z",
		"9999-12-31T23:59:59.9999999Z":   "9999-12-31T23:59:59.9999999Z",
		"2026-02-29":                     "",
		"2026-00-10":                     "",
		"2026-01-01T24:00:00Z":           "",
		"2026-01-01T00:00:00.Z":          "",
		"2026-01-01T00:00:00Zx":          "",
		"":                               "",
	} {
		ticks, ok := ParseTicks([]byte(given))
		if ok != (want != "") || ok && string(ticks.AppendShort(nil)) != want {
			t.Errorf("%q: got %s, %t; want %q", given, ticks.Time(), ok, want)
		}
	}
}

func FuzzTicksAgreeWithTime(f *testing.F) {
	f.Add(int64(MinTicks))
	f.Add(int64(MaxTicks))
	f.Add(int64(-1))
	f.Fuzz(func(t *testing.T, n int64) {
		ticks := min(max(Ticks(n), MinTicks), MaxTicks)
		short := ticks.AppendShort(nil)
		if want := ticks.Time().Format(time.RFC3339Nano); string(short) != want {
			t.Errorf("got %s, want %s", short, want)
		}
		if back, ok := ParseTicks(ticks.Append(nil, ":")); !ok || back != ticks {
			t.Errorf("%s came back as %d, not %d", short, back, ticks)
		}
	})
}

func TestCompare(t *testing.T) {
	const unordered = 2
	for name, tc := range map[string]struct {
		a, b Value
		want int
	}{
		"integers of two widths":      {Value{Type: Int32, Int: 5}, Value{Type: Int64, Int: 5}, 0},
		"integers beyond a double":    {Value{Type: Int64, Int: 1 << 60}, Value{Type: Int64, Int: 1<<60 + 1}, -1},
		"a double and an integer":     {DoubleValue(5.5), Value{Type: Int32, Int: 5}, 1},
		"negative doubles":            {DoubleValue(-2), DoubleValue(-1), -1},
		"NaN":                         {DoubleValue(math.NaN()), DoubleValue(math.NaN()), unordered},
		"a string and the same bytes": {stringValue("a"), Value{Type: Binary, Bytes: []byte("a")}, unordered},
		"a time and an integer":       {Value{Type: DateTime}, Value{Type: Int64}, unordered},
		"booleans":                    {BooleanValue(false), BooleanValue(true), -1},
	} {
		got, ordered := Compare(tc.a, tc.b)
		if !ordered {
			got = unordered
		}
		if got != tc.want {
			t.Errorf("%s: got %d, want %d", name, got, tc.want)
		}
	}
}

// The bytes are spelled out because rows that are already stored must stay readable.
func TestStoredFormat(t *testing.T) {
	properties := Properties(nil).
		Append([]byte("s"), Value{Type: String, Verbatim: true, Bytes: []byte("hi")}).
		Append([]byte("i"), Value{Type: Int32, Int: -2}).
		Append([]byte("d"), DoubleValue(2))
	value := append(AppendHead(nil, 0x0102), properties...)
	if want := "\x01\x02\x01\x00\x00\x00\x00\x00\x00" + "\x81\x01s\x02hi" + "\x05\x01i\x03" + "\x08\x01d\x00\x00\x00\x00\x00\x00\x00\x40"; string(value) != want {
		t.Fatalf("got %q, want %q", value, want)
	}
	e, err := Decode([]byte("p"), []byte("r"), value)
	if want := (Entity{[]byte("p"), []byte("r"), 0x0102, properties}); err != nil || !reflect.DeepEqual(e, want) {
		t.Errorf("decoded %v, %v", e, err)
	}
	value[0]++
	if _, err := Decode(nil, nil, value); err == nil {
		t.Error("an unknown format was accepted")
	}
}

func TestLimits(t *testing.T) {
	entityOf := func(count int, v Value) *Entity {
		var e Entity
		for i := range count {
			e.Properties = e.Properties.Append([]byte("p"+strconv.Itoa(i)), v)
		}
		return &e
	}
	longest := stringValue(strings.Repeat("é", 32<<10))
	for name, tc := range map[string]struct{ got, want error }{
		"empty key":                {CheckKey(nil), nil},
		"longest key":              {CheckKey(text(strings.Repeat("😀", 512))), nil},
		"key too long":             {CheckKey(text(strings.Repeat("😀", 512) + "a")), PropertyValueTooLarge},
		"slash in a key":           {CheckKey(text("a/b")), OutOfRange},
		"Latin control in a key":   {CheckKey(text("\u009f")), OutOfRange},
		"no-break space in a key":  {CheckKey(text("\u00a0")), nil},
		"name in Chinese":          {CheckName(text("_啊1")), nil},
		"name with a hyphen":       {CheckName(text("a-b")), PropertyNameInvalid},
		"name starting in a digit": {CheckName(text("1a")), PropertyNameInvalid},
		"empty name":               {CheckName(nil), PropertyNameInvalid},
		"name too long":            {CheckName(text(strings.Repeat("a", 256))), PropertyNameTooLong},
		"longest string":           {longest.Check(), nil},
		"string too long":          {stringValue(strings.Repeat("a", 32<<10+1)).Check(), PropertyValueTooLarge},
		"binary too long":          {Value{Type: Binary, Bytes: make([]byte, 64<<10+1)}.Check(), PropertyValueTooLarge},
		"most properties":          {entityOf(252, BooleanValue(true)).Check(), nil},
		"too many properties":      {entityOf(253, BooleanValue(true)).Check(), TooManyProperties},
		"large entity":             {entityOf(15, longest).Check(), nil},
		"entity too large":         {entityOf(16, stringValue(strings.Repeat("a", 32<<10))).Check(), TooLarge},
	} {
		if tc.got != tc.want {
			t.Errorf("%s: got %v, want %v", name, tc.got, tc.want)
		}
	}
}
