package lsm

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"testing"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/sstable"
)

func newPointingFixture(t *testing.T) *fixture {
	f := newFixture(t, 64<<20, 1<<20)
	f.config.LeavesInLog = func() bool { return true }
	f.config.MaySeparate = func(value []byte) bool { return len(value) >= 200 }
	f.config.MinLogShare = 0.5
	return f.open(keys.Interval{})
}

func TestValuesInTheLogAreNeitherWrittenNorReadAgain(t *testing.T) {
	const flushes, rows, valueBytes = 20, 500, 700
	f := newPointingFixture(t)
	f = f.reopen(4 << 20) // It has room for the keys alone.
	for flush := range flushes {
		for n := range rows {
			f.put(numberedKey(n*flushes+flush), noise(valueBytes))
		}
		f.flushAll()
		f.settle(Needed)
	}
	if found := f.count(keys.Interval{}, 1<<30); found != flushes*rows || f.store.reads > 0 || f.store.writtenBytes > flushes*rows*valueBytes/10 {
		t.Fatalf("%d rows took %d reads, and %d bytes of tables", found, f.store.reads, f.store.writtenBytes)
	}
	if cold := f.reopen(0); cold.count(keys.Interval{}, 1<<30) != flushes*rows {
		t.Fatal("a new owner lacks rows")
	}
}

func TestValuesAreGathered(t *testing.T) {
	for name, provoke := range map[string]func(*fixture) Mode{
		"when idle":  func(*fixture) Mode { return Idle },
		"when asked": func(*fixture) Mode { return Gathering },
		"when scans keep reading them": func(f *fixture) Mode {
			f.count(keys.Interval{}, 600)
			return Needed
		},
		"when most are dead": func(f *fixture) Mode {
			for n := range 800 {
				f.delete(numberedKey(n))
			}
			f.flushAll()
			f.must(f.newCompaction(f.view.Load().layout, plan{end: 2}).run(f.t.Context()))
			return Needed
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPointingFixture(t)
			f.load(0, 1000, 700)
			f = f.reopen(0)
			f.settle(Needed)
			if f.Stats().RetainedBytes == 0 {
				t.Fatal("they were gathered for no reason")
			}
			f.settle(provoke(f))
			if retained := f.Stats().RetainedBytes; retained > 0 || !f.has(numberedKey(999)) {
				t.Fatalf("%d bytes of log are retained, or a row is lost", retained)
			}
		})
	}
}

func TestALogIsNotRetained(t *testing.T) {
	overwritten := newPointingFixture(t)
	for range 10 {
		overwritten.put(numberedKey(1), noise(700))
	}
	secret := newPointingFixture(t)
	secret.config.Apart = keys.Prefixed([]byte("$"))
	secret = secret.open(keys.Interval{})
	for why, f := range map[string]*fixture{"is mostly garbage": overwritten, "may hold keys that are kept apart": secret} {
		f.load(0, 1, 700)
		if f.Stats().RetainedBytes > 0 {
			t.Errorf("a log that %s was retained", why)
		}
	}
}

func TestAPointerThatHasGoneAstrayIsAnError(t *testing.T) {
	f := newPointingFixture(t)
	f.load(0, 2, 700)
	extent := f.store.tables[f.log.left.id]
	copy(extent, extent[len(extent)/2:])
	s := f.reopen(0).Latest(t.Context())
	defer s.Release()
	if _, _, err := s.Get(numberedKey(0)); !errors.Is(err, sstable.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func TestAManifestNamesTheLogsThatItPointsInto(t *testing.T) {
	f := newPointingFixture(t)
	f.load(0, 2, 700)
	tables, err := TablesOf(f.Checkpoint().Manifest, keys.Interval{})
	if err != nil || !slices.ContainsFunc(tables, func(info TableInfo) bool { return info.ID == f.log.left.id }) {
		t.Fatalf("got %+v, %v", tables, err)
	}
}

func TestTenantsWeighTheirOwnValuesInTheLog(t *testing.T) {
	for _, sizes := range []map[string]int{{"large": 2000}, {"large": 2000, "small": 150}} {
		f := newPointingFixture(t)
		for tenant, size := range sizes {
			for n := range 1000 {
				f.put(fmt.Appendf(nil, "%s/%04d\x00", tenant, n), noise(size))
			}
		}
		f.flushAll()
		weights, s := map[string]int{}, f.Latest(t.Context())
		f.must(s.EachWeight(func(key []byte, size int64) { weights[string(keys.Tenant(key))] += int(size) }))
		s.Release()
		for tenant, size := range sizes {
			if weights[tenant] < 950*size || weights[tenant] > 1100*size {
				t.Errorf("1000 rows of %d bytes weigh %d", size, weights[tenant])
			}
		}
	}
}

func TestResourcesWeighTheirOwnValuesInTheLog(t *testing.T) {
	const tables, rows, valueBytes = 36, 10, 30_000
	f := newPointingFixture(t)
	for table := range tables {
		for n := range rows {
			f.put(fmt.Appendf(nil, "acme/table/parcels%d/1/%d\x00", table, n), noise(valueBytes))
		}
	}
	f.flushAll()
	weights, s := map[string]int{}, f.Latest(t.Context())
	defer s.Release()
	f.must(s.EachResourceWeight(func(key []byte, size int64) { weights[string(keys.Resource(key))] += int(size) }))
	for resource, weight := range weights {
		if len(weights) != tables || weight < rows*valueBytes || weight > rows*valueBytes*11/10 {
			t.Errorf("%s weighs %d, and is one of %d", resource, weight, len(weights))
		}
	}
	if len(weights) == 0 || f.Stats().RetainedBytes == 0 {
		t.Error("no value was left in the log")
	}
}

func TestStoredBytesOfPointers(t *testing.T) {
	source := &valueSource{id: 7, bytes: 1000, values: 5}
	values := &outside{sources: []sourceUse{{source, 4}}, bytes: 900, oneTenant: true}
	p := pointer{source, 3, Place{Offset: 300, Length: 400, Record: 2}, 250}
	stored := p.appendTo(nil, 0)
	if parsed, err := values.parsePointer(stored); hex.EncodeToString(stored) != "010003ac02900302fa01" || parsed != p || err != nil {
		t.Errorf("a pointer is stored as %x, and read as %+v, %v", stored, parsed, err)
	}
	for cut := range stored {
		if _, err := values.parsePointer(stored[:cut]); err == nil {
			t.Errorf("%x passes for a pointer", stored[:cut])
		}
	}
	storage := &sstable.Storage{Cache: NewCache(0)}
	table := storage.Open(sstable.Info{ID: 8, Bytes: 100, DirectoryBytes: 20})
	w := newWindow(table, values, keys.Interval{Start: []byte("a"), End: []byte("b")}, false, 100, true)
	encoded := encodeManifest(keys.Interval{}, []run{{windows: []*window{w}}})
	decoded, err := decodeManifest(storage, encoded)
	if hex.EncodeToString(encoded) != "010000010001000161000162086414148407010107e8070504" || err != nil || !bytes.Equal(encodeManifest(decoded.bounds, decoded.runs), encoded) {
		t.Errorf("a manifest is stored as %x, and read with %v", encoded, err)
	}
}
