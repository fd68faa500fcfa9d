package conflict

import (
	"testing"
	"time"

	"strake/internal/partition/keys"
)

var leithKey, hullKey = keys.AppendRow([]byte("leith"), "17"), keys.AppendRow([]byte("hull"), "17")

func TestAWriteThatTurnsOutToSpanKeysWaitsAgainAndOnlyOnce(t *testing.T) {
	a := new(Writes)
	w := a.Enter(leithKey)
	for _, step := range []func(){func() {}, func() { a.Span(&w) }} {
		step()
		if !a.Start(&w, time.Second) {
			t.Fatalf("%+v does not wait", w)
		}
		w.Heard = true
		if a.Start(&w, time.Second) {
			t.Fatalf("%+v waits twice", w)
		}
	}
	a.Leave(&w)
	a.Leave(&w)
	if a.byKey.Len() > 0 || a.spanning != 0 {
		t.Errorf("%d keys and %d spanning writes are still counted", a.byKey.Len(), a.spanning)
	}
}

func TestWhichReadsMeetAWriteThatIsInTime(t *testing.T) {
	a := new(Writes)
	w := a.Enter(leithKey)
	expect := func(what string, key []byte, now time.Duration, want Overlap) {
		t.Helper()
		if got := a.InTime(key, now); got != want {
			t.Errorf("%s: got %+v", what, got)
		}
	}
	expect("it has yet to start", leithKey, 0, Overlap{})
	a.Start(&w, time.Second)
	expect("its key", leithKey, 0, Overlap{WithinKey: true, AcrossKeys: true})
	expect("another key", hullKey, 0, Overlap{AcrossKeys: true})
	expect("it is overdue", leithKey, time.Second, Overlap{})
	a.Span(&w)
	expect("it spans keys", hullKey, 0, Overlap{WithinKey: true, AcrossKeys: true})
	a.Leave(&w)
	expect("it has been answered", leithKey, 0, Overlap{})
}
