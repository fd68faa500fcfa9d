package blob

import (
	"context"

	"strake/internal/partition"
)

// PageBytes is the unit in which a page blob is written.
const PageBytes = 512

// maxListedPieces bounds the work of one PageRanges.
const maxListedPieces = 1 << 16

// PageWrite changes a run of a page blob's pages.
type PageWrite struct {
	Conditions Conditions
	Range      Range
	Data       []byte // As long as Range and at most ChunkBytes; or empty, to clear it.

	// What the blob's sequence number must be.
	IfAtMost, IfBelow, IfEqual Optional
}

func (a *PageWrite) code(c *codec) {
	a.Conditions.code(c)
	a.Range.code(c)
	a.IfAtMost.code(c)
	a.IfBelow.code(c)
	a.IfEqual.code(c)
}

// PutPages writes or clears pages.
func (r Ref) PutPages(ctx context.Context, write *PageWrite) (Receipt, error) {
	return r.write(ctx, putPagesCommand, write, write.Data)
}

var putPagesCommand = define(partition.Command{Op: 0x60, Name: "blob.put-pages", Effect: partition.Writes, Bulk: true}, putPages)

func putPages(b *rows, a *PageWrite) (Receipt, error) {
	pieces, err := b.storeBody(&Body{Uploaded: a.Range.From})
	if err != nil {
		return Receipt{}, err
	}
	h, err := b.writable(&a.Conditions, PageBlob)
	switch {
	case err != nil:
		return Receipt{}, err
	case a.Range.To > h.Size || len(pieces) > 0 && sizeOf(pieces) != a.Range.To:
		return Receipt{}, errPageRange
	case a.IfAtMost.Set && h.Sequence > a.IfAtMost.Value,
		a.IfBelow.Set && h.Sequence >= a.IfBelow.Value,
		a.IfEqual.Set && h.Sequence != a.IfEqual.Value:
		return Receipt{}, errSequence
	}
	if len(pieces) == 0 {
		pieces = []Piece{{Offset: a.Range.From, Length: a.Range.Len(), cleared: true}}
	}
	pieces[0].written = b.now
	if err := b.layouts.splice(&h.layout, a.Range.From, a.Range.To, pieces); err != nil {
		return Receipt{}, err
	}
	return b.saveModified(h), nil
}

// PageRange is a run of pages that were written or, in a difference, cleared.
type PageRange struct {
	Range
	Cleared bool
}

func (r *PageRange) code(c *codec) {
	r.Range.code(c)
	c.flag(&r.Cleared)
}

// PageList describes a page blob up to Reached, from where another call can go on.
type PageList struct {
	Modified Ticks
	Size     int64
	Ranges   []PageRange
	Reached  Optional // Not set if there is no more.
}

func (l *PageList) code(c *codec) {
	number(c, &l.Modified)
	number(c, &l.Size)
	list(c, &l.Ranges, (*PageRange).code)
	l.Reached.code(c)
}

type pageRangesArgs struct {
	target
	previous Ticks
	within   Range
}

func (a *pageRangesArgs) code(c *codec) {
	a.target.code(c)
	number(c, &a.previous)
	a.within.code(c)
}

// PageRanges lists the written pages of a snapshot, or of the blob if that is
// zero. Given a previous snapshot, it lists those that have changed since.
func (r Ref) PageRanges(ctx context.Context, snapshot, previous Ticks, within Range, k Conditions) (l PageList, err error) {
	err = r.call(ctx, pageRangesCommand, &pageRangesArgs{target{k, snapshot}, previous, within}, nil, &l)
	return l, err
}

var pageRangesCommand = define(partition.Command{Op: 0x61, Name: "blob.page-ranges", Effect: partition.Reads, Bulk: true, Footprint: listFootprint}, pageRanges)

func pageRanges(b *rows, a *pageRangesArgs) (PageList, error) {
	h, err := b.readable(&a.target)
	if err != nil {
		return PageList{}, err
	}
	within, ok := a.within.clip(h.Size)
	switch {
	case h.Type != PageBlob:
		return PageList{}, errWrongType
	case !ok:
		return PageList{}, invalidRange(h.Size)
	}
	within = within.wholePages()
	base, err := b.baseOfDifference(h, a)
	if err != nil {
		return PageList{}, err
	}
	before, reached, err := b.layouts.somePieces(base, within.From, within.To, maxListedPieces)
	if err != nil {
		return PageList{}, err
	}
	after, reached, err := b.layouts.somePieces(h, within.From, reached, maxListedPieces)
	if a.previous == 0 {
		after = withoutCleared(after)
	}
	ranges := changedPages(appendWithin(nil, before, 0, reached), after)
	return PageList{h.Modified, h.Size, ranges, Optional{reached < within.To, reached}}, err
}

// wholePages widens r to the pages that it touches.
func (r Range) wholePages() Range {
	return Range{r.From - r.From%PageBytes, (r.To + PageBytes - 1) / PageBytes * PageBytes}
}

// baseOfDifference returns the head to compare h with: by default, an empty one.
func (b *rows) baseOfDifference(h *head, a *pageRangesArgs) (*head, error) {
	if a.previous == 0 {
		return &head{}, nil
	}
	base, err := b.findHead(a.previous)
	switch {
	case err != nil:
		return nil, err
	case base == nil:
		return nil, errNoPrevious
	case a.snapshot != 0 && a.snapshot < a.previous:
		return nil, errPreviousNewer
	case base.born != h.born:
		return nil, errOverwritten
	}
	return base, nil
}

// changedPages returns the runs in which after differs from before. Pages that
// were written at different times are not joined.
func changedPages(before, after []Piece) []PageRange {
	var runs []PageRange
	var lastWritten Ticks
	for at := int64(0); len(before) > 0 || len(after) > 0; {
		was, wasUntil := writtenAt(before, at)
		is, isUntil := writtenAt(after, at)
		run := PageRange{Range{at, min(wasUntil, isUntil)}, is == 0 || after[0].isZeros()}
		switch last := len(runs) - 1; {
		case was == is:
		case last >= 0 && runs[last].To == at && lastWritten == is:
			runs[last].To = run.To
		default:
			runs, lastWritten = append(runs, run), is
		}
		at = run.To
		before, after = pastOffset(before, at), pastOffset(after, at)
	}
	return runs
}

// writtenAt says when the page at offset was written, or zero in a gap, and up
// to where the same is true. No piece may end at or before offset.
func writtenAt(pieces []Piece, offset int64) (written Ticks, until int64) {
	switch {
	case len(pieces) == 0:
		return 0, endless
	case offset < pieces[0].Offset:
		return 0, pieces[0].Offset
	}
	return pieces[0].written, pieces[0].End()
}

func pastOffset(pieces []Piece, offset int64) []Piece {
	if len(pieces) > 0 && pieces[0].End() <= offset {
		return pieces[1:]
	}
	return pieces
}
