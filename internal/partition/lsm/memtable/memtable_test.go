package memtable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"strake/internal/partition/keys"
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

	cursor := table.Cursor(1, false)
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
	if before := table.Cursor(0, false); more || before.Seek(nil) {
		t.Error("a cursor shows a key that it should not")
	}
}

func TestSmallTableIsSmall(t *testing.T) {
	table := New()
	if table.Put(1, []byte("key"), 1, []byte("value")); table.Bytes() > 2<<10 {
		t.Errorf("one row takes %d bytes", table.Bytes())
	}
}

// Keys from a tiny alphabet have partition keys that are often prefixes of each other.
func TestSeeksAmongAwkwardPartitionKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	anyKey := func() []byte {
		key := make([]byte, random.IntN(8))
		for i := range key {
			key[i] = "\x00\x01a\xff"[random.IntN(4)]
		}
		return key
	}
	table := New()
	var sorted [][]byte
	for range 1000 {
		key := anyKey()
		table.Put(1, key, xxh3.Hash(key), nil)
		sorted = append(sorted, key)
	}
	slices.SortFunc(sorted, bytes.Compare)
	sorted = slices.CompactFunc(sorted, bytes.Equal)
	for i := range 1000 {
		start, onePartition := anyKey(), i%2 == 0
		want := slices.DeleteFunc(slices.Clone(sorted), func(key []byte) bool {
			return bytes.Compare(key, start) < 0 || onePartition && !bytes.Equal(keys.Boundary(key), keys.Boundary(start))
		})
		var got [][]byte
		cursor := table.Cursor(1, onePartition)
		for more := cursor.Seek(start); more; more = cursor.Next() {
			got = append(got, cursor.Key())
		}
		if !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("from %q, in one partition %t: got %q, want %q", start, onePartition, got, want)
		}
	}
}
