package lsm

import (
	"bytes"
	"maps"
	"testing"

	"strake/internal/partition/keys"
)

// exercise uses a tree that may be damaged. Errors are fine; panics are not.
func exercise(t *testing.T, tree *Tree) {
	s := tree.Latest(t.Context())
	defer s.Release()
	for _, n := range []int{0, 70, 1000} {
		_, _, _ = s.Get(numberedKey(n))
	}
	for _, within := range []keys.Interval{{}, partitionOf(numberedKey(70))} {
		for it := s.Scan(within); it.Next(); {
			it.SkipTo(numberedKey(40))
		}
	}
	_ = tree.Warm(t.Context())
	_, _ = tree.Middle(t.Context())
	_ = tree.Compact(t.Context(), Everything)
}

func FuzzBatch(f *testing.F) {
	var b Batch
	b.Put([]byte("a\x00"), []byte("value"))
	b.Delete([]byte("b\x00"))
	b.Discard(keys.Interval{Start: []byte("c")})
	f.Add([]byte(b))
	f.Fuzz(func(t *testing.T, batch []byte) {
		tree := newFixture(t, 1<<20, 1<<10)
		if tree.Apply(1, batch) != nil {
			return
		}
		before := tree.count(keys.Interval{}, len(batch))
		tree.flushAll()
		if after := tree.reopen(0).count(keys.Interval{}, len(batch)); after != before {
			t.Errorf("%d rows became %d", before, after)
		}
	})
}

func FuzzManifest(f *testing.F) {
	seed := newFixture(f, 0, 1<<10)
	seed.load(0, 100, 20)
	seed.discard(keys.Interval{Start: numberedKey(10), End: numberedKey(12)})
	seed.load(50, 60, 20)
	f.Add(seed.Checkpoint().Manifest)
	f.Fuzz(func(t *testing.T, manifest []byte) {
		config := seed.config
		config.Store = &memoryStore{tables: maps.Clone(seed.store.tables), lastID: seed.store.lastID}
		tree, err := Open(config, manifest)
		if err != nil {
			return
		}
		if _, err := Open(config, tree.Checkpoint().Manifest); err != nil {
			t.Errorf("its own manifest is refused: %v", err)
		}
		exercise(t, tree)
	})
}

func FuzzTable(f *testing.F) {
	seed := newFixture(f, 0, 1<<20)
	seed.load(0, 140, 2)
	original := seed.store.tables[1]
	f.Add(original)
	f.Fuzz(func(t *testing.T, damaged []byte) {
		table := bytes.Clone(original)
		copy(table, damaged)
		config := seed.config
		config.Cache = NewCache(1 << 20)
		config.Store = &memoryStore{tables: map[TableID][]byte{1: table}, lastID: 1}
		tree, err := Open(config, seed.Checkpoint().Manifest)
		if err != nil {
			t.Fatal(err)
		}
		exercise(t, tree)
	})
}
