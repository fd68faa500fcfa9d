package stream

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"strake/internal/invariant"
	"strake/internal/rpc"
)

// KeyBytes is the length of every key, for AES-256.
const KeyBytes = 32

// Key is that of one extent, or empty if the extent is not encrypted. It is sent between nodes, and never stored.
//
// The payloads of the extent's blocks are encrypted in counter mode, with the keystream's byte at their stored offset.
// That is safe because no other extent has the key, and the extent's one writer fills each offset once. Headers stay in
// the clear and checksums cover the ciphertext, so whoever only checks, copies or codes blocks needs no key.
type Key []byte

// String keeps keys out of logs and messages.
func (Key) String() string { return "(key)" }

// ErrNoKey reports blocks that are sound, and encrypted.
var ErrNoKey = rpc.Errorf(rpc.Unavailable, "the extent is encrypted, and its key was not given")

// keystream is an extent's, from some offset on.
type keystream struct {
	cipher.Stream
	offset  int64
	skipped [aes.BlockSize]byte
}

// crypt encrypts or decrypts the bytes at an offset. It returns the keystream that follows them, which spares the next call a key schedule.
// The earlier one may be nil.
func (k Key) crypt(s *keystream, dst, src []byte, offset int64) *keystream {
	if s == nil || offset < s.offset || offset-s.offset > aes.BlockSize {
		block, err := aes.NewCipher(k)
		if err != nil {
			invariant.Broken("an extent's key has %d bytes", len(k))
		}
		s = &keystream{offset: offset - offset%aes.BlockSize}
		counter := s.skipped[:]
		binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
		s.Stream = cipher.NewCTR(block, counter)
	}
	skipped := s.skipped[:offset-s.offset]
	s.XORKeyStream(skipped, skipped)
	s.XORKeyStream(dst, src)
	s.offset = offset + int64(len(src))
	return s
}

// Place makes whole, plain blocks those that belong at a position of the key's extent: it encrypts them, unless the key
// is empty, and gives them their checksums. Every block that is written has been through it.
func (k Key) Place(blocks []byte, at Position) { k.convert(blocks, at, encryptedFormat) }

// Decrypt turns whole blocks that are known to be good into those that the extent would hold if it had no key.
func (k Key) Decrypt(blocks []byte, at Position) {
	if len(k) > 0 {
		k.convert(blocks, at, blockFormat)
	}
}

func (k Key) convert(blocks []byte, at Position, format byte) {
	var s *keystream
	for len(blocks) > 0 {
		block := blocks[:BlockHeaderBytes+int(binary.LittleEndian.Uint16(blocks[lengthAt:]))]
		if payload := block[BlockHeaderBytes:]; len(k) > 0 && block[formatAt] != format {
			s, block[formatAt] = k.crypt(s, payload, payload, at.Offset+BlockHeaderBytes), format
		}
		binary.LittleEndian.PutUint32(block, at.checksum(block))
		blocks, at = blocks[len(block):], at.Plus(len(block))
	}
}
