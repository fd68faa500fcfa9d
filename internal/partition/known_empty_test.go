package partition

import (
	"math/rand/v2"
	"slices"
	"testing"

	"strake/internal/partition/keys"
)

// anyPut is an interest in every row.
type anyPut struct{}

func (anyPut) MayReveal(_ []byte, deletes bool) bool { return !deletes }

func TestABarrenSetPassesOnlyWhatWasNotedAndNotPutSince(t *testing.T) {
	const first, size = 'A', 40
	random := rand.New(rand.NewPCG(1, 2))
	var set EmptyIntervals
	var empty [first + size + 8]bool
	var puts [len(empty)]int
	type sighting struct {
		within   string
		identity uint64
	}
	putsAt := map[sighting][]int{}
	for range 20_000 {
		at := first + byte(random.IntN(size))
		if end := at + 1 + byte(random.IntN(8)); random.IntN(3) > 0 {
			within := keys.Interval{Start: []byte{at}, End: []byte{end}}
			for i := at; i < end; i++ {
				empty[i] = true
			}
			for _, added := range set.Add(anyPut{}, within) {
				added.Since = 1
			}
			set.NoteWrite(within.Start, true)
			if set.Past(anyPut{}, within.Start, 1)[0] < end || set.Past(anyPut{}, within.Start, 0)[0] != at {
				t.Fatalf("key %d is not passed from just its record on", at)
			}
			seen := sighting{string([]byte{at, end}), set.Identity(anyPut{}, within, 1)}
			if early := set.Identity(anyPut{}, within, 0); seen.identity != set.Identity(anyPut{}, within, 1) || early == set.Identity(anyPut{}, within, 0) {
				t.Fatalf("%s does not keep its identity from just its record on", seen.within)
			}
			if earlier, found := putsAt[seen]; found && !slices.Equal(earlier, puts[at:end]) {
				t.Fatalf("%s has kept its identity through a put", seen.within)
			}
			putsAt[seen] = slices.Clone(puts[at:end])
		} else {
			empty[at] = false
			puts[at]++
			set.NoteWrite([]byte{at}, false)
		}
		for from := byte(first); from < first+size; from++ {
			if past := set.Past(anyPut{}, []byte{from}, 1)[0]; slices.Contains(empty[from:past], false) {
				t.Fatalf("it passes from %d to %d of %v", from, past, empty)
			}
		}
	}
}

func TestAWriteEndsTheNotesOnEarlierRowsOfItsPartitionKey(t *testing.T) {
	var set EmptyIntervals
	set.Add(anyPut{}, keys.Interval{Start: []byte("a"), End: keys.AppendRow([]byte("b"), "1")})[0].Since = 0
	set.NoteWrite(keys.AppendRow([]byte("b"), "2"), false)
	if past := set.Past(anyPut{}, []byte("a"), 0); string(past) != "a" {
		t.Errorf("it passes to %q", past)
	}
}
