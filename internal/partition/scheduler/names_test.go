package scheduler

import (
	"strconv"
	"testing"
)

func TestNamesThatShareASlotStayApart(t *testing.T) {
	var n names
	var key []byte
	var got []string
	for i := range 8 * len(n) {
		key = strconv.AppendInt(key[:0], int64(i/2), 10) // As a request's memory is, it is reused.
		got = append(got, n.intern(key))
	}
	for i, name := range got {
		if name != strconv.Itoa(i/2) {
			t.Fatalf("name %d became %q", i/2, name)
		}
	}
}
