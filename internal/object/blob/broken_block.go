package blob

import (
	"bytes"

	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// A restore by release 0.8.0 or earlier dropped the pieces of an uncommitted block whose bytes were lost. Such a block is not
// listed, and must be put again. But it still hides any committed block with its ID, so a list that names it is refused.
// One that lacks only its last pieces looks like a whole one. See journal/bugs/short-block.md.

// isWhole reports whether an uncommitted block has its first piece, and no gap.
func (k block) isWhole() bool {
	return len(k) > 0 && len(k[0].blockID) > 0 && lengthOf(k) == sizeOf(k)-k[0].Offset && !k.hasUnknownEnd()
}

// orMark returns an uncommitted block if that is whole, and otherwise one piece that stands for it.
func (k block) orMark(id []byte) block {
	if k.isWhole() {
		return k
	}
	return block{{Length: 1, Skip: lostBlocks, cleared: true, blockID: bytes.Clone(id)}}
}

// currentBlock returns the uncommitted block at a cursor, or its mark. That outlives the cursor's next move.
func currentBlock(cursor partition.Cursor, fields message) (block, error) {
	pieces, err := parseCurrent(cursor, fields)
	_, name := keys.Split(cursor.Key())
	return block(pieces).orMark(name[1+numberBytes:]), err
}
