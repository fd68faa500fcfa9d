package blob

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/must"
)

const lostBlockBytes = 16 << 10 // Too many to lie in a row.

// lose rewrites the first row that has spans as a restore does, if the one at an index is lost. Without marks, it does as release 0.8.0 did.
func (f *fixture) lose(index int, marks bool) {
	boundary := must.Get(Locate(f.Context(), f.store, f.ref.Container.Account, f.ref.Container.Name, f.ref.Name))
	f.ok(f.store.Execute(f.Context(), &partition.Command{Effect: partition.Writes, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
		tx.Lock(boundary)
		cursor := tx.Scan(keys.Prefixed(boundary))
		for cursor.Next() && len(cursor.Row().Spans) == 0 {
		}
		key, lost := bytes.Clone(cursor.Key()), cursor.Row().Spans[index]
		row := must.Get(WithoutLost(key, cursor.Row(), func(span stream.Span) bool { return span == lost }))
		if !marks {
			var fields message = &none{}
			if isAnyHeadKey(key) {
				fields = new(head)
			}
			pieces := slices.DeleteFunc(must.Get(parseRow(row, fields)), Piece.isLost)
			row.Value = appendEncoded([]byte{formatVersion}, &record{fields, pieces})
		}
		tx.Put(key, row)
		return nil, nil
	}}, partition.Request{Key: boundary}))
}

// stage puts a block for each letter, which is its ID and fills it.
func (f *fixture) stage(letters string) {
	for _, letter := range []byte(letters) {
		must.Succeed(f, f.ref.PutBlock(f.Context(), []byte{letter}, Body{Last: bytes.Repeat([]byte{letter}, lostBlockBytes)}, Conditions{}))
	}
}

func (f *fixture) commit(letters string) error {
	var choices []BlockChoice
	for _, letter := range []byte(letters) {
		choices = append(choices, BlockChoice{[]byte{letter}, Latest})
	}
	_, err := f.ref.PutBlockList(f.Context(), choices, Attributes{}, Conditions{})
	return err
}

// expectBlocks reads block by block. A question mark stands for one that must fail.
func (f *fixture) expectBlocks(snapshot Ticks, letters string) {
	f.Helper()
	for i, letter := range []byte(letters) {
		content, err := f.ref.Read(f.Context(), snapshot, Range{int64(i) * lostBlockBytes, int64(i+1) * lostBlockBytes}, Conditions{})
		if letter == '?' && rpc.CodeOf(err) != rpc.Corrupt || letter != '?' && (err != nil || bytes.Count(content.Data, []byte{letter}) != lostBlockBytes) {
			f.Errorf("block %d of %s gives %v", i, letters, err)
		}
	}
}

func TestOnlyAReadOfLostBlocksFails(t *testing.T) {
	for lost, id := range []string{"a", "b", "c"} {
		for _, marks := range []bool{true, false} {
			t.Run(fmt.Sprint(id, marks), func(t *testing.T) {
				f, sound, damaged := newFixture(t), strings.Replace("abc", id, "", 1), strings.Replace("abc", id, "?", 1)
				f.stage("abc")
				must.Succeed(t, f.commit("abc"))
				f.lose(lost, marks)
				f.store.Format = format.NewGate(format.V8) // The next test has gaps at format 9.
				taken, err := f.ref.Snapshot(t.Context(), nil, Conditions{})
				if marks != (err == nil) {
					t.Fatalf("a snapshot gives %v", err)
				}
				f.expectBlocks(0, damaged)
				if _, err := f.ref.Locate(t.Context(), 0, Conditions{}); rpc.CodeOf(err) != rpc.Corrupt {
					t.Errorf("the source of a copy gives %v", err)
				}
				for _, of := range []Ticks{0, taken.Snapshot} {
					list, err := f.ref.BlockList(t.Context(), of, Committed, Conditions{})
					if got := fmt.Sprint(list.Committed); marks && got != "[{[97] 16384} {[98] 16384} {[99] 16384}]" || !marks && rpc.CodeOf(err) != rpc.Corrupt {
						t.Errorf("the list is %s, with %v", got, err)
					}
				}
				if !marks { // Nothing says where the block before the gap ends.
					if err := f.commit("abc"[max(0, lost-1) : max(0, lost-1)+1]); !errors.Is(err, errBlockList) {
						t.Errorf("a block with an unknown end gives %v", err)
					}
					f.stage(sound[:lost])
				}
				f.stage(id)
				must.Succeed(t, f.commit("abc"))
				f.expectBlocks(0, "abc")
				if marks {
					f.expectBlocks(taken.Snapshot, damaged)
				}
			})
		}
	}
}

// blockIDs requires that the committed blocks cover a size, and that no ID is repeated.
func (f *fixture) blockIDs(snapshot Ticks, size int64) (choices []BlockChoice) {
	f.Helper()
	seen := map[string]bool{}
	for _, k := range must.Get(f.ref.BlockList(f.Context(), snapshot, Committed, Conditions{})).Committed {
		if id, ok := ParseBlockID(FormatBlockID(k.ID)); !ok || seen[string(id)] {
			f.Fatalf("a block has the ID %q", k.ID)
		}
		choices, seen[string(k.ID)], size = append(choices, BlockChoice{k.ID, Latest}), true, size-k.Size
	}
	if size != 0 {
		f.Fatalf("the list lacks %d bytes", size)
	}
	return choices
}

func TestAGapFromAnEarlierRestoreFailsOnlyItsReads(t *testing.T) {
	const whole = "abcde"
	for lost := 1; lost < 1<<len(whole); lost++ { // Every set of blocks.
		f, damaged := newFixture(t), []byte(whole)
		f.stage(whole)
		must.Succeed(t, f.commit(whole))
		for i := len(whole) - 1; i >= 0; i-- {
			if lost>>i&1 != 0 {
				f.lose(i, false)
				damaged[i] = '?'
			}
		}
		moved := must.Get(f.ref.Movable(t.Context(), MoveOptions{}))
		taken := must.Get(f.ref.Snapshot(t.Context(), nil, Conditions{})).Snapshot
		f.expectBlocks(taken, string(damaged))
		f.blockIDs(taken, int64(len(whole))*lostBlockBytes)

		for _, name := range []string{f.ref.Name, "renamed"} {
			if name != f.ref.Name {
				f.ref.Name = name
				f.ok(f.ref.Receive(t.Context(), moved, Conditions{}))
			}
			choices := f.blockIDs(0, int64(len(whole))*lostBlockBytes)
			for i, letter := range damaged { // Nothing says where the block before a gap ends.
				if letter == '?' || i+1 < len(damaged) && damaged[i+1] == '?' {
					if err := f.commit(whole[i : i+1]); !errors.Is(err, errBlockList) {
						t.Fatalf("block %d of %s gives %v", i, damaged, err)
					}
				}
			}
			// A client that adds to the list keeps every byte in its place, and can use its list again.
			f.stage("z")
			for range 2 {
				f.ok(f.ref.PutBlockList(t.Context(), append([]BlockChoice{{[]byte("z"), Latest}}, choices...), Attributes{}, Conditions{}))
				f.expectBlocks(0, "z"+string(damaged))
				f.blockIDs(0, int64(len(whole)+1)*lostBlockBytes)
			}
			f.stage(whole)
			must.Succeed(t, f.commit(whole))
			f.expectBlocks(0, whole)
		}
	}
}

func TestAStagedBlockThatWasLostIsNeverReadAsAnother(t *testing.T) {
	for _, marks := range []bool{true, false} {
		f := newFixture(t)
		f.stage("ab")
		f.lose(0, marks)
		if err := f.commit("ab"); marks {
			must.Succeed(t, err)
			f.expectBlocks(0, "?b")
		} else if !errors.Is(err, errBlockList) {
			t.Errorf("a block of no pieces gives %v", err)
		}
		f.stage("a")
		must.Succeed(t, f.commit("ab"))
		f.expectBlocks(0, "ab")
	}
}
