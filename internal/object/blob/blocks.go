package blob

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"strake/internal/format"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

const (
	// MaxBlocks bounds a block list, and the appends to one blob.
	MaxBlocks = 50_000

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

	// start is the position below which a flush has discarded all keys, so that none may be used again.
	start int64

	lease Lease // Only while the blob has no head. It needs format 9.
}

func (s *stage) code(c *codec) {
	number(c, &s.id)
	number(c, &s.modified)
	number(c, &s.blocks)
	number(c, &s.idBytes)
	follows := func() bool { return c.decoding && c.in.Len() > 1 } // The row ends in its empty list of pieces.
	if s.start != 0 || s.lease.ID != "" || follows() {
		number(c, &s.start)
	}
	if s.lease.ID != "" || follows() {
		s.lease.code(c)
	}
}

// leastID is the first that a block may have.
func (s stage) leastID() []byte {
	if s.start == 0 {
		return nil
	}
	return PositionID(s.start)
}

// listedSince says since when an uncommitted block has had its ID and its length. It is zero if a rename has brought the block,
// or if that was put before format 10. By it, a listing in steps leaves out what has been put since its first.
type listedSince struct{ at Ticks }

func (*listedSince) code(*codec) {}

func (l *listedSince) codeAfterPieces(c *codec) {
	if l.at != 0 || c.decoding && c.in.Len() > 0 {
		number(c, &l.at)
	}
}

// stages keeps a blob's uncommitted blocks.
type stages struct{ *rowStore }

// stage returns the zero stage if there are no uncommitted blocks.
func (b *stages) stage() (s stage, err error) {
	_, _, err = b.get(b.key(stageRow), &s)
	return s, err
}

func (b *stages) blockKey(s stage, id []byte) []byte {
	return append(b.key(blockRow, int64(s.id)), id...)
}

// blockKeys are those of a stage's blocks, from an ID on.
func (b *stages) blockKeys(s stage, from []byte) keys.Interval {
	within := keys.Prefixed(b.blockKey(s, nil))
	within.Start = b.blockKey(s, slices.MaxFunc([][]byte{from, s.leastID()}, bytes.Compare))
	return within
}

// stagedBlock returns nil if the stage has no block with that ID, and refuses an ID that it cannot have.
func (b *stages) stagedBlock(s stage, id []byte) (block, error) {
	return b.loadBlock(s, id, new(listedSince))
}

func (b *stages) loadBlock(s stage, id []byte, listed *listedSince) (block, error) {
	if bytes.Compare(id, s.leastID()) < 0 {
		return nil, errBlockIDLength
	}
	pieces, _, err := b.get(b.blockKey(s, id), listed)
	return pieces, err
}

func (b *stages) dropStage() (found bool, err error) {
	s, err := b.stage()
	if err != nil || s.blocks == 0 {
		return false, err
	}
	b.delete(b.key(stageRow))
	return true, b.retire(b.blockKeys(s, nil))
}

// addBlocks stores blocks whose IDs the stage does not have yet. The caller saves the stage.
func (b *stages) addBlocks(s *stage, blocks []block) {
	for _, k := range blocks {
		b.put(b.blockKey(*s, k[0].blockID), &none{}, k, 0)
		s.blocks, s.idBytes = s.blocks+1, blockIDLength(k[0].blockID)
	}
}

// saveStage makes a stage the blob's, unless it has no blocks.
func (b *stages) saveStage(s stage) {
	if s.blocks > 0 {
		s.modified = b.now
		b.put(b.key(stageRow), &s, nil, stageLife)
	}
}

// stagedBlocks returns the uncommitted blocks in the order of their IDs, with marks for those that are broken. It refuses more than limit pieces.
func (b *stages) stagedBlocks(s stage, limit int) ([]block, error) {
	var blocks []block
	cursor := b.tx.Scan(b.blockKeys(s, nil))
	for cursor.Next() {
		pieces, err := currentBlock(cursor, &none{})
		if err == nil {
			err = b.reservePieces(len(pieces))
		}
		limit -= len(pieces)
		if err != nil || limit < 0 {
			return nil, cmp.Or(err, error(errTooFragmented))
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
	pieces, reached, err := b.layouts.storedPieces(h, 0, h.Size, maxPieces)
	if err == nil && reached < h.Size {
		return nil, errTooFragmented
	}
	return namedBlocksOf(withGapsAsLost(pieces, 0, h.Size), h.born), err
}

// namedBlocksOf is blocksOf, with the IDs by which clients know the blocks.
func namedBlocksOf(pieces []Piece, born Ticks) []block {
	blocks := blocksOf(pieces)
	for _, k := range blocks {
		if first := &k[0]; k.hasUnknownEnd() && !bytes.HasPrefix(first.blockID, []byte(standInPrefix)) {
			first.blockID, first.sum = fmt.Appendf(nil, "%s%016x-%016x", standInPrefix, int64(born), first.Offset), 0
		}
	}
	return blocks
}

// standInPrefix begins the ID of a block that has an unknown end. Under its own ID, a list could take it for more or less than its client had put.
const standInPrefix = "lost-"

// block is the pieces of one block, of which the first has its ID.
type block []Piece

// hasUnknownEnd reports whether a block may be several, of which only the first, if any, has kept its ID.
func (k block) hasUnknownEnd() bool { return slices.ContainsFunc(k, Piece.hasLostIDs) }

// blocksOf divides a blob into its blocks. One that was put whole has none.
func blocksOf(pieces []Piece) []block {
	var blocks []block
	for len(pieces) > 0 && (len(pieces[0].blockID) > 0 || pieces[0].hasLostIDs()) {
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
	if _, err := b.overwritable(&a.Conditions, BlockBlob, new(Tier)); err != nil {
		return err
	}
	k, err := b.takeBlock(a.id, &a.body, pieces)
	if err != nil {
		return err
	}
	return b.stages.stageBlock(k)
}

// takeBlock is takeBody for a body that is one block.
func (b *rows) takeBlock(id []byte, d *Body, last []Piece) (block, error) {
	pieces, err := b.uploads.takeBody(d, last)
	if err != nil {
		return nil, err
	} else if len(id) == 0 || len(pieces) == 0 {
		return nil, errBlockIDLength
	}
	pieces[0].blockID = id
	return pieces, nil
}

// stageBlock stores an uncommitted block, in the place of any that has its ID.
func (b *stages) stageBlock(k block) error {
	s, err := b.stage()
	if err != nil {
		return err
	}
	id := k[0].blockID
	if s.blocks == 0 {
		s = stage{id: b.now, idBytes: blockIDLength(id)}
	}
	var listed listedSince
	earlier, err := b.loadBlock(s, id, &listed)
	switch replacing := earlier != nil; {
	case err != nil:
		return err
	case blockIDLength(id) != s.idBytes:
		return errBlockIDLength
	case !replacing && s.blocks == maxStagedBlocks:
		return errTooManyBlocks
	case !replacing:
		s.blocks++
	}
	if (!earlier.isWhole() || lengthOf(earlier) != lengthOf(k)) && b.tx.Format().AtLeast(format.V10) {
		listed.at = b.now
	}
	b.put(b.blockKey(s, id), &listed, k, 0)
	b.saveStage(s)
	return nil
}

var putBlockListCommand = define(partition.Command{Op: 0x51, Name: "blob.put-block-list", Effect: partition.Writes, Bulk: true}, putBlockList)

var blockListCommand = define(partition.Command{Op: 0x52, Name: "blob.block-list", Effect: partition.Reads, Bulk: true, Footprint: listFootprint}, blockList)

// listFootprint is for blocks and page ranges, each of which is a few bytes in a reply and an element in XML.
var listFootprint = partition.Times(32)
