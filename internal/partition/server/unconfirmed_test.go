package server

import (
	"testing"

	"strake/internal/partition/keys"
	"strake/internal/partition/server/records"
)

func TestWhichKeysAreUnconfirmed(t *testing.T) {
	between := func(start, end string) keys.Interval { return keys.Interval{Start: []byte(start), End: []byte(end)} }
	var first, second records.Record
	first.Batch.Put([]byte("x"))
	first.Batch.Discard(between("m", "p"))
	second.Batch.Delete([]byte("c"))
	d := keysOf([][]byte{append(first.AppendHead(nil), first.Batch...), append(second.AppendHead(nil), second.Batch...)})

	for key, want := range map[string]bool{"b": false, "c": true, "cc": false, "m": true, "o": true, "p": false, "x": true, "y": false} {
		if d.has([]byte(key)) != want {
			t.Errorf("that %q is unconfirmed should be %t", key, want)
		}
	}
	for _, tc := range []struct{ start, end, want string }{
		{"", "", "c"}, {"a", "c", ""}, {"d", "", "m"}, {"n", "o", "n"}, {"d", "m", ""}, {"p", "", "x"}, {"y", "", ""},
	} {
		if key, found := d.first(between(tc.start, tc.end)); string(key) != tc.want || found != (tc.want != "") {
			t.Errorf("from %q to %q the first is %q, %t; want %q", tc.start, tc.end, key, found, tc.want)
		}
	}
}
