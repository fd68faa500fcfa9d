package sites

import (
	"cmp"
	"slices"
	"sort"

	"strake/internal/partition/keys"
	"strake/internal/stream"
)

// Lenders finds the row from which a command took a span. A command may have read and written tens of thousands of those.
type Lenders map[lenderGroup]*lenderList

type lenderGroup struct {
	boundary string
	extent   stream.ExtentID
}

type lenderList struct {
	all     []lender
	ordered bool // By their offsets, and none covers another.
}

type lender struct {
	key   []byte
	index int
	span  stream.Span
}

// Add takes a row's spans, and keeps its key.
func (l Lenders) Add(key []byte, spans []stream.Span) {
	boundary := string(keys.Boundary(key))
	for i, span := range spans {
		group := lenderGroup{boundary, span.Extent}
		if l[group] == nil {
			l[group] = new(lenderList)
		}
		*l[group] = lenderList{all: append(l[group].all, lender{key, i, span})}
	}
}

// find returns a span that covers the given one, in a row of key's partition.
func (l Lenders) find(key []byte, span stream.Span) (lender, bool) {
	list := l[lenderGroup{string(keys.Boundary(key)), span.Extent}]
	if list == nil {
		return lender{}, false
	}
	list.order()
	after := sort.Search(len(list.all), func(i int) bool { return list.all[i].span.Offset > span.Offset })
	if after == 0 || list.all[after-1].span.End() < span.End() {
		return lender{}, false
	}
	return list.all[after-1], true
}

func (l *lenderList) order() {
	if l.ordered {
		return
	}
	slices.SortFunc(l.all, func(a, b lender) int {
		return cmp.Or(cmp.Compare(a.span.Offset, b.span.Offset), cmp.Compare(b.span.Length, a.span.Length))
	})
	kept := l.all[:1]
	for _, next := range l.all[1:] {
		if next.span.End() > kept[len(kept)-1].span.End() {
			kept = append(kept, next)
		}
	}
	l.all, l.ordered = kept, true
}
