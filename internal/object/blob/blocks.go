package blob

import (
	"context"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

const (
	// MaxBlocks bounds a block list, and the appends to one blob.
	MaxBlocks = 50_000
	// MaxBlockIDBytes bounds a block's ID once decoded.
	MaxBlockIDBytes = 64

	maxStagedBlocks = 100_000

	// stageLife is how long uncommitted blocks outlive the latest of them.
	stageLife = 7 * 24 * time.Hour
)

// stage stands for a blob's uncommitted blocks. Their keys hold its ID, so they
// can be retired together however many they are.
type stage struct {
	id       Ticks // When the first was put.
	modified Ticks
	blocks   int
	idBytes  int // All of a blob's block IDs have one length.
}

func (s *stage) code(c *codec) {
	number(c, &s.id)
	number(c, &s.modified)
	number(c, &s.blocks)
	number(c, &s.idBytes)
}

// stage returns the zero stage if there are no uncommitted blocks.
func (b *rows) stage() (s stage, err error) {
	_, _, err = b.get(b.key(stageRow), &s)
	return s, err
}

func (b *rows) blockKey(s stage, id []byte) []byte {
	return append(b.key(blockRow, int64(s.id)), id...)
}

func (b *rows) dropStage() (found bool, err error) {
	s, err := b.stage()
	if err != nil || s.blocks == 0 {
		return false, err
	}
	b.delete(b.key(stageRow))
	return true, b.retire(b.blockKey(s, nil))
}

// stagedBlocks returns the uncommitted blocks in the order of their IDs.
func (b *rows) stagedBlocks(s stage) ([]block, error) {
	var blocks []block
	prefix := b.blockKey(s, nil)
	cursor := b.tx.Scan(keys.Prefixed(prefix))
	for cursor.Next() {
		pieces, err := parseCurrent(cursor, &none{})
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, pieces)
	}
	return blocks, cursor.Err()
}

// committedBlocks returns the blocks of h, which may be nil.
func (b *rows) committedBlocks(h *head) ([]block, error) {
	if h == nil {
		return nil, nil
	}
	pieces, err := b.pieces(&h.layout, 0, h.Size)
	return blocksOf(pieces), err
}

// block is the pieces of one block, of which the first has its ID.
type block []Piece

// blocksOf divides a blob into its blocks. One that was put whole has none.
func blocksOf(pieces []Piece) []block {
	var blocks []block
	for len(pieces) > 0 && len(pieces[0].blockID) > 0 {
		n := 1
		for n < len(pieces) && len(pieces[n].blockID) == 0 {
			n++
		}
		blocks, pieces = append(blocks, pieces[:n]), pieces[n:]
	}
	return blocks
}

type putBlockArgs struct {
	id   []byte
	body Body
	Conditions
}

func (a *putBlockArgs) code(c *codec) {
	c.bytes(&a.id)
	a.body.code(c)
	a.Conditions.code(c)
}

// PutBlock stores an uncommitted block. Neither its ID nor its body may be empty.
func (r Ref) PutBlock(ctx context.Context, id []byte, body Body, k Conditions) error {
	return r.call(ctx, putBlockCommand, &putBlockArgs{id, body, k}, body.Last, &none{})
}

var putBlockCommand = define(partition.Command{Op: 0x50, Name: "blob.put-block", Effect: partition.Writes, Bulk: true},
	func(b *rows, a *putBlockArgs) (none, error) { return none{}, b.putBlock(a) })

func (b *rows) putBlock(a *putBlockArgs) error {
	pieces, err := b.storeBody(&a.body)
	if err != nil {
		return err
	}
	if _, err := b.blockBlobReplaceable(&a.Conditions); err != nil {
		return err
	}
	if pieces, err = b.claimBody(&a.body, pieces); err != nil {
		return err
	}
	s, err := b.stage()
	if err != nil {
		return err
	}
	if s.blocks == 0 {
		s = stage{id: b.now, idBytes: len(a.id)}
	}
	key := b.blockKey(s, a.id)
	_, replacing, err := b.tx.Get(key)
	switch {
	case err != nil:
		return err
	case len(a.id) != s.idBytes || len(a.id) == 0 || len(pieces) == 0:
		return errBlockIDLength
	case !replacing && s.blocks == maxStagedBlocks:
		return errTooManyBlocks
	case !replacing:
		s.blocks++
	}
	s.modified, pieces[0].blockID = b.now, a.id
	b.put(key, &none{}, pieces, 0)
	b.put(b.key(stageRow), &s, nil, stageLife)
	return nil
}

// blockBlobReplaceable is replaceable, for a blob that must be a block blob if it exists.
func (b *rows) blockBlobReplaceable(k *Conditions) (*head, error) {
	old, err := b.replaceable(k)
	switch {
	case err != nil || old == nil:
		return nil, err
	case old.Type != BlockBlob:
		return nil, errWrongType
	case old.Tier == Archive:
		return nil, errArchived
	}
	return old, nil
}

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
	return r.write(ctx, putBlockListCommand, &putBlockListArgs{k, attributes, choices}, nil)
}

var putBlockListCommand = define(partition.Command{Op: 0x51, Name: "blob.put-block-list", Effect: partition.Writes, Bulk: true}, putBlockList)

func putBlockList(b *rows, a *putBlockListArgs) (Receipt, error) {
	old, err := b.blockBlobReplaceable(&a.Conditions)
	if err != nil {
		return Receipt{}, err
	}
	s, err := b.stage()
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
	pieces, err := assemble(a.choices, committed, staged)
	if err != nil {
		return Receipt{}, err
	}
	if old != nil && a.attributes.Tier == "" {
		a.attributes.Tier = old.Tier
	}
	return b.replace(old, Properties{Attributes: a.attributes, Type: BlockBlob, Size: sizeOf(pieces)}, pieces)
}

func (b *rows) blocks(h *head, s stage, which BlockSource) (committed, staged []block, err error) {
	if which&Committed != 0 {
		committed, err = b.committedBlocks(h)
	}
	if err == nil && which&Uncommitted != 0 && s.blocks > 0 {
		staged, err = b.stagedBlocks(s)
	}
	return committed, staged, err
}

// assemble lays the chosen blocks end to end.
func assemble(choices []BlockChoice, committed, staged []block) ([]Piece, error) {
	committedByID, stagedByID := indexBlocks(committed), indexBlocks(staged)
	pieces := make([]Piece, 0, len(choices))
	for _, choice := range choices {
		var chosen block
		if choice.From&Uncommitted != 0 {
			chosen = stagedByID[string(choice.ID)]
		}
		if chosen == nil && choice.From&Committed != 0 {
			chosen = committedByID[string(choice.ID)]
		}
		switch {
		case chosen == nil:
			return nil, errBlockList
		case len(pieces)+len(chosen) > maxPieces:
			return nil, errTooFragmented
		}
		pieces = appendMoved(pieces, chosen, sizeOf(pieces))
	}
	return pieces, nil
}

func indexBlocks(blocks []block) map[string]block {
	index := make(map[string]block, len(blocks))
	for _, k := range blocks {
		index[string(k[0].blockID)] = k
	}
	return index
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

var blockListCommand = define(partition.Command{Op: 0x52, Name: "blob.block-list", Effect: partition.Reads, Bulk: true}, blockList)

func blockList(b *rows, a *blockListArgs) (BlockList, error) {
	h, err := b.findHead(a.snapshot)
	var s stage
	if err == nil && a.snapshot == 0 {
		s, err = b.stage()
	}
	p := &Properties{Type: BlockBlob}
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
	if err := a.admitRead(p, b.now); err != nil {
		return BlockList{}, err
	}
	committed, staged, err := b.blocks(h, s, a.which)
	return BlockList{p.Modified, p.Size, describeBlocks(committed), describeBlocks(staged)}, err
}
