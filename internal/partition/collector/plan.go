package collector

import (
	"cmp"
	"slices"

	"strake/internal/stream"
)

// maxRoundBytes bounds what is copied before any row is pointed at it.
const maxRoundBytes = 256 << 20

// plan gathers the first of the spans that are to be moved, in the order of their extents and offsets.
type plan struct {
	limit   int
	spans   []stream.Span
	merged  int          // So many of the first spans are sorted and disjoint.
	leftOut *stream.Span // The first for which there was no room, if any.
}

func compareSpans(a, b stream.Span) int {
	return cmp.Or(cmp.Compare(a.Extent, b.Extent), cmp.Compare(a.Offset, b.Offset))
}

func startsWithin(later, earlier stream.Span) bool {
	return later.Extent == earlier.Extent && later.Offset < earlier.End()
}

func (p *plan) add(span stream.Span) {
	if p.leftOut != nil && compareSpans(span, *p.leftOut) >= 0 {
		return
	}
	p.spans = append(p.spans, span)
	if len(p.spans) > 2*p.merged {
		p.merge()
	}
}

// merge joins the spans that overlap. Those that only touch stay apart, since they may be of
// different appends, and no span can cover two.
func (p *plan) merge() {
	slices.SortFunc(p.spans, compareSpans)
	disjoint := p.spans[:0]
	for _, span := range p.spans {
		if last := len(disjoint) - 1; last >= 0 && startsWithin(span, disjoint[last]) {
			disjoint[last] = disjoint[last].Join(span)
		} else {
			disjoint = append(disjoint, span)
		}
	}
	kept := 0
	for bytes := int64(0); kept < min(len(disjoint), p.limit) && bytes < maxRoundBytes; kept++ {
		bytes += disjoint[kept].Length
	}
	if kept > 0 && p.leftOut != nil && startsWithin(*p.leftOut, disjoint[kept-1]) { // The two must be moved together.
		kept--
	}
	if kept < len(disjoint) {
		p.leftOut = new(disjoint[kept])
	}
	p.spans, p.merged = disjoint[:kept], kept
}

// moves takes over the usable copies that the last round made. A snapshot that was taken during
// that one still refers to the old bytes, and so comes to share the new ones with its blob.
func (p *plan) moves(last moves, usable func(stream.ExtentID) bool) moves {
	p.merge()
	planned := moves{}
	for _, span := range p.spans {
		next := &move{from: span}
		if to, ok := last.forward(span); ok && usable(to.Extent) {
			next.to.Store(new(to))
		}
		planned[span.Extent] = append(planned[span.Extent], next)
	}
	return planned
}
