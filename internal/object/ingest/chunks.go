package ingest

import (
	"cmp"
	"slices"

	"strake/internal/stream"
)

// unionsOf returns, for each span, the union of all that overlap it, directly or through others. A write to a page blob
// narrows the spans of what it leaves, so its snapshots share bytes without having equal spans. Spans that only touch stay
// apart: they may be of different appends, and so no union is longer than one append.
func unionsOf(spans []stream.Span) map[stream.Span]stream.Span {
	slices.SortFunc(spans, compareSpans)
	unions := map[stream.Span]stream.Span{}
	for len(spans) > 0 {
		union, n := spans[0], 1
		for ; n < len(spans) && startsWithin(spans[n], union); n++ {
			union = union.Join(spans[n])
		}
		for _, span := range spans[:n] {
			unions[span] = union
		}
		spans = spans[n:]
	}
	return unions
}

func compareSpans(a, b stream.Span) int {
	return cmp.Or(cmp.Compare(a.Extent, b.Extent), cmp.Compare(a.Offset, b.Offset))
}

// startsWithin is for a span that does not sort before the union.
func startsWithin(span, union stream.Span) bool {
	return span.Extent == union.Extent && span.Offset < union.End()
}

func lengthOf(spans []stream.Span) (total int64) {
	for _, span := range spans {
		total += span.Length
	}
	return total
}
