package stream

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func randomBytes(random *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	return b
}

// The reference is one keystream over the whole extent, from the standard library.
func TestBlocksAreEncryptedByTheirOffsetAndReadBackInAnyPiece(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		key, at := Key(randomBytes(random, KeyBytes)), Position{7, random.Int64N(3 * BlockBytes)}
		payload := randomBytes(random, []int{1, 17, BlockPayloadBytes, BlockPayloadBytes + 1, 1 + random.IntN(5*BlockBytes)}[seed%5])
		plain, stored := AppendBlocks(nil, payload, at), AppendUnplaced(nil, payload)
		key.Place(stored, at)

		block, _ := aes.NewCipher(key)
		want := append(make([]byte, at.Offset), plain...)
		cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(want, want)
		for i, b := range stored {
			if i%BlockBytes >= BlockHeaderBytes && b != want[int(at.Offset)+i] {
				t.Fatalf("seed %d: byte %d is not that of the extent's keystream", seed, i)
			}
		}
		if good, err := CheckBlocks(stored, at, true); good != len(plain) || err != nil {
			t.Fatalf("seed %d: without the key, %d bytes of %d pass: %v", seed, good, len(plain), err)
		}

		from := random.IntN(len(payload))
		length, first := 1+random.IntN(len(payload)-from), from/BlockPayloadBytes*BlockBytes
		got, err := BlockReader{Rest: stored[first:], At: at.Plus(first), Key: key}.AppendPayload([]byte("head"), from%BlockPayloadBytes, length)
		if err != nil || string(got) != "head"+string(payload[from:from+length]) {
			t.Fatalf("seed %d: %d bytes at %d read wrongly: %v", seed, length, from, err)
		}
		var joined []byte
		for blocks := (BlockReader{Rest: bytes.Clone(stored), At: at, Key: key}); len(blocks.Rest) > 0 && err == nil; {
			got, _, err = blocks.Next()
			joined = append(joined, got...)
		}
		if key.Decrypt(stored, at); err != nil || !bytes.Equal(joined, payload) || !bytes.Equal(stored, plain) {
			t.Fatalf("seed %d: the blocks do not decrypt to what was written: %v", seed, err)
		}
	}
}

func TestBlocksThatDisagreeWithTheirKeyGiveNoBytes(t *testing.T) {
	key, at := Key(bytes.Repeat([]byte{1}, KeyBytes)), Position{Extent: 7}
	plain, encrypted := AppendBlocks(nil, []byte("secret"), at), AppendUnplaced(nil, []byte("secret"))
	key.Place(encrypted, at)
	for want, blocks := range map[error]BlockReader{ErrNoKey: {Rest: encrypted, At: at}, ErrBadBlock: {Rest: plain, At: at, Key: key}} {
		if got, err := blocks.AppendPayload(nil, 0, 6); got != nil || !errors.Is(err, want) {
			t.Errorf("got %q, %v; want %v", got, err, want)
		}
		if got, _, err := blocks.Next(); got != nil || !errors.Is(err, want) {
			t.Errorf("got %q, %v; want %v", got, err, want)
		}
	}
}

func TestAKeyIsNotPrinted(t *testing.T) {
	if printed := fmt.Sprintf("%v %+v", Extent{Key: Key{201, 202}}, Extent{Key: Key{201, 202}}); strings.Contains(printed, "201") {
		t.Error(printed)
	}
}

func BenchmarkBlocks(b *testing.B) {
	for _, size := range []int{1 << 10, 64 << 10} {
		for name, key := range map[string]Key{"plain": nil, "encrypted": make(Key, KeyBytes)} {
			payload, at := make([]byte, size), Position{7, 1234}
			stored := AppendUnplaced(nil, payload)
			key.Place(stored, at)
			b.Run(fmt.Sprint("write/", name, "/", size), func(b *testing.B) {
				for b.SetBytes(int64(size)); b.Loop(); {
					key.Place(AppendUnplaced(stored[:0], payload), at)
				}
			})
			b.Run(fmt.Sprint("read/", name, "/", size), func(b *testing.B) {
				for b.SetBytes(int64(size)); b.Loop(); {
					_, _ = BlockReader{Rest: stored, At: at, Key: key}.AppendPayload(payload[:0], 0, size)
				}
			})
		}
	}
}
