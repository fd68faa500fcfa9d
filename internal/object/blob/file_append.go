package blob

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"strake/internal/partition"
)

// FileAppend is bytes for a position at or beyond a file's end.
type FileAppend struct {
	Flush     Flush // Without ThenFlush, only its conditions count. Its length is ignored.
	ThenFlush bool  // Up to the end of the body.
	Position  int64
	Body      Body
	Sum       uint64 // Of the body. It tells a repeat from another writer's append.
}

func (a *FileAppend) code(c *codec) {
	a.Flush.code(c)
	c.flag(&a.ThenFlush)
	number(c, &a.Position)
	a.Body.code(c)
	number(c, &a.Sum)
}

// AppendToFile stores an uncommitted block, and may flush it too. It never replaces other bytes.
func (r Ref) AppendToFile(ctx context.Context, a *FileAppend) (Receipt, error) {
	return r.write(ctx, appendToFileCommand, a, a.Body.Last)
}

var appendToFileCommand = define(partition.Command{Op: 0x54, Name: "blob.append-to-file", Effect: partition.Writes, Bulk: true}, appendToFile)

func appendToFile(b *rows, a *FileAppend) (Receipt, error) {
	pieces, err := b.storeBody(&a.Body)
	if err != nil {
		return Receipt{}, err
	}
	h, err := b.writable(&a.Flush.Conditions, BlockBlob)
	if err != nil {
		return Receipt{}, err
	}
	if pieces, err = b.uploads.takeBody(&a.Body, pieces); err != nil {
		return Receipt{}, err
	} else if len(pieces) == 0 {
		return Receipt{}, errBlockIDLength
	}
	pieces[0].blockID, pieces[0].sum = PositionID(a.Position), a.Sum
	if a.Position < h.Size {
		return Receipt{Modified: h.Modified}, b.admitRepeat(h, pieces, a.ThenFlush)
	}
	if err := admitAppend(b, h, pieces, a.ThenFlush && !a.Flush.Retain); err != nil {
		return Receipt{}, err
	}
	if !a.ThenFlush {
		return Receipt{}, b.stages.stageBlock(pieces)
	}
	a.Flush.Length = a.Position + sizeOf(pieces)
	return b.flush(h, &a.Flush, pieces)
}

// repeats reports whether an append is the one that brought the block whose first piece is p.
func (k block) repeats(p Piece) bool {
	return bytes.Equal(k[0].blockID, p.blockID) && k[0].sum == p.sum
}

// admitAppend refuses to replace an append that was acknowledged, however long ago: its writer
// may yet flush, and would be told that its own bytes are in the file.
// It also refuses one past the file's limit, unless its own flush drops the others, or those cannot be flushed without it.
func admitAppend(b *rows, h *head, k block, dropsStage bool) error {
	s, err := b.stages.stage()
	var earlier []Piece
	if err == nil && s.blocks > 0 {
		earlier, err = b.stages.stagedBlock(s, k[0].blockID)
	}
	switch {
	case err != nil:
		return err
	case earlier != nil && !k.repeats(earlier[0]):
		return errPositionTaken
	case earlier != nil || dropsStage:
		return nil
	}
	if flushed, err := countBlocks(b, h); err != nil || flushed+int64(s.blocks) < MaxBlocks {
		return err
	}
	return b.stages.admitPastLimit(s, h.Size, k)
}

// admitPastLimit admits only an append that fills all of a gap before another.
func (b *stages) admitPastLimit(s stage, fileSize int64, k block) error {
	if s.idBytes != positionBytes {
		return errTooManyBlocks
	}
	gap := Range{From: fileSize}
	cursor := b.tx.Scan(b.blockKeys(s, PositionID(fileSize)))
	for gap.To == 0 && cursor.Next() {
		switch staged, err := parseCurrent(cursor, &none{}); {
		case err != nil:
			return err
		case liesBelow(staged, positionOf(k)):
			gap.From = positionOf(staged) + sizeOf(staged)
		default:
			gap.To = positionOf(staged)
		}
	}
	if gap != (Range{positionOf(k), positionOf(k) + sizeOf(k)}) {
		return cmp.Or(cursor.Err(), errTooManyBlocks)
	}
	return nil
}

// admitRepeat refuses an append below the file's end, unless it is one with a flush that has been
// applied already. A client sends that again if the answer was lost.
func (b *rows) admitRepeat(h *head, k block, thenFlush bool) error {
	at := positionOf(k)
	around, err := b.layouts.pieces(h, max(0, at-1), at+1)
	if err == nil && !(thenFlush && slices.ContainsFunc(around, func(p Piece) bool { return p.Offset == at && k.repeats(p) })) {
		return errFlushPosition
	}
	return err
}
