package blob

import (
	"context"
	"slices"
)

// BlockSource says where to look for a block.
type BlockSource uint8

// Sources may be combined; Latest prefers an uncommitted block.
const (
	Committed BlockSource = 1 << iota
	Uncommitted
	Latest = Committed | Uncommitted
)

// BlockChoice is one entry of a block list.
type BlockChoice struct {
	ID   []byte
	From BlockSource
}

func (k *BlockChoice) code(c *codec) {
	c.bytes(&k.ID)
	number(c, &k.From)
}

type putBlockListArgs struct {
	Conditions
	attributes Attributes
	choices    []BlockChoice
}

func (a *putBlockListArgs) code(c *codec) {
	a.Conditions.code(c)
	a.attributes.code(c)
	list(c, &a.choices, (*BlockChoice).code)
}

// PutBlockList makes the blob of the chosen blocks, and drops all others.
func (r Ref) PutBlockList(ctx context.Context, choices []BlockChoice, attributes Attributes, k Conditions) (Receipt, error) {
	a := &putBlockListArgs{k, attributes, choices}
	receipt, err := giving(r, attributes.Tags).write(ctx, putBlockListCommand, a, nil)
	if NeedsSteps(r, err) {
		return assembleInSteps(ctx, r, a, "")
	}
	return receipt, err
}

func putBlockList(b *rows, a *putBlockListArgs) (Receipt, error) {
	old, s, err := admitBlockList(b, a)
	if err != nil {
		return Receipt{}, err
	}
	committed, staged, err := b.blocks(old, s, Latest)
	if err != nil {
		return Receipt{}, err
	}
	if !b.layouts.mayStoreGaps() {
		committed = slices.DeleteFunc(committed, block.hasUnknownEnd)
	}
	return b.commitBlocks(old, a, committed, staged)
}

// admitBlockList locks the blob, and returns what a list may replace.
func admitBlockList(b *rows, a *putBlockListArgs) (old *head, s stage, err error) {
	old, err = b.overwritable(&a.Conditions, BlockBlob, &a.attributes.Tier)
	if err == nil {
		s, err = b.stages.stage()
	}
	// A blob that has only uncommitted blocks was last modified when one of those was put.
	if since := a.IfModifiedSince; err == nil && old == nil && s.blocks > 0 && since.Set && !modifiedSince(s.modified, since) {
		err = errCondition
	}
	return old, s, err
}

func (b *rows) commitBlocks(old *head, a *putBlockListArgs, committed, staged []block) (Receipt, error) {
	if err := b.reservePieces(min(len(a.choices)*max(longest(committed), longest(staged)), maxPieces)); err != nil {
		return Receipt{}, err
	}
	pieces, err := assemble(a.choices, committed, staged)
	if err != nil {
		return Receipt{}, err
	}
	return replaceByBlocks(b, old, a.attributes, b.layouts.newLayout(pieces, b.now), sizeOf(pieces))
}

func replaceByBlocks(b *rows, old *head, attributes Attributes, l layout, size int64) (Receipt, error) {
	b.creation = "PutBlockList"
	p := Properties{Attributes: attributes, Type: BlockBlob, Size: size, Origin: Origin{Delivery: b.trailer.delivery}}
	p.MarkAsFile(false, b.tx.Format())
	return b.replaceWith(old, p, l)
}

func (b *rows) blocks(h *head, s stage, which BlockSource) (committed, staged []block, err error) {
	if which&Committed != 0 {
		committed, err = b.committedBlocks(h)
	}
	if err == nil && which&Uncommitted != 0 && s.blocks > 0 {
		staged, err = b.stages.stagedBlocks(s, maxPieces)
	}
	return committed, staged, err
}

// longest is the most pieces that any of the blocks has.
func longest(blocks []block) (pieces int) {
	for _, k := range blocks {
		pieces = max(pieces, len(k))
	}
	return pieces
}

// assemble lays the chosen blocks end to end.
func assemble(choices []BlockChoice, committed, staged []block) ([]Piece, error) {
	pieces := make([]Piece, 0, len(choices))
	err := choose(choices, committed, staged, func(chosen block, _ BlockSource) error {
		if len(pieces)+len(chosen) > maxPieces {
			return errTooFragmented
		}
		pieces = appendMoved(pieces, chosen, sizeOf(pieces))
		return nil
	})
	if err != nil {
		return nil, err
	}
	return pieces, nil
}

// choose gives take the block that each choice names. It refuses two that have one ID, since no later list could tell them apart.
func choose(choices []BlockChoice, committed, staged []block, take func(block, BlockSource) error) error {
	committedByID, stagedByID := indexBlocks(committed), indexBlocks(staged)
	taken := map[*Piece]bool{} // By a block's first piece.
	for _, choice := range choices {
		chosen, other, from := stagedByID[string(choice.ID)], committedByID[string(choice.ID)], Uncommitted
		if choice.From == Committed || choice.From == Latest && chosen == nil {
			chosen, other, from = other, chosen, Committed
		}
		if chosen != nil && other != nil {
			taken[&chosen[0]] = true
		}
		if chosen == nil || from == Uncommitted && chosen.hasUnknownEnd() || other != nil && taken[&other[0]] {
			return errBlockList
		}
		if err := take(chosen, from); err != nil {
			return err
		}
	}
	return nil
}

// indexBlocks leaves out an ID that names two different blocks. Only a flush makes those, by adding one at the position that its ID names.
// Any other repeat is of one block, though the collector may have moved its bytes apart.
func indexBlocks(blocks []block) map[string]block {
	index := make(map[string]block, len(blocks))
	for _, k := range blocks {
		id := string(k[0].blockID)
		if earlier := index[id]; earlier != nil && id == string(PositionID(k[0].Offset)) && !slices.EqualFunc(earlier, k, sameBytes) {
			delete(index, id)
		} else {
			index[id] = k
		}
	}
	return index
}

func sameBytes(a, b Piece) bool {
	return a.Length == b.Length && a.Span == b.Span && a.Skip == b.Skip && string(a.Inline) == string(b.Inline)
}

// Block describes a block to a client.
type Block struct {
	ID   []byte
	Size int64
}

func (k *Block) code(c *codec) {
	c.bytes(&k.ID)
	number(c, &k.Size)
}

func describeBlocks(blocks []block) []Block {
	described := make([]Block, len(blocks))
	for i, k := range blocks {
		described[i] = Block{k[0].blockID, sizeOf(k) - k[0].Offset}
	}
	return described
}

// BlockList is a blob's blocks. Modified is zero if it has only uncommitted ones.
type BlockList struct {
	Modified               Ticks
	Size                   int64
	Committed, Uncommitted []Block
}

func (l *BlockList) code(c *codec) {
	number(c, &l.Modified)
	number(c, &l.Size)
	list(c, &l.Committed, (*Block).code)
	list(c, &l.Uncommitted, (*Block).code)
}

type blockListArgs struct {
	target
	which BlockSource
}

func (a *blockListArgs) code(c *codec) {
	a.target.code(c)
	number(c, &a.which)
}

// BlockList returns the blocks of a snapshot, or of the blob if that is zero.
func (r Ref) BlockList(ctx context.Context, snapshot Ticks, which BlockSource, k Conditions) (l BlockList, err error) {
	a := blockListArgs{target{k, snapshot}, which}
	err = r.call(ctx, blockListCommand, &a, nil, &l)
	if NeedsSteps(r, err) {
		return blockListInSteps(ctx, r, a)
	}
	return l, err
}

// listable returns what has the blocks of a target, if its conditions allow a read. The head is nil if there are only uncommitted ones.
func listable(b *rows, t *target) (h *head, s stage, p *Properties, err error) {
	h, err = b.findHead(t.snapshot)
	if err == nil && t.snapshot == 0 && (b.version == 0 || h != nil && h.Superseded == 0) {
		s, err = b.stages.leasedStage()
	}
	p = &Properties{Type: BlockBlob, Lease: s.lease}
	switch {
	case err != nil:
		return nil, s, nil, err
	case h != nil:
		p = &h.Properties
	case s.blocks == 0:
		return nil, s, nil, errNotFound
	}
	if p.Type != BlockBlob {
		return nil, s, nil, errWrongType
	}
	return h, s, p, t.admitRead(p, b.run)
}

func blockList(b *rows, a *blockListArgs) (BlockList, error) {
	h, s, p, err := listable(b, &a.target)
	if err != nil {
		return BlockList{}, err
	}
	committed, staged, err := b.blocks(h, s, a.which)
	if !b.layouts.mayStoreGaps() && slices.ContainsFunc(committed, block.hasUnknownEnd) { // The list could not be committed.
		return BlockList{}, errIncomplete
	}
	return describeList(p.Modified, p.Size, committed, staged), err
}

// describeList leaves out the uncommitted blocks that are broken.
func describeList(modified Ticks, size int64, committed, staged []block) BlockList {
	return BlockList{modified, size, describeBlocks(committed), describeBlocks(slices.DeleteFunc(staged, block.hasUnknownEnd))}
}
