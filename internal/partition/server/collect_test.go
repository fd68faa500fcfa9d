package server

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
	"strake/internal/partition/collector"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/maintenance"
	"strake/internal/stream"
)

func TestBlobsThatAreOverwrittenQuicklyAreSeldomRewrittenAndThenTheirSpaceReturns(t *testing.T) {
	const blobs, blobBytes, overwrites = 16, 2 << 20, 48
	withBench(t, 0, trueTime, func(b *bench) {
		r, data, random := b.open(), make([]byte, blobBytes), rand.New(rand.NewPCG(1, 2))
		put := func(blob int) {
			key := keys.AppendRow(fmt.Append(nil, "blob", blob), "head")
			b.must(r.runInternal("put", key, func(tx partition.Tx) error {
				span, err := tx.WriteBlob(data)
				tx.Lock(keys.Boundary(key))
				tx.Put(key, partition.Row{Spans: []stream.Span{span}})
				return err
			}))
		}
		for blob := range blobs {
			put(blob)
		}
		for range overwrites {
			time.Sleep(time.Second / 2)
			put(random.IntN(blobs))
		}
		if stats := b.server.Stats(); stats.CollectedBytes > stats.BlobBytes/6 {
			t.Errorf("%d bytes were rewritten, of %d", stats.CollectedBytes, stats.BlobBytes)
		}

		time.Sleep(5 * time.Minute)
		var stored int64
		for _, extent := range r.Set.Extents(stream.Blobs) {
			stored += extent.Length
		}
		if stored > blobs*blobBytes*13/10 {
			t.Errorf("%d bytes are stored for %d", stored, blobs*blobBytes)
		}
	})
}

func TestOneCollectionMovesMoreSpansThanItCanPlanAtOnce(t *testing.T) {
	const rows, spansPerRow = 100, 100
	withBench(t, 0, trueTime, func(b *bench) {
		b.server.shared.CollectorMemory = collector.Memory{}
		r := b.open()
		key := func(row int, name string) []byte { return keys.AppendRow(fmt.Append(nil, "tenant/", row), name) }
		for row := range rows {
			b.must(r.runInternal("put", nil, func(tx partition.Tx) (err error) {
				spans := make([]stream.Span, spansPerRow)
				for i := 0; i < len(spans) && err == nil; i++ {
					spans[i], err = tx.WriteBlob(fmt.Append(nil, row, i))
				}
				tx.Put(key(row, "head"), partition.Row{Spans: spans})
				tx.Put(key(row, "snapshot"), partition.Row{Spans: spans})
				return err
			}))
		}
		r.Blobs.Roll()
		time.Sleep(time.Minute)
		liveBytes, written := r.Collector.LiveBytes(), r.Blobs.Written()
		b.must(r.Collector.Rewrite(b.Context(), func(stream.Extent) bool { return true }))
		if r.Collector.LiveBytes() != liveBytes || r.Blobs.Written() != 2*written {
			t.Errorf("%d live bytes became %d, and %d of %d were copied", liveBytes, r.Collector.LiveBytes(), r.Blobs.Written()-written, written)
		}
		for row := range rows {
			var moved partition.Row
			b.must(r.runInternal("get", nil, func(tx partition.Tx) (err error) {
				moved, _, err = tx.Get(key(row, "snapshot"))
				moved.Spans = slices.Clone(moved.Spans)
				return err
			}))
			for i := range spansPerRow {
				span := moved.Spans[i]
				if data, err := b.server.config.Streams.Read(b.Context(), nil, span, 0, span.Length); string(data) != fmt.Sprint(row, i) {
					t.Fatalf("span %d of row %d holds %q: %v", i, row, data, err)
				}
			}
		}
	})
}

func TestARangeIsWeighedThoughItsCollectionWaits(t *testing.T) {
	const blobBytes = 1 << 20
	withBench(t, 0, trueTime, func(b *bench) {
		b.must(b.server.shared.Collecting.Acquire(b.Context())) // As another range does while it rewrites its extents.
		r := b.open()
		for blobs := int64(1); blobs <= 2; blobs++ {
			b.must(r.runInternal("put", nil, func(tx partition.Tx) error {
				span, err := tx.WriteBlob(make([]byte, blobBytes))
				tx.Put(fmt.Append(nil, "tenant/", blobs), partition.Row{Spans: []stream.Span{span}})
				return err
			}))
			time.Sleep(6 * time.Second)
			if r.report(false).Weighed {
				t.Errorf("with %d blobs, an old count is reported as good", blobs)
			}
			if weights, err := r.weigh(b.Context()); err != nil || weights["tenant"]/blobBytes != blobs {
				t.Errorf("%d blobs weigh %v: %v", blobs, weights, err)
			}
			if report := r.report(false); !report.Weighed || report.BlobBytes/blobBytes != blobs {
				t.Errorf("%d blobs are reported as %+v", blobs, report)
			}
		}
	})
}

type unscannedRows struct {
	collectorRows
	t *testing.T
}

func (u unscannedRows) Sweep(context.Context, func([]byte, partition.Row) error, func() bool) error {
	u.t.Error("the rows were scanned")
	return nil
}

// The extents that are kept ready hold nothing, and nor do those that an earlier owner kept ready.
func TestARangeThatHasNeverHadABlobIsCountedWithoutAScan(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		unscanned := func(r *Range) *collector.Collector {
			return collector.New(collector.Config{Rows: unscannedRows{t: b.T}, Streams: b.server.config.Streams, Set: r.Set, Blobs: r.Blobs, Now: time.Now})
		}
		r := b.open()
		if time.Sleep(time.Minute); len(r.Blobs.Open()) == 0 {
			b.Fatal("no extent is kept ready")
		}
		b.must(unscanned(r).Count(b.Context()))
		b.must(unscanned(r).Collect(b.Context(), true))

		r.life.end(context.Canceled)
		next := firstRange
		next.Epoch++
		b.must(unscanned(b.openRange(next)).Count(b.Context()))
	})
}

// The next owner has written nothing, and all the extents that it has inherited are sealed.
func TestARangeCountsTheBlobsOfAnEarlierOwner(t *testing.T) {
	const blobBytes = 1 << 20
	withBench(t, 0, trueTime, func(b *bench) {
		b.must(b.server.shared.Collecting.Acquire(b.Context())) // A collection would count them too.
		r := b.open()
		b.must(r.runInternal("put", nil, func(tx partition.Tx) error {
			span, err := tx.WriteBlob(make([]byte, blobBytes))
			tx.Put([]byte("tenant/blob"), partition.Row{Spans: []stream.Span{span}})
			return err
		}))
		next := firstRange
		for range 3 {
			r.life.end(context.Canceled)
			next.Epoch++
			r = b.openRange(next)
			if weights, err := r.weigh(b.Context()); err != nil || weights["tenant"]/blobBytes != 1 {
				b.Errorf("the blob weighs %v: %v", weights, err)
			}
		}
	})
}

func TestANewOwnerOfManyBlobsSoonCollects(t *testing.T) {
	withBench(t, 0, trueTime, func(b *bench) {
		r, key, data := b.open(), keys.AppendRow([]byte("blob"), "head"), make([]byte, 2<<20)
		var spans []stream.Span
		for range 20 {
			b.must(r.runInternal("put", key, func(tx partition.Tx) error {
				span, err := tx.WriteBlob(data)
				spans = append(spans, span)
				tx.Put(key, partition.Row{Spans: spans})
				return err
			}))
		}
		b.release(r)

		next := firstRange
		next.Epoch++
		r = b.openRange(next)
		b.must(r.write(func(tx partition.Tx) { tx.Delete(key) }))
		if time.Sleep(3 * maintenance.TickInterval); r.Set.Lists(spans[0].Extent) {
			t.Error("an extent that no row needs is still listed")
		}
	})
}

// putBlobs stores so many blobs, each in a row of its own, and returns how long that took.
func (b *bench) putBlobs(r *Range, from, to int, content func(i int) []byte) time.Duration {
	began := time.Now()
	var clients errgroup.Group
	clients.SetLimit(128)
	for i := from; i < to; i++ {
		clients.Go(func() error {
			return r.runInternal("put", blobKey(i), func(tx partition.Tx) error {
				span, err := tx.WriteBlob(content(i))
				tx.Lock(keys.Boundary(blobKey(i)))
				tx.Put(blobKey(i), partition.Row{Spans: []stream.Span{span}})
				return err
			})
		})
	}
	b.must(clients.Wait())
	return time.Since(began)
}

func blobKey(i int) []byte { return keys.AppendRow(fmt.Append(nil, "tenant/", i), "head") }

// expectBlob returns where it lies.
func (b *bench) expectBlob(r *Range, i int, want []byte) (span stream.Span) {
	b.Helper()
	b.must(r.runInternal("get", nil, func(tx partition.Tx) error {
		row, _, err := tx.Get(blobKey(i))
		span = row.Spans[0]
		return err
	}))
	if data, err := b.server.config.Streams.Read(b.Context(), nil, span, 0, span.Length); !bytes.Equal(data, want) {
		b.Fatalf("blob %d has %d bytes that are not its own: %v", i, len(data), err)
	}
	return span
}

func numbered(i int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%04d ", i), 1000) }

func TestTheCollectorMovesSmallBlobsAsFastAsClientsWriteThem(t *testing.T) {
	const blobs = 4000
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		b.slowDisks(5 * time.Millisecond)
		written := b.putBlobs(r, 0, blobs, numbered)
		b.must(r.write(func(tx partition.Tx) {
			for i := 0; i < blobs; i += 2 {
				tx.Delete(blobKey(i))
			}
		}))
		r.Blobs.Roll()
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		b.must(r.Collector.Collect(b.Context(), true))
		if took, moved := time.Since(began), b.server.Stats().CollectedBytes/5000; moved < blobs/4 || took > written {
			t.Errorf("%d blobs were written in %s, and %d were moved in %s", blobs, written, moved, took)
		}
		for i := 1; i < blobs; i += 2 {
			b.expectBlob(r, i, numbered(i))
		}
	})
}

func TestTinyExtentsAreJoinedOnce(t *testing.T) {
	const blobs = 40
	withBench(t, 0, trueTime, func(b *bench) {
		r := b.open()
		for i := range blobs {
			b.putBlobs(r, i, i+1, numbered)
			r.Blobs.Roll() // As a move does.
		}
		time.Sleep(5 * time.Minute)
		extents := map[stream.ExtentID]bool{}
		for i := range blobs {
			extents[b.expectBlob(r, i, numbered(i)).Extent] = true
		}
		if listed, copied := len(r.Set.Extents(stream.Blobs)), b.server.Stats().CollectedBytes; len(extents) > 2 || listed > 8 || copied > blobs*5000 {
			t.Errorf("%d blobs lie in %d of %d extents, and %d bytes were copied", blobs, len(extents), listed, copied)
		}
	})
}
