package sstable

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	pebbletable "github.com/cockroachdb/pebble/v2/sstable"

	"strake/internal/partition/keys"
	"strake/internal/partition/lsm/cache"
)

// format is what the tree needs of a table format, so that two can be compared.
type format interface {
	write(rows func(yield func(key, value []byte) bool)) (table int)
	get(table int, key []byte, hash uint64) bool
	scan(table int, start []byte, bulk bool, yield func(key, value []byte) bool)
}

var background = context.Background()

func must(err error) {
	if err != nil {
		panic(err)
	}
}

type countingStore struct {
	tables           [][]byte
	reads, readBytes int64
	forget           bool
}

func (s *countingStore) Write(_ context.Context, table []byte) (ID, error) {
	if s.forget {
		table = nil
	}
	s.tables = append(s.tables, bytes.Clone(table))
	return ID(len(s.tables) - 1), nil
}

func (s *countingStore) Read(_ context.Context, id ID, _, offset, length int64) ([]byte, error) {
	s.reads, s.readBytes = s.reads+1, s.readBytes+length
	return bytes.Clone(s.tables[id][offset : offset+length]), nil
}

type ownFormat struct {
	storage Storage
	tables  []*Table
}

func (f *ownFormat) write(rows func(func(key, value []byte) bool)) int {
	b := NewBuilder(8 << 20)
	defer b.Close()
	for key, value := range rows {
		b.Add(key, value, false)
	}
	table, err := b.Finish(background, &f.storage)
	must(err)
	f.tables = append(f.tables, table)
	return len(f.tables) - 1
}

func (f *ownFormat) get(table int, key []byte, hash uint64) bool {
	_, found, err := f.tables[table].Get(background, key, hash)
	must(err)
	return found
}

func (f *ownFormat) scan(table int, start []byte, bulk bool, yield func(key, value []byte) bool) {
	c := new(Cursor)
	c.Reset(background, f.tables[table], nil, Access{Bulk: bulk})
	for ok := c.Seek(start); ok && yield(c.Key(), c.Value()); ok = c.Next() {
	}
	must(c.Err())
}

type pebbleFormat struct {
	store   *countingStore
	options pebbletable.ReaderOptions
	tables  []*pebbletable.Reader
	buffer  []byte
}

func newPebbleFormat(store *countingStore, cacheBytes int64) format {
	f := &pebbleFormat{store: store}
	f.options.CacheOpts.CacheHandle = pebble.NewCache(cacheBytes).NewHandle()
	f.options.Filters = map[string]pebbletable.FilterPolicy{bloom.FilterPolicy(12).Name(): bloom.FilterPolicy(12)}
	return f
}

func (f *pebbleFormat) Write(p []byte) error { f.buffer = append(f.buffer, p...); return nil }
func (f *pebbleFormat) Finish() error        { return nil }
func (f *pebbleFormat) Abort()               {}

func setFileNumber[T ~uint64](number *T, id ID) { *number = T(id + 1) }

func (f *pebbleFormat) write(rows func(func(key, value []byte) bool)) int {
	f.buffer = f.buffer[:0]
	w := pebbletable.NewWriter(f, pebbletable.WriterOptions{
		BlockSize: targetBlockBytes, IndexBlockSize: 256 << 10, FilterPolicy: bloom.FilterPolicy(12),
		TableFormat: pebbletable.TableFormatPebblev6, DisableValueBlocks: true, Compression: pebbletable.NoCompression,
	})
	for key, value := range rows {
		must(w.Set(key, value))
	}
	must(w.Close())
	id, _ := f.store.Write(background, f.buffer)
	if f.store.forget {
		return 0
	}
	options := f.options
	setFileNumber(&options.CacheOpts.FileNum, id)
	reader, err := pebbletable.NewReader(background, &pebbleFile{store: f.store, id: id}, options)
	must(err)
	f.tables = append(f.tables, reader)
	return len(f.tables) - 1
}

func (f *pebbleFormat) get(table int, key []byte, _ uint64) bool {
	it, err := f.tables[table].NewPointIter(background, pebbletable.IterOptions{FilterBlockSizeLimit: pebbletable.AlwaysUseFilterBlock})
	must(err)
	row := it.SeekPrefixGE(key, key, 0)
	found := row != nil && bytes.Equal(row.K.UserKey, key)
	must(it.Close())
	return found
}

func (f *pebbleFormat) scan(table int, start []byte, bulk bool, yield func(key, value []byte) bool) {
	var options pebbletable.IterOptions
	if bulk {
		var pool pebbletable.BufferPool
		pool.Init(4)
		defer pool.Release()
		options.Env.Block.BufferPool = &pool
	}
	it, err := f.tables[table].NewPointIter(background, options)
	must(err)
	if bulk {
		it.(interface{ SetupForCompaction() }).SetupForCompaction()
	}
	for row := it.SeekGE(start, 0); row != nil && yield(row.K.UserKey, row.InPlaceValue()); row = it.Next() {
	}
	must(it.Close())
}

// pebbleFile is both an objstorage.Readable and its ReadHandle.
type pebbleFile struct {
	store   *countingStore
	id      ID
	bulk    bool
	ahead   []byte
	aheadAt int64
}

func (f *pebbleFile) ReadAt(ctx context.Context, p []byte, offset int64) (err error) {
	length := int64(len(p))
	if !f.bulk || offset < f.aheadAt || offset+length > f.aheadAt+int64(len(f.ahead)) {
		if f.bulk {
			length = max(length, min(maxBulkReadAheadBytes, f.Size()-offset))
		}
		f.aheadAt = offset
		f.ahead, err = f.store.Read(ctx, f.id, 0, offset, length)
	}
	copy(p, f.ahead[offset-f.aheadAt:])
	return err
}

func (f *pebbleFile) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return &pebbleFile{store: f.store, id: f.id}
}
func (f *pebbleFile) Size() int64                                  { return int64(len(f.store.tables[f.id])) }
func (f *pebbleFile) Close() error                                 { return nil }
func (f *pebbleFile) SetupForCompaction()                          { f.bulk = true }
func (f *pebbleFile) RecordCacheHit(context.Context, int64, int64) {}

func heapBytes() float64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkFormats uses 4 runs of 4 tables, with rows of 300 B to 1 KiB.
func BenchmarkFormats(b *testing.B) {
	const runs, tablesPerRun, tableRows = 4, 4, 12_000
	const total = runs * tablesPerRun * tableRows
	random := rand.NewChaCha8([32]byte{})
	noise := make([]byte, 1<<20)
	random.Read(noise)
	var present, absent [][]byte
	for n := range total {
		key := keys.AppendRow(fmt.Appendf(nil, "account/table/shipments/0000000000000001/%08d", n/50), fmt.Sprintf("row-%04d", n%50))
		present, absent = append(present, key), append(absent, append(bytes.Clone(key), '!'))
	}
	tableOf := func(n, run int) int { return n/(runs*tableRows)*runs + run }
	for _, size := range []struct {
		name       string
		cacheBytes int64
	}{{"cached", 512 << 20}, {"tenth", 13 << 20}} {
		for _, name := range []string{"own", "pebble"} {
			store := &countingStore{}
			f := format(&ownFormat{storage: Storage{store, cache.New(size.cacheBytes)}})
			if name == "pebble" {
				f = newPebbleFormat(store, size.cacheBytes)
			}
			before, stored := heapBytes(), 0
			for table := range runs * tablesPerRun {
				f.write(func(yield func(key, value []byte) bool) {
					for i := range tableRows {
						n := table/runs*runs*tableRows + i*runs + table%runs
						yield(present[n], noise[n:][:300+n*7919%725])
					}
				})
				stored += len(store.tables[table])
			}
			get := func(key []byte, n int) bool {
				for run, hash := 0, Hash(key); run < runs; run++ {
					if f.get(tableOf(n, run), key, hash) {
						return true
					}
				}
				return false
			}
			for n, key := range present {
				if !get(key, n) {
					b.Fatalf("%s lost %q", name, key)
				}
			}
			b.Logf("%s/%s: %d bytes stored, %.1f MiB of heap besides", size.name, name, stored, (heapBytes()-before-float64(stored))/(1<<20))
			measure := func(what string, operation func(n int)) {
				b.Run(size.name+"/"+what+"/"+name, func(b *testing.B) {
					b.ReportAllocs()
					store.reads, store.readBytes = 0, 0
					for b.Loop() {
						operation(int(random.Uint64() % total))
					}
					b.ReportMetric(float64(store.reads)/float64(b.N), "reads/op")
					b.ReportMetric(float64(store.readBytes)/float64(b.N), "readB/op")
				})
			}
			measure("hit", func(n int) { get(present[n], n) })
			measure("miss", func(n int) { get(absent[n], n) })
			measure("scan20", func(n int) {
				for run := range runs {
					left := 20 / runs
					f.scan(tableOf(n, run), present[n], false, func(_, _ []byte) bool { left--; return left > 0 })
				}
			})
			store.forget = true
			measure("rewrite12k", func(n int) {
				f.write(func(yield func(key, value []byte) bool) { f.scan(tableOf(n, 0), present[0], true, yield) })
			})
		}
	}
}
