package sstable

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/cache"
	"strake/test/must"
)

// oneTable is a Store with room for one table.
type oneTable struct{ bytes []byte }

func (s *oneTable) Write(_ context.Context, table []byte) (ID, error) {
	s.bytes = bytes.Clone(table)
	return 1, nil
}

func (s *oneTable) Read(_ context.Context, _ ID, _, offset, length int64) ([]byte, error) {
	return bytes.Clone(s.bytes[offset : offset+length]), nil
}

func build(t *testing.T, rows map[string][]byte) (*Table, *oneTable) {
	store := &oneTable{}
	b := (&Storage{Store: store, Cache: cache.New(0)}).NewBuilder(0)
	defer b.Close()
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		b.Add([]byte(key), rows[key], false)
	}
	table, err := b.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return table, store
}

// Keys from a tiny alphabet are often prefixes of each other, and of separators.
func TestManySectionsOfAwkwardKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	anyKey := func() []byte {
		key := make([]byte, random.IntN(10))
		for i := range key {
			key[i] = "\x00\x01a\xff"[random.IntN(4)]
		}
		return key
	}
	rows := map[string][]byte{}
	for range 6000 {
		rows[string(anyKey())] = [][]byte{nil, {}, bytes.Repeat(anyKey(), 50), make([]byte, 9000)}[random.IntN(4)]
	}
	table, _ := build(t, rows)
	sorted := slices.Sorted(maps.Keys(rows))
	same := func(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }

	var c Cursor
	for range 5000 {
		key := anyKey()
		want, wantFound := rows[string(key)]
		if got, found, err := table.Get(t.Context(), key, Hash(key)); err != nil || found != wantFound || !same(got, want) {
			t.Fatalf("get %q: %d bytes, %t, %v", key, len(got), found, err)
		}
		within := keys.Interval{Start: key, End: [][]byte{anyKey(), keys.AfterPartition(key)}[random.IntN(2)]}
		c.Reset(t.Context(), table, within.End, AccessFor(within))
		first, _ := slices.BinarySearch(sorted, string(key))
		for i, more := first, c.Seek(key); i < first+10; i, more = i+1, c.Next() {
			if wantMore := i < len(sorted) && within.Contains([]byte(sorted[i])); more != wantMore {
				t.Fatalf("scan %s, row %d: got %t, %v", within, i-first, more, c.Err())
			} else if !more {
				break
			}
			if string(c.Key()) != sorted[i] || !same(c.Value(), rows[sorted[i]]) {
				t.Fatalf("scan %s: got %q, want %q", within, c.Key(), sorted[i])
			}
		}
	}
}

func TestACursorThatSeeksAgainAndAgainLandsOnEachRowAndNeverGoesBack(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		anyKey := func() []byte {
			key := bytes.Repeat([]byte("k"), 130*random.IntN(2)) // A length of two bytes.
			for range random.IntN(7) {
				key = append(key, "\x00a\xff"[random.IntN(3)])
			}
			return key
		}
		rows := map[string][]byte{}
		for range 400 {
			key := anyKey()
			rows[string(key)] = key[:random.IntN(len(key)+1)]
		}
		sorted, store := slices.Sorted(maps.Keys(rows)), &oneTable{}
		b := (&Storage{Store: store, Cache: cache.New(0)}).NewBuilder(0)
		b.SkipCompression = true
		for _, key := range sorted {
			b.Add([]byte(key), rows[key], false)
		}
		table := must.Get(b.Finish(t.Context()))
		b.Close()
		damaged := seed%2 == 1
		for i := 0; damaged && i < 20; i++ {
			store.bytes[random.IntN(len(store.bytes)/2)] = byte(random.Uint32())
		}

		var targets [][]byte
		for range 100 {
			targets = append(targets, anyKey())
		}
		slices.SortFunc(targets, bytes.Compare)
		var c Cursor
		c.Reset(t.Context(), table, nil, Access{})
		for i, target := range targets {
			if i > 0 && bytes.Compare(target, c.Key()) <= 0 {
				continue
			}
			want, _ := slices.BinarySearch(sorted, string(target))
			more := c.Seek(target)
			if more && random.IntN(4) == 0 {
				more, want = c.Next(), want+1
			}
			if more && bytes.Compare(c.Key(), target) < 0 {
				t.Fatalf("seed %d: a seek of %q went back to %q", seed, target, c.Key())
			}
			if !damaged && (more != (want < len(sorted)) || more && (string(c.Key()) != sorted[want] || !bytes.Equal(c.Value(), rows[sorted[want]]))) {
				t.Fatalf("seed %d: a seek of %q gave %t, %q and %v", seed, target, more, c.Key(), c.Err())
			}
			if !more {
				break
			}
		}
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	table, store := build(t, map[string][]byte{"key": {}})
	store.bytes[table.directoryExtent().offset]++
	if _, _, err := table.Get(t.Context(), []byte("key"), 0); !errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestFilterAdmitsFewStrangers(t *testing.T) {
	const members, strangers = 1000, 100_000
	random := rand.New(rand.NewPCG(1, 1))
	hashes := make([]uint64, members)
	for i := range hashes {
		hashes[i] = random.Uint64()
	}
	f, admitted := filter(appendFilter(nil, hashes)), 0
	for range strangers {
		if f.admits(random.Uint64()) {
			admitted++
		}
	}
	if admitted > strangers/150 {
		t.Errorf("admitted %d of %d", admitted, strangers)
	}
}

// Stored filters depend on the hash, so a new version of its library must not change it.
func TestHashIsStable(t *testing.T) {
	if got := Hash([]byte("account/table/name\x00row")); got != 0xe67f070f09f9333f {
		t.Errorf("got %#x", got)
	}
}
