package extent

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestTheLogCacheGivesTrueBytesWithinItsLimit(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	dice, cache := rand.New(random), logCache{limit: 300 << 10}
	var logs [4]cachedLog
	var written [4][]byte
	var hits int
	for range 3000 {
		i := dice.IntN(len(logs))
		blocks := make([]byte, 1+dice.IntN(5000))
		_, _ = random.Read(blocks)
		cache.add(&logs[i], int64(len(written[i])), blocks)
		if dice.IntN(200) == 0 { // The append fails, and another takes its place.
			blocks = bytes.ToUpper(blocks)
			cache.add(&logs[i], int64(len(written[i])), blocks)
		}
		written[i] = append(written[i], blocks...)

		to := len(written[i]) - dice.IntN(min(len(written[i]), 100<<10))
		from := dice.IntN(to)
		got := make([]byte, to-from)
		missing := len(fillEnd(got, logs[i].suffix(int64(from), int64(to))))
		if !bytes.Equal(got[missing:], written[i][from+missing:to]) || cache.bytes > cache.limit {
			t.Fatalf("bytes %d to %d are wrong, or %d are too many to hold", from+missing, to, cache.bytes)
		}
		hits += len(got) - missing
	}
	for i := range logs {
		cache.forget(&logs[i])
	}
	if hits == 0 || cache.bytes != 0 || cache.byAge.Len() != 0 {
		t.Errorf("%d bytes were found, and %d are left", hits, cache.bytes)
	}
}

func TestTheLogCacheDoesNotReuseWhatAReaderHas(t *testing.T) {
	cache, first := logCache{limit: 4 * maxChunkBytes}, bytes.Repeat([]byte("a"), 3*maxChunkBytes)
	var read, other cachedLog
	cache.add(&read, 0, first)
	parts := read.suffix(0, int64(len(first)))
	cache.forget(&read)
	cache.add(&other, 0, bytes.ToUpper(first))
	if !bytes.Equal(bytes.Join(parts, nil), first) {
		t.Error("the bytes changed while a reader had them")
	}
}
