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
	return giving(r, attributes.Tags).write(ctx, putBlockListCommand, &putBlockListArgs{k, attributes, choices}, nil)
}

func putBlockList(b *rows, a *putBlockListArgs) (Receipt, error) {
	old, err := b.overwritable(&a.Conditions, BlockBlob, &a.attributes.Tier)
	if err != nil {
		return Receipt{}, err
	}
	s, err := b.stages.stage()
	if err != nil {
		return Receipt{}, err
	}
	// A blob that has only uncommitted blocks was last modified when one of those was put.
	if since := a.IfModifiedSince; old == nil && s.blocks > 0 && since.Set && !modifiedSince(s.modified, since) {
		return Receipt{}, errCondition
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

func (b *rows) commitBlocks(old *head, a *putBlockListArgs, committed, staged []block) (Receipt, error) {
	if err := b.reservePieces(min(len(a.choices)*max(longest(committed), longest(staged)), maxPieces)); err != nil {
		return Receipt{}, err
	}
	pieces, err := assemble(a.choices, committed, staged)
	if err != nil {
		return Receipt{}, err
	}
	b.creation = "PutBlockList"
	p := Properties{Attributes: a.attributes, Type: BlockBlob, Size: sizeOf(pieces), Origin: Origin{Delivery: b.trailer.delivery}}
	p.MarkAsFile(false, b.tx.Format())
	return b.replace(old, p, pieces)
}

func (b *rows) blocks(h *head, s stage, which BlockSource) (committed, staged []block, err error) {
	if which&Committed != 0 {
		committed, err = b.committedBlocks(h)
	}
	if err == nil && which&Uncommitted != 0 && s.blocks > 0 {
		staged, err = b.stages.stagedBlocks(s)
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

// assemble lays the chosen blocks end to end. It refuses two that have one ID, since no later list could tell them apart.
func assemble(choices []BlockChoice, committed, staged []block) ([]Piece, error) {
	committedByID, stagedByID := indexBlocks(committed), indexBlocks(staged)
	pieces := make([]Piece, 0, len(choices))
	taken := map[*Piece]bool{} // By a block's first piece.
	for _, choice := range choices {
		chosen, other := stagedByID[string(choice.ID)], committedByID[string(choice.ID)]
		if choice.From == Committed || choice.From == Latest && chosen == nil {
			chosen, other = other, chosen
		}
		if chosen != nil && other != nil {
			taken[&chosen[0]] = true
		}
		switch {
		case chosen == nil, other != nil && taken[&other[0]]:
			return nil, errBlockList
		case len(pieces)+len(chosen) > maxPieces:
			return nil, errTooFragmented
		}
		pieces = appendMoved(pieces, chosen, sizeOf(pieces))
	}
	return pieces, nil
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
	err = r.call(ctx, blockListCommand, &blockListArgs{target{k, snapshot}, which}, nil, &l)
	return l, err
}

func blockList(b *rows, a *blockListArgs) (BlockList, error) {
	h, err := b.findHead(a.snapshot)
	var s stage
	if err == nil && a.snapshot == 0 && (b.version == 0 || h != nil && h.Superseded == 0) {
		s, err = b.stages.leasedStage()
	}
	p := &Properties{Type: BlockBlob, Lease: s.lease}
	switch {
	case err != nil:
		return BlockList{}, err
	case h != nil:
		p = &h.Properties
	case s.blocks == 0:
		return BlockList{}, errNotFound
	}
	if p.Type != BlockBlob {
		return BlockList{}, errWrongType
	}
	if err := a.admitRead(p, b.run); err != nil {
		return BlockList{}, err
	}
	committed, staged, err := b.blocks(h, s, a.which)
	if !b.layouts.mayStoreGaps() && slices.ContainsFunc(committed, block.hasUnknownEnd) { // The list could not be committed.
		return BlockList{}, errIncomplete
	}
	return BlockList{p.Modified, p.Size, describeBlocks(committed), describeBlocks(staged)}, err
}
