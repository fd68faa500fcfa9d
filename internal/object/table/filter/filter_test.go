package filter

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"strake/internal/object/table/entity"
	"strake/internal/partition/keys"
)

func sample() *entity.Entity {
	noon, _ := entity.ParseTicks([]byte("2026-05-01T12:00:00Z"))
	guid, _ := entity.DecodeGUID(nil, []byte("c9da6455-213d-42c9-9a79-3e9149a57833"))
	emoji, _ := entity.AppendText(nil, []byte("😀"))
	e := &entity.Entity{PartitionKey: []byte("depot"), RowKey: []byte("O'Brien"), Timestamp: noon}
	for name, v := range map[string]entity.Value{
		"face":  {Type: entity.String, Bytes: emoji},
		"bytes": {Type: entity.Binary, Bytes: []byte{0xab, 1}},
		"id":    {Type: entity.GUID, Bytes: guid},
		"open":  entity.BooleanValue(true),
		"small": {Type: entity.Int32, Int: -7},
		"large": {Type: entity.Int64, Int: 1<<60 + 1},
		"when":  {Type: entity.DateTime, Int: int64(noon)},
		"ratio": entity.DoubleValue(5),
		"notes": {Type: entity.String},
	} {
		e.Properties = e.Properties.Append([]byte(name), v)
	}
	return e
}

var verdicts = map[string]bool{
	" ":     true,
	"false": false,
	"PartitionKey eq 'depot' and RowKey eq 'O''Brien'":    true,
	"(PartitionKey ge 'd')and(PartitionKey lt 'e')":       true,
	"'depot' gt PartitionKey":                             false,
	"'c' lt PartitionKey":                                 true,
	"Timestamp gt datetime'2026-05-01T11:59:59.9999999Z'": true,
	"when eq datetime'2026-05-01T14:00:00+02:00'":         true,
	"face lt 'Ａ'": true,
	"bytes eq X'AB01' and bytes gt binary'ab'":         true,
	"id eq guid'C9DA6455-213D-42C9-9A79-3E9149A57833'": true,
	"id eq 'c9da6455-213d-42c9-9a79-3e9149a57833'":     false,
	"open":         true,
	"not open":     false,
	"open eq TRUE": true,
	"small eq -7 and small lt -6.5 and small eq -7L": true,
	"large eq 1152921504606846977L":                  true,
	"large eq 1152921504606846976L":                  false,
	"ratio eq 5 and ratio lt 1e1 and ratio ge 5.0d":  true,
	"notes eq ''":              true,
	"missing ne 1":             false,
	"not (missing eq 1)":       true,
	"small ne 'seven'":         false,
	"true or false and false":  true,
	"not small eq 0 and false": false,

	"large eq 1152921504606846976.0":                                    false,
	"large gt 1152921504606846976.0 and 1152921504606846976.0 lt large": true,
	"9223372036854775807 lt 9223372036854775808.0":                      true,
	"ratio lt INF and ratio gt -INF and large lt INF":                   true,
	"ratio eq NaN or ratio ne NaN or small lt NaN":                      false,
}

func TestMatches(t *testing.T) {
	e := sample()
	for text, want := range verdicts {
		if f, err := Parse([]byte(text)); err != nil {
			t.Errorf("%s: %v", text, err)
		} else if f.Matches(e) != want {
			t.Errorf("%s: want %t", text, want)
		}
	}
}

func TestParseRefuses(t *testing.T) {
	for _, text := range []string{
		"aaa bbb ccc", "(1)", "1 === 1", `"a" eq "a"`, "a eq", "a eq 1 eq 1", "a eq eq 1", "a eq 1 and and b eq 1",
		"(a eq 1", "a eq 1)", "()", "a eq 'open", "a eq null", "a eq 1x", "a eq 1.5L", "a eq 1e999", "a eq '\xff'",
		"a eq guid'123'", "a eq X'abc'", "a eq datetime'yesterday'", "a eq time'12:00'",
		"True eq 5", "False", "1 lt INF", "NaN eq 1",
		"PartitionKey and RowKey ge '1'", "not RowKey", "a eq 1 or (Timestamp)",
		"small lt ratio", "PartitionKey eq Leeds", "not (Status eq Open)",
		strings.Repeat("(", 100_000), strings.Repeat("not ", 100_000) + "a", strings.Repeat("a or ", maxComparisons) + "a",
	} {
		if _, err := Parse([]byte(text)); err == nil {
			t.Errorf("%.40s: accepted", text)
		}
	}
	if _, err := Parse([]byte("startswith(a, 'b')")); !errors.Is(err, ErrFunction) {
		t.Errorf("a function: %v", err)
	}
}

func TestSeek(t *testing.T) {
	const nowhere = "nowhere"
	key := func(text string) []byte { return []byte(strings.Replace(text, "|", "\x00", 1)) }
	for _, tc := range []struct{ filter, from, want string }{
		{"n eq 1", "a|b", "a|b"},
		{"PartitionKey eq 'p' and RowKey ge 'r' and n eq 1", "|", "p|r"},
		{"PartitionKey eq 'p' and RowKey lt 'r'", "p|r", nowhere},
		{"PartitionKey gt 'p'", "p|z", "p\x01|"},
		{"PartitionKey lt ''", "|", nowhere},
		{"RowKey eq 'r'", "p|a", "p|r"},
		{"RowKey eq 'r'", "p|s", "p\x01|r"},
		{"RowKey ne 'r'", "p|r", "p|r\x00"},
		{"PartitionKey eq 'z' or PartitionKey eq 'a' or PartitionKey eq 'm'", "b|", "m|"},
		{"not (PartitionKey lt 'm' or RowKey lt 'r')", "|", "m|r"},
		{"PartitionKey eq 'a' and PartitionKey eq 'b'", "|", nowhere},
		{"PartitionKey eq 'a' or n eq 1", "b|", "b|"},
	} {
		f, err := Parse([]byte(tc.filter))
		if err != nil {
			t.Fatal(err)
		}
		got, found := f.Plan().Seek(key(tc.from))
		if found != (tc.want != nowhere) || found && !bytes.Equal(got, key(tc.want)) {
			t.Errorf("%s from %q: got %q, %t; want %q", tc.filter, tc.from, got, found, tc.want)
		}
	}
}

// sortedKeys are close together, so that an error of one shows.
var sortedKeys = []string{"", " ", "a", "a ", "aa", "b", "depot"}

// checkPlan checks that following the plan from any key passes over no match.
func checkPlan(t *testing.T, f *Filter) {
	t.Helper()
	plan, e := f.Plan(), sample()
	if plan.Size() > maxBoxes {
		t.Fatalf("%s: a plan of %d boxes", f.Text(), plan.Size())
	}
	var earlier [][]byte
	for _, partition := range sortedKeys {
		for _, row := range sortedKeys {
			e.PartitionKey, e.RowKey = []byte(partition), []byte(row)
			key := keys.AppendRow([]byte(partition), row)
			earlier = append(earlier, key)
			if !f.Matches(e) {
				continue
			}
			if !plan.Contains(e.PartitionKey, e.RowKey) || !(keys.Interval{End: plan.End()}).Contains(key) {
				t.Fatalf("%s: the plan leaves out %q", f.Text(), key)
			}
			for _, from := range earlier {
				if next, found := plan.Seek(from); !found || bytes.Compare(next, key) > 0 || bytes.Compare(next, from) < 0 {
					t.Fatalf("%s: from %q the plan goes to %q, %t, but %q matches", f.Text(), from, next, found, key)
				}
			}
			earlier = nil
		}
	}
}

func randomFilter(random *rand.Rand, depth int) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	switch {
	case depth == 0:
		literal := "'" + pick(sortedKeys...) + pick("", "", "", "\x00", "\x01") + "'"
		return pick("PartitionKey", "PartitionKey", "RowKey", "RowKey", "notes") + pick(" eq ", " ne ", " lt ", " le ", " gt ", " ge ") + literal
	case random.IntN(5) == 0:
		return "not (" + randomFilter(random, depth-1) + ")"
	}
	return "(" + randomFilter(random, depth-1) + pick(" and ", " or ") + randomFilter(random, depth-1) + ")"
}

func TestPlanCoversEveryMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	explosive := "true"
	for i := range 40 {
		explosive += " and (PartitionKey ne 'a" + strconv.Itoa(i) + "' or RowKey ne 'a" + strconv.Itoa(i) + "')"
	}
	texts := []string{explosive}
	for i := range 3000 {
		texts = append(texts, randomFilter(random, i%6))
	}
	for _, text := range texts {
		f, err := Parse([]byte(text))
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		checkPlan(t, f)
	}
}

func FuzzFilter(f *testing.F) {
	for text := range verdicts {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if parsed, err := Parse(text); err == nil {
			checkPlan(t, parsed)
		}
	})
}

func BenchmarkParseAndPlan(b *testing.B) {
	text := []byte("PartitionKey eq 'depot-01234/0042' and RowKey ge '000000123456'")
	b.ReportAllocs()
	for b.Loop() {
		f, _ := Parse(text)
		f.Plan().Seek(nil)
	}
}
