package keys

import (
	"bytes"
	"cmp"
	"strings"
	"testing"
)

func FuzzKeysSortByPartitionThenRow(f *testing.F) {
	f.Add("a", "z", "a\x00", "")
	f.Add("a\x01", "", "a\x00\xff", "\x00")
	f.Add("", "\x00", "", "\x01 %")
	f.Add("a\x00b", "", "", "12")
	f.Fuzz(func(t *testing.T, partitionA, rowA, partitionB, rowB string) {
		a, b := AppendRow(AppendEscaped(nil, partitionA), rowA), AppendRow(AppendEscaped(nil, partitionB), rowB)
		if got, want := bytes.Compare(a, b), cmp.Or(cmp.Compare(partitionA, partitionB), cmp.Compare(rowA, rowB)); got != want {
			t.Errorf("%q against %q: got %d, want %d", a, b, got, want)
		}
		boundary, row := Split(a)
		if string(Unescape(boundary)) != partitionA || string(row) != rowA {
			t.Errorf("%q splits into %q and %q", a, boundary, row)
		}
		if inside := (Interval{boundary, AfterPartition(a)}).Contains(b); inside != (partitionA == partitionB) {
			t.Errorf("%q in the partition of %q: %t", b, a, inside)
		}
		if short := Shorten(boundary, len(rowB)); len(short) > len(rowB) || !strings.HasPrefix(partitionA, string(Unescape(short))) {
			t.Errorf("%q is shortened to %q", boundary, short)
		}
		if parsed, err := Parse(Format(a)); err != nil || !bytes.Equal(parsed, a) {
			t.Errorf("%q is shown as %s and read back as %q: %v", a, Format(a), parsed, err)
		}
	})
}
