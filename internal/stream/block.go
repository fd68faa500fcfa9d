package stream

import (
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
const (
	BlockBytes        = 4096
	BlockHeaderBytes  = 8
	BlockPayloadBytes = BlockBytes - BlockHeaderBytes

	// Where the header's fields lie. The checksum covers all that follows it.
	lengthAt, flagsAt, formatAt = 4, 6, 7

	blockFormat   = 1
	flagLastBlock = 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrBadBlock reports bytes that are not a whole block with a good checksum.
var ErrBadBlock = rpc.Errorf(rpc.Corrupt, "a block is cut short or fails its checksum")

// StoredBytes is the room that a payload takes in an extent.
func StoredBytes(payloadBytes int64) int64 {
	blocks := max(1, (payloadBytes+BlockPayloadBytes-1)/BlockPayloadBytes)
	return payloadBytes + blocks*BlockHeaderBytes
}

// AppendBlocks appends payload to dst as blocks.
func AppendBlocks(dst, payload []byte) []byte {
	dst = slices.Grow(dst, int(StoredBytes(int64(len(payload)))))
	for {
		n := min(len(payload), BlockPayloadBytes)
		var flags byte
		if n == len(payload) {
			flags = flagLastBlock
		}
		start := len(dst)
		dst = binary.LittleEndian.AppendUint32(dst, 0) // The checksum, once it is known.
		dst = binary.LittleEndian.AppendUint16(dst, uint16(n))
		dst = append(dst, flags, blockFormat)
		dst = append(dst, payload[:n]...)
		binary.LittleEndian.PutUint32(dst[start:], crc32.Checksum(dst[start+lengthAt:], castagnoli))
		if flags == flagLastBlock {
			return dst
		}
		payload = payload[n:]
	}
}

// NextBlock checks the block at the start of stored. It returns the block's
// part of a payload, whether that ends the payload, and what follows the block.
func NextBlock(stored []byte) (part []byte, last bool, rest []byte, err error) {
	if len(stored) < BlockHeaderBytes {
		return nil, false, nil, ErrBadBlock
	}
	end := BlockHeaderBytes + int(binary.LittleEndian.Uint16(stored[lengthAt:]))
	if end > min(len(stored), BlockBytes) || stored[formatAt] != blockFormat ||
		binary.LittleEndian.Uint32(stored) != crc32.Checksum(stored[lengthAt:end], castagnoli) {
		return nil, false, nil, ErrBadBlock
	}
	return stored[BlockHeaderBytes:end], stored[flagsAt]&flagLastBlock != 0, stored[end:], nil
}
