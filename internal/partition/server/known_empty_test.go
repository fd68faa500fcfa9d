package server

import (
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// anyPut is an interest in every row.
type anyPut struct{}

func (anyPut) MayReveal(_ []byte, deletes bool) bool { return !deletes }

func TestNoIntervalStaysEmptyOnceARowIsPutThere(t *testing.T) {
	for story, tc := range map[string]struct{ meanwhile, afterwards, want string }{
		"rows are put elsewhere":                 {"t/x", "t/c", "t/c"},
		"one is put between a scan and its note": {"t/b", "t/x", "t/a"},
		"one is put after the note":              {"t/x", "t/b", "t/a"},
	} {
		withBench(t, 0, trueTime, func(b *bench) {
			r, within := b.open(), keys.Interval{Start: []byte("t/a"), End: []byte("t/c")}
			run := func(command func(partition.Tx)) {
				b.must(r.runInternal("test", nil, func(tx partition.Tx) error { command(tx); return nil }))
			}
			put := func(key string) { run(func(tx partition.Tx) { tx.Put([]byte(key), partition.Row{}) }) }
			run(func(tx partition.Tx) {
				isEmpty := func(part keys.Interval) bool { return !tx.Scan(part).Next() }
				isEmpty(within)
				put(tc.meanwhile)
				if tx.NoteEmpty(anyPut{}, within, isEmpty); !isEmpty(within) {
					t.Errorf("if %s, the command is left with a later snapshot", story)
				}
			})
			put(tc.afterwards)
			run(func(tx partition.Tx) {
				if got := string(tx.PastEmpty(anyPut{}, within.Start)); got != tc.want {
					t.Errorf("if %s, a scan goes on at %s", story, got)
				}
			})
		})
	}
}

func TestAnEmptyIntervalKeepsItsIdentityOnlyWhileItIsKnownToBeSo(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, within := b.open(), keys.Interval{Start: []byte("t/a"), End: []byte("t/c")}
		run := func(command func(partition.Tx)) {
			b.must(r.runInternal("test", nil, func(tx partition.Tx) error { command(tx); return nil }))
		}
		flicker := func(key string) {
			run(func(tx partition.Tx) { tx.Put([]byte(key), partition.Row{}) })
			run(func(tx partition.Tx) { tx.Delete([]byte(key)) })
		}
		search := func(meanwhile func()) (identity uint64) {
			run(func(tx partition.Tx) {
				isEmpty := func(part keys.Interval) bool { return !tx.Scan(part).Next() }
				isEmpty(within)
				meanwhile()
				identity = tx.NoteEmpty(anyPut{}, within, isEmpty)
			})
			return identity
		}
		first := search(func() {})
		if search(func() { flicker("t/x") }) != first {
			t.Error("a write elsewhere has changed it")
		}
		flicker("t/b")
		if search(func() {}) == first {
			t.Error("it has outlasted a row that came and went")
		}
		if search(func() { flicker("t/b") }) == search(func() {}) {
			t.Error("a command has vouched for a time after its snapshot, in which a row came and went")
		}
	})
}
