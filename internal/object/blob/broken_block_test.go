package blob

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"strake/internal/object/loading"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/known"
	"strake/test/must"
)

// dropPieces does to the uncommitted block with an ID what a restore by release 0.8.0 did if some of its bytes were lost.
func (f *fixture) dropPieces(id byte, from, to int) {
	must.Succeed(f, f.store.Rewrite(0, func(key []byte, row partition.Row, _ time.Duration) ([]byte, partition.Row, error) {
		if _, name := keys.Split(key); MayHaveSpans(key) && name[0] == blockRow && name[len(name)-1] == id {
			pieces := slices.Delete(must.Get(parseRow(row, &none{})), from, to)
			row.Value, row.Spans = appendEncoded([]byte{formatVersion}, &record{&none{}, pieces}), spansOf(pieces)
		}
		return key, row, nil
	}))
}

func TestABrokenBlockIsNeverPassedOverForTheCommittedOne(t *testing.T) {
	for _, inSteps := range []bool{false, true} {
		for _, lost := range [][2]int{{0, 1}, {1, 2}, {0, 3}} {
			t.Run(fmt.Sprint("pieces ", lost, ", in steps: ", inSteps), func(t *testing.T) {
				if inSteps {
					defer LowerBounds()()
				}
				f, list := newFixture(t), []BlockChoice{{[]byte{1}, Latest}, {[]byte{2}, Latest}}
				stage := func(id byte, text string) {
					must.Succeed(t, f.ref.PutBlock(t.Context(), []byte{id}, f.inPieces([]byte(text)), Conditions{}))
				}
				stage(1, "an older ")
				stage(2, "one")
				f.ok(f.ref.PutBlockList(t.Context(), list, Attributes{}, Conditions{}))
				stage(1, "a newer ")
				stage(2, "two")
				f.dropPieces(2, lost[0], lost[1])

				for range 2 { // Before and after a rename.
					f.refused(failure(f.ref.PutBlockList(t.Context(), list, Attributes{}, Conditions{})), errBlockList)
					if listed := must.Get(f.ref.BlockList(t.Context(), 0, Latest, Conditions{})).Uncommitted; len(listed) != 1 || listed[0].ID[0] != 1 {
						t.Errorf("%s has the uncommitted blocks %v", f.ref.Name, listed)
					}
					to, transfer := Ref{Container: f.ref.Container, Name: f.ref.Name + "+"}, NewTransfer()
					f.ok(transfer.Commit(t.Context(), to, f.sendParts(to, transfer, maxPartPieces).Properties, Conditions{}))
					f.ref = to
				}
				stage(2, "two")
				f.ok(f.ref.PutBlockList(t.Context(), list, Attributes{}, Conditions{}))
				if last := must.Get(f.ref.Read(t.Context(), 0, Range{6, 20}, Conditions{})); string(last.Data) != "r two" {
					t.Errorf("the blob ends in %q", last.Data)
				}
			})
		}
	}
}

func TestAWholeBlockCommitsWhereARestoreOrALinkHasBeen(t *testing.T) {
	for _, trace := range []partition.Guard{
		{Scope: string(loading.NewRestore()), Version: 1},
		partition.SiteRoles.Guard("account", partition.SiteRole{Term: 2, Role: partition.Primary}),
	} {
		f := newFixture(t)
		must.Succeed(t, f.ref.PutBlock(t.Context(), []byte{1}, Body{Last: make([]byte, 1<<20)}, Conditions{}))
		var boundary []byte
		must.Succeed(t, f.store.Rewrite(0, func(key []byte, row partition.Row, _ time.Duration) ([]byte, partition.Row, error) {
			if _, name := keys.Split(key); MayHaveSpans(key) && name[0] == blockRow { // No release has stored a block's length.
				pieces := must.Get(parseRow(row, &none{}))
				boundary, pieces[0].sum = keys.Boundary(key), 0
				row.Value = appendEncoded([]byte{formatVersion}, &record{&none{}, pieces})
			}
			return key, row, nil
		}))
		must.Get(f.store.Execute(t.Context(), &partition.Command{Effect: partition.Writes, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
			tx.Lock()
			tx.RaiseMinVersion(trace)
			return nil, nil
		}}, partition.Request{Key: boundary}))
		if receipt := must.Get(f.ref.PutBlockList(t.Context(), []BlockChoice{{[]byte{1}, Latest}}, Attributes{}, Conditions{})); receipt.Size != 1<<20 {
			t.Errorf("the blob has %d bytes", receipt.Size)
		}
	}
}

func TestABlockThatARestoreHasShortenedIsNotCommitted(t *testing.T) {
	f := newFixture(t)
	must.Succeed(t, f.upload(0, string(make([]byte, ChunkBytes))))
	must.Succeed(t, f.ref.PutBlock(t.Context(), []byte{1}, Body{"id", ChunkBytes, []byte("the end")}, Conditions{}))
	f.dropPieces(1, 1, 2)
	var symptom error
	if receipt, err := f.ref.PutBlockList(t.Context(), []BlockChoice{{[]byte{1}, Latest}}, Attributes{}, Conditions{}); err == nil && receipt.Size == ChunkBytes {
		symptom = errors.New("it was committed without its end")
	} else {
		f.refused(err, errBlockList)
	}
	known.Bug(t, "short-block", symptom)
}
