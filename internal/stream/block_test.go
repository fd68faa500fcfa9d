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
		at := Position{Extent: 7, Offset: int64(bit % 100_000)}
		_ = checkBlocks(payload, at) // Arbitrary bytes must not panic.

		stored := AppendBlocks(nil, payload, at)
		if int64(len(stored)) != StoredBytes(int64(len(payload))) {
			t.Fatalf("%d bytes take %d, and StoredBytes says %d", len(payload), len(stored), StoredBytes(int64(len(payload))))
		}
		var joined []byte
		for blocks := (BlockReader{Rest: stored, At: at}); len(blocks.Rest) > 0; {
			part, last, err := blocks.Next()
			if joined = append(joined, part...); err != nil || last != (len(blocks.Rest) == 0) {
				t.Fatalf("last %t with %d bytes left: %v", last, len(blocks.Rest), err)
			}
		}
		if !bytes.Equal(joined, payload) {
			t.Fatal("the payload changed")
		}
		for _, other := range []Position{{}, at.Plus(1), at.Plus(BlockBytes), {at.Extent + 1, at.Offset}} {
			if checkBlocks(stored, other) == nil {
				t.Fatalf("blocks for %v pass at %v", at, other)
			}
			moved := bytes.Clone(stored)
			if Key(nil).Place(moved, other); !bytes.Equal(moved, AppendBlocks(nil, payload, other)) {
				t.Fatalf("blocks that were moved to %v differ from those made for it", other)
			}
		}
		stored[bit/8%uint(len(stored))] ^= 1 << (bit % 8)
		if checkBlocks(stored, at) == nil {
			t.Fatal("a flipped bit went unnoticed")
		}
	})
}

// checkBlocks verifies that stored is whole, good blocks and nothing else.
func checkBlocks(stored []byte, at Position) (err error) {
	for blocks := (BlockReader{Rest: stored, At: at}); len(blocks.Rest) > 0 && err == nil; {
		_, _, err = blocks.Next()
	}
	return err
}
