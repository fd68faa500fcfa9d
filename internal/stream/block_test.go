package stream

import (
	"bytes"
	"testing"
)

func FuzzBlocks(f *testing.F) {
	for _, size := range []int{0, 1, BlockPayloadBytes, BlockPayloadBytes + 1, 3 * BlockPayloadBytes} {
		f.Add(bytes.Repeat([]byte{7}, size), uint(size))
	}
	f.Fuzz(func(t *testing.T, payload []byte, bit uint) {
		_ = checkBlocks(payload) // Arbitrary bytes must not panic.

		stored := AppendBlocks(nil, payload)
		if int64(len(stored)) != StoredBytes(int64(len(payload))) {
			t.Fatalf("%d bytes take %d, and StoredBytes says %d", len(payload), len(stored), StoredBytes(int64(len(payload))))
		}
		var joined []byte
		for rest := stored; len(rest) > 0; {
			part, last, after, err := NextBlock(rest)
			if joined, rest = append(joined, part...), after; err != nil || last != (len(rest) == 0) {
				t.Fatalf("last %t with %d bytes left: %v", last, len(rest), err)
			}
		}
		if !bytes.Equal(joined, payload) {
			t.Fatal("the payload changed")
		}
		stored[bit/8%uint(len(stored))] ^= 1 << (bit % 8)
		if checkBlocks(stored) == nil {
			t.Fatal("a flipped bit went unnoticed")
		}
	})
}

// checkBlocks verifies that stored is whole, good blocks and nothing else.
func checkBlocks(stored []byte) (err error) {
	for len(stored) > 0 && err == nil {
		_, _, stored, err = NextBlock(stored)
	}
	return err
}
