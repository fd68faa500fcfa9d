package memtable

import (
	"bytes"
	"fmt"
	"testing"
)

func TestVersionsSurviveGrowthAndCollidingHashes(t *testing.T) {
	const count = 3000
	table := New()
	key := func(n int) []byte { return fmt.Appendf(nil, "%05d", n) }
	hash := func(n int) uint64 { return uint64(n/3) * 0x9e3779b97f4a7c15 }
	value := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, n*n%(2*maxSharedItems)) }
	for i := range count {
		n := i * 7919 % count
		table.Put(1, key(n), hash(n), value(n))
	}
	for n := range count {
		table.Delete(2, key(n), hash(n))
	}

	cursor := table.Cursor(1)
	more := cursor.Seek(nil)
	for n := range count {
		if !more || !bytes.Equal(cursor.Key(), key(n)) {
			t.Fatalf("the cursor is not at key %d", n)
		}
		more = cursor.Next()
		if got, _ := table.Get(1, key(n), hash(n)); got == nil || !bytes.Equal(got, value(n)) {
			t.Fatalf("key %d has the wrong value", n)
		}
		if got, found := table.Get(2, key(n), hash(n)); got != nil || !found {
			t.Fatalf("key %d has no tombstone", n)
		}
	}
	if more || table.Cursor(0).Seek(nil) {
		t.Error("a cursor shows a key that it should not")
	}
}

func TestSmallTableIsSmall(t *testing.T) {
	table := New()
	if table.Put(1, []byte("key"), 1, []byte("value")); table.Bytes() > 2<<10 {
		t.Errorf("one row takes %d bytes", table.Bytes())
	}
}
