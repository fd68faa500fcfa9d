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
		dst = append(dst, 0, 0, 0, 0, byte(n), byte(n>>8), flags, blockFormat)
		dst, payload = append(dst, payload[:n]...), payload[n:]
		binary.LittleEndian.PutUint32(dst[start:], crc32.Checksum(dst[start+4:], castagnoli))
		if flags == flagLastBlock {
			return dst
		}
	}
}

// NextBlock checks the block at the start of stored. It returns the block's
// part of a payload, whether that ends the payload, and what follows the block.
func NextBlock(stored []byte) (part []byte, last bool, rest []byte, err error) {
	if len(stored) < BlockHeaderBytes {
		return nil, false, nil, ErrBadBlock
	}
	end := BlockHeaderBytes + int(binary.LittleEndian.Uint16(stored[4:]))
	if end > min(len(stored), BlockBytes) || stored[7] != blockFormat ||
		binary.LittleEndian.Uint32(stored) != crc32.Checksum(stored[4:end], castagnoli) {
		return nil, false, nil, ErrBadBlock
	}
	return stored[BlockHeaderBytes:end], stored[6]&flagLastBlock != 0, stored[end:], nil
}

// CheckBlocks verifies that stored is whole, good blocks and nothing else.
func CheckBlocks(stored []byte) (err error) {
	for len(stored) > 0 && err == nil {
		_, _, stored, err = NextBlock(stored)
	}
	return err
}
