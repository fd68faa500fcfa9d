package cache

import "testing"

func TestStreamOfBlocksEvictsNeitherHotBlocksNorMetadata(t *testing.T) {
	const capacity, pieceBytes, kept = 4 << 20, 4 << 10, 50
	c := New(capacity)
	for i := range uint64(kept) {
		c.Add(Key{1, i}, make([]byte, pieceBytes), Data)
		c.Add(Key{2, i}, make([]byte, pieceBytes), Metadata)
	}
	for n := range uint64(20_000) {
		c.Add(Key{3, n * pieceBytes}, make([]byte, pieceBytes), Data)
		if c.Get(Key{1, n % kept}) == nil {
			t.Fatalf("a hot block was gone after %d others", n)
		}
		if n%50 == 0 && c.Get(Key{2, n / 50 % kept}) == nil {
			t.Fatalf("seldom used metadata was gone after %d blocks", n)
		}
	}
	if bytes := c.Bytes(); bytes > capacity || bytes < capacity*9/10 {
		t.Errorf("holds %d bytes of %d", bytes, capacity)
	}
}

func TestOversizedPieceIsNotKept(t *testing.T) {
	c := New(1 << 20)
	c.Add(Key{}, make([]byte, 1<<19), Data)
	if c.Get(Key{}) != nil || c.Bytes() != 0 || c.Stats() != (Stats{Misses: 1}) {
		t.Errorf("holds %d bytes, with %+v", c.Bytes(), c.Stats())
	}
}
