package lsm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"strake/internal/partition/keys"
)

// BenchmarkReads has four cached runs and a memtable, each with rows from all over the range.
func BenchmarkReads(b *testing.B) {
	const rows, parts = 200_000, 5
	f := newFixture(b, 1<<30, 8<<20)
	var present, absent [][]byte
	for n := range rows {
		present, absent = append(present, numberedKey(n)), append(absent, append(numberedKey(n), '!'))
	}
	for part := range parts {
		f.flushAll()
		for n := part; n < rows; n += parts {
			f.put(present[n], make([]byte, workloadRowBytes))
		}
	}
	for name, read := range map[string]func(n int){
		"present": func(n int) { f.has(present[n]) },
		"absent":  func(n int) { f.has(absent[n]) },
		"scan 20": func(n int) { f.count(keys.Interval{Start: present[n]}, 20) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				read(rand.IntN(rows))
			}
		})
	}
}

// BenchmarkWrites includes flushes, compactions and the store's own copying.
func BenchmarkWrites(b *testing.B) {
	const memtableBytes = 8 << 20
	value := make([]byte, workloadRowBytes)
	var batch Batch
	for name, write := range map[string]func(f *fixture, step int){
		"random put": func(*fixture, int) { batch.Put(numberedKey(rand.IntN(500_000)), value) },
		"send, receive and delete": func(f *fixture, step int) {
			batch.Put(numberedKey(step+1), value)
			batch.Delete(numberedKey(step))
			f.count(keys.Interval{}, 1)
		},
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			f := newFixture(b, 256<<20, memtableBytes)
			for step := 0; b.Loop(); step++ {
				batch = batch[:0]
				write(f, step)
				if f.commit(batch); f.Stats().ActiveBytes > memtableBytes {
					f.flushAll()
					f.settle(Needed)
				}
			}
		})
	}
}

// BenchmarkPartitions has long keys in many partition keys of skewed popularity,
// in four cached runs and a memtable. Each operation is spread over eight trees,
// so that little stays in the processor's caches.
func BenchmarkPartitions(b *testing.B) {
	const trees, partitions, rowsPerPart, parts = 8, 4000, 40_000, 5
	value := make([]byte, workloadRowBytes)
	newKey := func(n int) []byte {
		skewed := int(math.Pow(partitions, rand.Float64()))
		boundary := fmt.Sprintf("account/table/shipments/0000002a/customer%08d", skewed*7919%partitions)
		return keys.AppendRow([]byte(boundary), fmt.Sprintf("%019d", math.MaxInt64-n))
	}
	var fixtures [trees]*fixture
	var present, absent [][]byte
	for i := range fixtures {
		fixtures[i] = newFixture(b, 1<<30, 16<<20)
	}
	for n := range trees * rowsPerPart * parts {
		f := fixtures[n%trees]
		if n/trees%rowsPerPart == 0 {
			f.flushAll()
		}
		present, absent = append(present, newKey(n)), append(absent, newKey(n+trees*rowsPerPart*parts))
		f.put(present[n], value)
	}
	var batch Batch
	put := func(f *fixture, key []byte) {
		batch = batch[:0]
		batch.Put(key, value)
		f.commit(batch)
	}
	var inOrder int
	for _, operation := range []struct {
		name string
		run  func(f *fixture, n int)
	}{
		{"get", func(f *fixture, n int) { f.has(present[n]) }},
		{"get absent", func(f *fixture, n int) { f.has(absent[n]) }},
		{"scan 20", func(f *fixture, n int) {
			f.count(keys.Interval{Start: keys.Boundary(absent[n]), End: keys.AfterPartition(absent[n])}, 20)
		}},
		{"put in order", func(*fixture, int) {
			inOrder = (inOrder + 1) % len(absent)
			put(fixtures[inOrder%trees], absent[inOrder])
		}},
		{"put", func(f *fixture, n int) { put(f, absent[n]) }},
	} {
		b.Run(operation.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				n := rand.IntN(len(present))
				operation.run(fixtures[n%trees], n)
			}
		})
	}
}
