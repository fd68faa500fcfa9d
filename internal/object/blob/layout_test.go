package blob

import (
	"bytes"
	"testing"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/test/must"
)

// loseSegment deletes one of the blob's segments. A negative index counts from the end.
func (f *fixture) loseSegment(index int) {
	boundary := must.Get(Locate(f.Context(), f.store, "account", "scans", f.ref.Name))
	lose := &partition.Command{Effect: partition.Deletes, Run: func(tx partition.Tx, _ partition.Request) ([]byte, error) {
		b, segments := newRows(tx, boundary), [][]byte(nil)
		b.lock()
		for cursor := tx.Scan(keys.Prefixed(b.key(segmentRow))); cursor.Next(); {
			segments = append(segments, bytes.Clone(cursor.Key()))
		}
		b.delete(segments[(index+len(segments))%len(segments)])
		return nil, nil
	}}
	f.ok(f.store.Execute(f.Context(), lose, partition.Request{Key: boundary}))
}

func TestAMissingSegmentIsNeverTakenForZeros(t *testing.T) {
	pieces := int64(4 * maxTailPieces)
	for name, tc := range map[string]struct {
		of   Type
		lost int
	}{
		"the first of an append blob": {AppendBlob, 0},
		"one in the middle":           {AppendBlob, 1},
		"the last":                    {AppendBlob, -1},
		"the last of a page blob":     {PageBlob, -1},
	} {
		f := newFixture(t)
		f.ok(f.put(Creation{Type: tc.of, Size: map[Type]int64{PageBlob: pieces * PageBytes}[tc.of]}))
		for i := range pieces {
			if tc.of == PageBlob {
				f.writePage(i, "x")
			} else {
				f.ok(f.ref.Append(t.Context(), &Appendix{Body: Body{Last: []byte("x")}}))
			}
		}
		f.loseSegment(tc.lost)
		if tc.lost >= 0 { // From format 9 the gap is carried as lost bytes.
			moved, source := must.Get(f.ref.Movable(t.Context(), MoveOptions{})), f.ref
			taken := must.Get(source.Snapshot(t.Context(), nil, Conditions{}))
			renamed := Ref{Container: source.Container, Name: "renamed"}
			f.ok(renamed.Receive(t.Context(), moved, Conditions{}))
			for at := range pieces {
				_, want := source.Read(t.Context(), 0, Range{at, at + 1}, Conditions{})
				_, inSnapshot := source.Read(t.Context(), taken.Snapshot, Range{at, at + 1}, Conditions{})
				_, inRenamed := renamed.Read(t.Context(), 0, Range{at, at + 1}, Conditions{})
				if rpc.CodeOf(inSnapshot) != rpc.CodeOf(want) || rpc.CodeOf(inRenamed) != rpc.CodeOf(want) {
					t.Fatalf("without %s, byte %d gives %v, but %v in a snapshot and %v after a rename", name, at, want, inSnapshot, inRenamed)
				}
			}
			if _, err := source.Read(t.Context(), 0, Range{}, Conditions{}); rpc.CodeOf(err) != rpc.Corrupt {
				t.Errorf("without %s, a read gives %v", name, err)
			}
			f.ok(nil, renamed.Delete(t.Context(), &Deletion{}))
			f.ok(nil, source.Delete(t.Context(), &Deletion{Sweep: OnlySnapshots}))
			f.store.Format = format.NewGate(format.V8)
		}
		_, readErr := f.ref.Read(t.Context(), 0, Range{}, Conditions{})
		_, moveErr := f.ref.Movable(t.Context(), MoveOptions{})
		_, snapshotErr := f.ref.Snapshot(t.Context(), nil, Conditions{})
		if rpc.CodeOf(readErr) != rpc.Corrupt || rpc.CodeOf(moveErr) != rpc.Corrupt || rpc.CodeOf(snapshotErr) != rpc.Corrupt {
			t.Errorf("without %s, a read gives %v, a rename %v and a snapshot %v", name, readErr, moveErr, snapshotErr)
		}
		f.ok(nil, f.ref.Delete(t.Context(), &Deletion{Sweep: WithSnapshots}))
		f.expectRows(0)
	}
}
