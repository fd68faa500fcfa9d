package sites

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/limits"
	"strake/internal/partition/keys"
	"strake/internal/stream"
)

var lendingRow, foreignRow = keys.AppendRow([]byte("acme/a"), "r"), keys.AppendRow([]byte("acme/b"), "r")

func TestALenderIsFoundWheneverARowOfThePartitionKeyCoversASpan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() (spans []stream.Span) {
		for range random.IntN(8) {
			spans = append(spans, stream.Span{Extent: stream.ExtentID(random.IntN(2)), Offset: random.Int64N(20), Length: 1 + random.Int64N(10)})
		}
		return spans
	}
	for range 500 {
		l, own := Lenders{}, draw()
		l.Add(lendingRow, own)
		l.Add(foreignRow, draw())
		for _, span := range draw() {
			covers := func(s stream.Span) bool {
				return s.Extent == span.Extent && s.Offset <= span.Offset && span.End() <= s.End()
			}
			if got, found := l.find(lendingRow, span); found != slices.ContainsFunc(own, covers) || found && !covers(own[got.index]) {
				t.Fatalf("for %v among %v, got %v and %t", span, own, got, found)
			}
		}
	}
}

func TestACopyOverABlobOfManyBlocksFindsItsLendersInTime(t *testing.T) {
	spans := make([]stream.Span, 200_000)
	for i := range spans {
		spans[i] = stream.Span{Extent: 1, Offset: int64(i), Length: 1}
	}
	l, old, copied, began := Lenders{}, spans[:len(spans)/2], spans[len(spans)/2:], time.Now()
	l.Add(lendingRow, old)
	l.Add(foreignRow, copied)
	for i, span := range copied {
		if _, found := l.find(lendingRow, span); found || time.Since(began) > limits.Handler {
			t.Fatalf("span %d has a lender (%t), or has been reached only after %s", i, found, time.Since(began))
		}
	}
}
