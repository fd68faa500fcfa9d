package blob

import (
	"math/rand/v2"
	"slices"
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
)

// gapsWithout looks at the rows as they would be restored if the one span of that number were lost, and also counts the spans.
func (f *fixture) gapsWithout(lost int) (found []Gap, spans int) {
	within := keys.Prefixed([]byte("account/blob/scans/"))
	f.ok(f.store.Execute(f.Context(), &partition.Command{Effect: partition.Reads, Run: func(tx partition.Tx, _ partition.Request) (_ []byte, err error) {
		var gaps Gaps
		for cursor := tx.Scan(within); err == nil && cursor.Next(); spans += len(cursor.Row().Spans) {
			row := cursor.Row()
			if i := lost - spans; 0 <= i && i < len(row.Spans) {
				row, err = WithoutLost(cursor.Key(), row, func(span stream.Span) bool { return span == cursor.Row().Spans[i] })
			}
			found = append(found, gaps.In(cursor.Key(), row)...)
		}
		return nil, err
	}}, partition.Request{Key: within.Start}))
	return found, spans
}

func TestAGapIsFoundExactlyWhereASpanWasLost(t *testing.T) {
	writes := 3*maxTailPieces + 10
	for _, kind := range []Type{AppendBlob, PageBlob} {
		f := newFixture(t)
		f.ok(f.put(Creation{Type: kind, Size: map[Type]int64{PageBlob: 1 << 30}[kind]}))
		for i := range int64(writes) {
			data := make([]byte, 16<<10)
			if kind == AppendBlob {
				f.ok(f.ref.Append(t.Context(), &Appendix{Body: Body{Last: data}}))
			} else {
				f.ok(f.ref.PutPages(t.Context(), &PageWrite{Range: Range{i << 20, i<<20 + int64(len(data))}, Data: data}))
			}
		}
		var earlier []Gap
		for lost, spans := -1, 0; lost < spans; lost++ {
			var found []Gap
			if found, spans = f.gapsWithout(lost); len(found) != min(1, lost+1) || spans == 0 || lost >= 0 && slices.Contains(earlier, found[0]) {
				t.Fatalf("type %d without span %d of %d has the gaps %v", kind, lost, spans, found)
			}
			earlier = append(earlier, found...)
		}
	}
}

func TestNoChangeLeavesAGap(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	for i := range 300 {
		f.changeAtRandom(random)
		if found, _ := f.gapsWithout(-1); len(found) > 0 {
			t.Fatalf("change %d has left one", i)
		}
	}
}
