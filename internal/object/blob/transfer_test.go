package blob

import (
	"encoding/hex"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"strake/internal/partition/keys"
	"strake/test/must"
)

// sendParts sends the fixture's blob in parts of about limit pieces, and returns the last.
func (f *fixture) sendParts(to Ref, transfer *Transfer, limit int) *Movable {
	for from := new(Place); ; {
		m := new(Movable)
		f.ok(nil, f.ref.call(f.Context(), movableCommand, &movableArgs{from: *from, limit: limit}, nil, m))
		f.ok(nil, transfer.Send(f.Context(), to, m))
		from = m.Next
		if from == nil {
			return m
		}
	}
}

func TestABlobIsTheSameHoweverItIsDividedIntoParts(t *testing.T) {
	for name, fill := range map[string]func(*fixture){
		"blocks": func(f *fixture) {
			f.write(strings.Repeat("0123456789", 70))
			f.extend(700, "tail")
			for i := range int64(300) {
				f.ok(nil, f.ref.PutBlock(t.Context(), PositionID(704+i), Body{Last: []byte("s")}, Conditions{}))
			}
		},
		"pages with gaps": func(f *fixture) {
			f.ok(f.put(Creation{Type: PageBlob, Size: 1500 * PageBytes}))
			for i := range int64(600) {
				f.writePage(2*i, string(rune('a'+i%26)))
			}
			f.ok(f.ref.PutPages(t.Context(), &PageWrite{Range: Range{100 * PageBytes, 900 * PageBytes}}))
		},
	} {
		for _, limit := range []int{1, 100, 500, 5000} {
			f := newFixture(t)
			fill(f)
			to, transfer := Ref{Container: f.ref.Container, Name: "moved"}, NewTransfer()
			last := f.sendParts(to, transfer, limit)
			if _, err := to.Stat(t.Context(), 0, Conditions{}); codeOf(err) != codeOf(errNotFound) || len(f.entries()) != 1 {
				t.Fatalf("%s: the parts can be seen: %v", name, err)
			}
			f.ok(transfer.Commit(t.Context(), to, last.Properties, Conditions{}))
			f.ok(nil, transfer.Abort(t.Context(), to))
			f.collectAfter(uploadLife)
			describe := func(ref Ref) []any {
				blocks, _ := ref.BlockList(t.Context(), 0, Latest, Conditions{}) // A page blob has none.
				return []any{f.contentOf(ref), blocks.Committed, blocks.Uncommitted}
			}
			if !reflect.DeepEqual(describe(to), describe(f.ref)) {
				t.Errorf("%s in %d parts: the copy differs", name, transfer.parts)
			}
			f.ok(nil, to.Delete(t.Context(), &Deletion{}))
			f.ok(nil, f.ref.Delete(t.Context(), &Deletion{}))
			f.expectRows(0)
		}
	}
}

func TestATransferThatIsNotCommittedLeavesNothing(t *testing.T) {
	for _, aborted := range []bool{true, false} {
		f := newFixture(t)
		f.write(strings.Repeat("x", 600))
		f.ok(nil, f.ref.PutBlock(t.Context(), PositionID(600), Body{Last: []byte("s")}, Conditions{}))
		rows := f.store.Count("account/blob/scans/")
		to, transfer := Ref{Container: f.ref.Container, Name: "moved"}, NewTransfer()
		last := f.sendParts(to, transfer, 1)
		if aborted {
			f.ok(nil, transfer.Abort(t.Context(), to))
		} else {
			f.collectAfter(uploadLife)
		}
		f.refused(transfer.Send(t.Context(), to, last), errUploadLost)
		_, err := transfer.Commit(t.Context(), to, last.Properties, Conditions{})
		f.refused(err, errUploadLost)
		f.expectRows(rows)
	}
}

func TestEachRenameThatIsDueIsTakenOnce(t *testing.T) {
	const records = maxScannedRenames + 200
	f := newFixture(t)
	log := RenameLog{f.store}
	f.store.Split(keys.Boundary(renameKey("0100")))
	for i := range records {
		f.ok(nil, log.Put(t.Context(), &Rename{ID: fmt.Sprintf("%04d", i)}))
	}
	due := func() (all []string) {
		for from, more := []byte(nil), true; more; more = len(from) > 0 {
			ids, next, err := log.Due(t.Context(), from)
			f.ok(nil, err)
			all, from = append(all, ids...), next
		}
		return all
	}
	if len(due()) > 0 || must.Get(log.Take(t.Context(), "0000")) != nil {
		t.Error("a record is due at once")
	}
	f.store.Advance(RenameGrace + time.Second)
	f.ok(nil, log.Drop(t.Context(), "0001"))
	if must.Get(log.Take(t.Context(), "0000")) == nil || must.Get(log.Take(t.Context(), "0000")) != nil || len(due()) != records-2 {
		t.Errorf("%d are due after one has been taken and one dropped", len(due()))
	}
}

func TestTheStoredBytesOfARenameAndATransfer(t *testing.T) {
	rename := Rename{"i", "a", Path{"b", "c"}, Path{"d", "e"}, DirectoryMerge, "l", 4, 5, []uint64{8, 9}, true, Displacement{}, false}
	for want, m := range map[string]message{
		"016901610162016301640165016c030405020809010607":             &loggedRename{rename, 6, 7},
		"016901610178016301790165016c430162016400000405020809010607": &loggedRename{rename.Between("x", "y", 0), 6, 7},
		"01020304050607":       &transferred{1, layout{id: 2, tailFrom: 3}, stage{id: 4, modified: 5, blocks: 6, idBytes: 7, start: 0}},
		"0405060708":           &stage{id: 4, modified: 5, blocks: 6, idBytes: 7, start: 8},
		"040506070001690f0900": &stage{id: 4, modified: 5, blocks: 6, idBytes: 7, lease: Lease{ID: "i", Seconds: 15, Until: 9}},
	} {
		if got := hex.EncodeToString(encode(m)); got != want {
			t.Errorf("%T is %s, want %s", m, got, want)
		}
	}
}
