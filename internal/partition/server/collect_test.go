package server

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
)

func TestBlobsThatAreOverwrittenQuicklyAreSeldomRewrittenAndThenTheirSpaceReturns(t *testing.T) {
	const blobs, blobBytes, overwrites = 16, 2 << 20, 48
	withBench(t, 0, trueTime, func(b *bench) {
		r, data, random := b.open(), make([]byte, blobBytes), rand.New(rand.NewPCG(1, 2))
		put := func(blob int) {
			key := keys.AppendRow(fmt.Append(nil, "blob", blob), "head")
			b.must(r.runOwn("put", key, func(tx partition.Tx) error {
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
		for _, extent := range r.set.Extents(stream.Blobs) {
			stored += extent.Length
		}
		if stored > blobs*blobBytes*13/10 {
			t.Errorf("%d bytes are stored for %d", stored, blobs*blobBytes)
		}
	})
}
