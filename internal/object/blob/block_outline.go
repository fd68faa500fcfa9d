package blob

import (
	"cmp"
	"context"

	"strake/internal/format"
	"strake/internal/partition"
)

// An outline has about one piece for each block, with the block's whole length. So it serves to list and to choose blocks, but not to read them.

// outlined appends pieces to an outline.
func outlined(outline, pieces []Piece) []Piece {
	for _, p := range pieces {
		if last := len(outline) - 1; last >= 0 && len(p.blockID) == 0 && !p.hasLostIDs() {
			outline[last].Length += p.Length
		} else {
			p.Inline, p.blockID = nil, append([]byte(nil), p.blockID...)
			outline = append(outline, p)
		}
	}
	return outline
}

// blockState changes whenever a blob's blocks do, committed or not.
type blockState struct {
	layoutID, born Ticks
	size           int64
	stageID        Ticks
	stagedAt       Ticks
	staged         int
}

func blockStateOf(h *head, s stage) blockState {
	state := blockState{stageID: s.id, stagedAt: s.modified, staged: s.blocks}
	if h != nil {
		state.layoutID, state.born, state.size = h.id, h.born, h.Size
	}
	return state
}

// committed leaves out the uncommitted blocks.
func (s blockState) committed() blockState {
	return blockState{layoutID: s.layoutID, born: s.born, size: s.size}
}

func (s *blockState) code(c *codec) {
	number(c, &s.layoutID)
	number(c, &s.born)
	number(c, &s.size)
	number(c, &s.stageID)
	number(c, &s.stagedAt)
	number(c, &s.staged)
}

type outlineArgs struct {
	blockListArgs        // It asks for one kind of block.
	forCommit     bool   // The blob is not being read, so nothing but its blocks matters.
	importID      string // Of the transfer that has the uncommitted blocks, if any.
	from          Place
}

func (a *outlineArgs) code(c *codec) {
	a.blockListArgs.code(c)
	c.flag(&a.forCommit)
	text(c, &a.importID)
	a.from.code(c)
}

// outlinePage is a part of an outline.
type outlinePage struct {
	state    blockState
	modified Ticks
	pieces   []Piece
	more     bool
	next     Place
	since    []Ticks // From format 10, the listedSince of each piece, if those are of uncommitted blocks.
}

func (p *outlinePage) code(c *codec) {
	p.state.code(c)
	number(c, &p.modified)
	list(c, &p.pieces, (*Piece).code)
	c.flag(&p.more)
	p.next.code(c)
	if len(p.since) > 0 || c.decoding && c.in.Len() > 0 {
		list(c, &p.since, func(at *Ticks, c *codec) { number(c, at) })
	}
}

// blockSources returns what a block list would take its blocks from. An import takes none from the blob.
func blockSources(b *rows, importID string) (h *head, s stage, err error) {
	if importID != "" {
		t, err := (&Transfer{id: importID}).load(&b.layouts)
		return nil, t.stage, err
	}
	if h, err = b.findHead(0); err == nil {
		s, err = b.stages.stage()
	}
	return h, s, err
}

var outlineCommand = define(partition.Command{Op: 0xea, Name: "blob.outline", Effect: partition.Reads, Bulk: true, Footprint: partition.Times(pieceGrowth)}, outline)

func outline(b *rows, a *outlineArgs) (page outlinePage, err error) {
	var h *head
	var s stage
	if a.forCommit {
		h, s, err = blockSources(b, a.importID)
	} else {
		h, s, _, err = listable(b, &a.target)
	}
	if err != nil {
		return page, err
	}
	page.state = blockStateOf(h, s)
	if h != nil {
		page.modified = h.Modified
	}
	if a.which == Uncommitted && s.blocks > 0 {
		return page, b.stages.outline(&page, s, a.from.blockID)
	} else if a.which == Uncommitted || h == nil || a.from.offset >= h.Size {
		return page, nil
	}
	pieces, reached, err := b.layouts.somePieces(h, a.from.offset, h.Size, stepPieces)
	page.pieces, page.more, page.next = outlined(nil, pieces), reached < h.Size, Place{offset: reached}
	return page, err
}

func (b *stages) outline(page *outlinePage, s stage, from []byte) error {
	cursor := b.tx.Scan(b.blockKeys(s, from))
	for read := 0; cursor.Next(); {
		var listed listedSince
		pieces, err := currentBlock(cursor, &listed)
		if err != nil {
			return err
		} else if read >= stepPieces {
			page.more, page.next.blockID = true, append([]byte(nil), pieces[0].blockID...)
			break
		}
		page.pieces, read = outlined(page.pieces, pieces), read+len(pieces)
		if b.tx.Format().AtLeast(format.V10) {
			page.since = append(page.since, listed.at)
		}
	}
	if err := cursor.Err(); err != nil {
		return err
	}
	return b.reservePieces(len(page.pieces))
}

// outliner gathers the outlines of a blob as it was at its first step. So the uncommitted blocks come first.
type outliner struct {
	ref   Ref
	args  outlineArgs
	first *outlinePage
}

// blocks fails with errOvertaken if it can no longer tell what they were.
func (o *outliner) blocks(ctx context.Context, which BlockSource) ([]block, error) {
	var all []Piece
	stageChanged := false
	o.args.which, o.args.from = which, Place{}
	for more := true; more; {
		page := new(outlinePage)
		if err := step(ctx, o.ref, outlineCommand, &o.args, page); err != nil {
			return nil, err
		}
		o.first = cmp.Or(o.first, page)
		switch first := o.first.state; {
		case page.state == first:
		case o.args.forCommit || page.state.committed() != first.committed():
			return nil, errOvertaken
		case which == Committed:
		case page.state.stageID != first.stageID || len(page.since) != len(page.pieces):
			return nil, errOvertaken
		default:
			page.pieces, stageChanged = page.listedAt(first.stagedAt), true
		}
		all, more, o.args.from = outlined(all, page.pieces), page.more, page.next
	}
	if which == Committed {
		return namedBlocksOf(all, o.first.state.born), nil
	} else if stageChanged && len(all) != o.first.state.staged { // One has gone, or has been replaced by one of another length.
		return nil, errOvertaken
	}
	return blocksOf(all), nil
}

// listedAt returns the uncommitted blocks that a listing at a time would have shown as they are.
func (p *outlinePage) listedAt(at Ticks) (pieces []Piece) {
	for i, piece := range p.pieces {
		if p.since[i] <= at {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

func blockListInSteps(ctx context.Context, r Ref, a blockListArgs) (BlockList, error) {
	return unlessOvertaken(func() (l BlockList, err error) {
		o := outliner{ref: r, args: outlineArgs{blockListArgs: a}}
		var committed, staged []block
		if a.which&Uncommitted != 0 {
			staged, err = o.blocks(ctx, Uncommitted)
		}
		if err == nil && a.which&Committed != 0 {
			committed, err = o.blocks(ctx, Committed)
		}
		if err != nil {
			return l, err
		}
		return describeList(o.first.modified, o.first.state.size, committed, staged), nil
	})
}
