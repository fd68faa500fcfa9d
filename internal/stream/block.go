package stream

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"strake/internal/rpc"
)

// An extent is a sequence of blocks, made by the writer and checked by everyone
// who handles them. A payload is cut into full blocks and a last one, so the
// place of any byte in it follows by arithmetic.
//
//	checksum (4) | payload length (2) | flags (1) | format (1) | payload
//
// The checksum also covers the block's Position, which is not stored. So a block that a disk
// has written or read in the wrong place fails its check, as a garbled one does.
const (
	BlockBytes        = 4096
	BlockHeaderBytes  = 8
	BlockPayloadBytes = BlockBytes - BlockHeaderBytes

	// Where the header's fields lie. The checksum covers all that follows it.
	lengthAt, flagsAt, formatAt = 4, 6, 7

	blockFormat     = 2
	encryptedFormat = 3 // Likewise, but the payload is encrypted with its extent's Key.
	flagLastBlock   = 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// UpdateDigest adds the next stored bytes of an extent to its digest, which begins at zero.
func UpdateDigest(digest uint32, stored []byte) uint32 {
	return crc32.Update(digest, castagnoli, stored)
}

// ErrBadBlock reports bytes that are not a whole block with a good checksum.
var ErrBadBlock = rpc.Errorf(rpc.Corrupt, "a block is cut short, garbled or out of place")

// Position is where a block belongs.
type Position struct {
	Extent ExtentID
	Offset int64
}

// Plus is the position that many stored bytes further on.
func (p Position) Plus(bytes int) Position { return Position{p.Extent, p.Offset + int64(bytes)} }

// checksum is that of a block which belongs here.
func (p Position) checksum(block []byte) uint32 {
	return crc32.Checksum(block[lengthAt:], castagnoli) ^ p.mask()
}

// mask stands for the position in a checksum. Multiplying by 2^64 over the golden ratio scatters the extents, and
// no two offsets in the first 4 GiB of one extent have the same mask.
func (p Position) mask() uint32 {
	return uint32(uint64(p.Extent)*0x9e3779b97f4a7c15>>32) + uint32(p.Offset)
}

// StoredBytes is the room that a payload takes in an extent.
func StoredBytes(payloadBytes int64) int64 {
	blocks := max(1, (payloadBytes+BlockPayloadBytes-1)/BlockPayloadBytes)
	return payloadBytes + blocks*BlockHeaderBytes
}

// AppendBlocks appends payload to dst as plain blocks, of which the first belongs at the given position.
func AppendBlocks(dst, payload []byte, at Position) []byte {
	longer := AppendUnplaced(dst, payload)
	Key(nil).Place(longer[len(dst):], at)
	return longer
}

// AppendUnplaced appends payload to dst as blocks whose place is not yet known. They have no checksums until Key.Place gives them those.
func AppendUnplaced(dst, payload []byte) []byte {
	dst = slices.Grow(dst, int(StoredBytes(int64(len(payload)))))
	for {
		n := min(len(payload), BlockPayloadBytes)
		var flags byte
		if n == len(payload) {
			flags = flagLastBlock
		}
		dst = binary.LittleEndian.AppendUint32(dst, 0)
		dst = binary.LittleEndian.AppendUint16(dst, uint16(n))
		dst = append(dst, flags, blockFormat)
		dst = append(dst, payload[:n]...)
		if flags == flagLastBlock {
			return dst
		}
		payload = payload[n:]
	}
}

// BlockReader checks stored blocks in turn.
type BlockReader struct {
	Rest []byte   // What has yet to be checked.
	At   Position // Where Rest belongs.
	Key  Key      // The extent's. Skip needs none.

	keystream *keystream
}

// Skip checks one block, and moves past it if it is good. It reports whether that ends a payload.
func (r *BlockReader) Skip() (last bool, err error) {
	block, err := r.check()
	return err == nil && block[flagsAt]&flagLastBlock != 0, err
}

func (r *BlockReader) check() (block []byte, err error) {
	stored := r.Rest
	if len(stored) < BlockHeaderBytes {
		return nil, ErrBadBlock
	}
	end := BlockHeaderBytes + int(binary.LittleEndian.Uint16(stored[lengthAt:]))
	if end > min(len(stored), BlockBytes) || stored[formatAt] != blockFormat && stored[formatAt] != encryptedFormat ||
		binary.LittleEndian.Uint32(stored) != r.At.checksum(stored[:end]) {
		return nil, ErrBadBlock
	}
	r.Rest, r.At = stored[end:], r.At.Plus(end)
	return stored[:end], nil
}

// open is check for a block whose payload is wanted. A plain one cannot be of an extent that has a key.
func (r *BlockReader) open() (block []byte, err error) {
	block, err = r.check()
	switch hasKey := len(r.Key) > 0; {
	case err != nil || hasKey == (block[formatAt] == encryptedFormat):
		return block, err
	case hasKey:
		return nil, ErrBadBlock
	}
	return nil, ErrNoKey
}

// Next is Skip, but returns the block's part of a payload, which it decrypts where it lies, and whether that ends the payload.
func (r *BlockReader) Next() (part []byte, last bool, err error) {
	block, err := r.open()
	if err != nil {
		return nil, false, err
	}
	part = block[BlockHeaderBytes:]
	if len(r.Key) > 0 {
		r.keystream = r.Key.crypt(r.keystream, part, part, r.At.Offset-int64(len(part)))
	}
	return part, block[flagsAt]&flagLastBlock != 0, nil
}

// AppendPayload checks blocks, and appends the part of their payload that is wanted. Only plain blocks may overlap dst.
func (r BlockReader) AppendPayload(dst []byte, skip, take int) ([]byte, error) {
	for take > 0 {
		offset := r.At.Offset + int64(BlockHeaderBytes+skip)
		block, err := r.open()
		if err != nil || BlockHeaderBytes+skip > len(block) {
			return nil, cmp.Or(err, ErrBadBlock)
		}
		part := block[BlockHeaderBytes+skip : min(len(block), BlockHeaderBytes+skip+take)]
		if start := len(dst); len(r.Key) > 0 {
			dst = slices.Grow(dst, len(part))[:start+len(part)]
			r.keystream = r.Key.crypt(r.keystream, dst[start:], part, offset)
		} else {
			dst = append(dst, part...)
		}
		skip, take = 0, take-len(part)
	}
	return dst, nil
}

// CheckBlocks returns the length of the good blocks with which stored begins. Only the
// last may be cut short, and none if stored reaches the end of its extent.
func CheckBlocks(stored []byte, at Position, ends bool) (good int, err error) {
	blocks := BlockReader{Rest: stored, At: at}
	for err == nil && len(blocks.Rest) > 0 && (ends || len(blocks.Rest) >= BlockBytes) {
		_, err = blocks.Skip()
	}
	good = len(stored) - len(blocks.Rest)
	if good == 0 {
		return 0, ErrBadBlock
	}
	return good, err
}
