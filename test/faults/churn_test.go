package faults

import (
	"context"
	"encoding/base64"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
	"strake/internal/stream"
	"strake/test/cluster"
)

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // It never fails.
	return b
}

// inParallel runs each of n jobs, a few at a time.
func inParallel(t *testing.T, n int, job func(ctx context.Context, i int) error) {
	t.Helper()
	jobs, ctx := errgroup.WithContext(t.Context())
	jobs.SetLimit(8)
	for i := 0; i < n && ctx.Err() == nil; i++ {
		jobs.Go(func() error { return job(ctx, i) })
	}
	must(t, jobs.Wait())
}

func diskUse(c *cluster.Cluster) (size uint64) {
	for _, n := range c.With(admin.Extent) {
		_ = filepath.Walk(n.DataDir, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() { // Files come and go meanwhile.
				size += uint64(info.Size())
			}
			return nil
		})
	}
	return size
}

// Each pass overwrites a random half of the blobs, so that extents grow sparse
// and not just empty, and leaves garbage of every other kind too. No collector
// that spares running reads is instant, so while the churn lasts the disks may
// also hold the garbage of the last three passes.
func TestDiskUseLevelsOffUnderChurn(t *testing.T) {
	const (
		blobs, blobBytes, rows, rowBytes = 512, 256 << 10, 256, 16 << 10
		live                             = blobs*blobBytes + rows*rowBytes
		nodes, fixedPerNode              = 4, 128 << 20
		bound                            = live*stream.Replicas*3/2 + nodes*fixedPerNode

		passes, passesToLevelOff = 16, 8
		passTime                 = 7 * time.Second
		recentGarbage            = 3 * stream.Replicas * ((blobs/2+(blobs-rows)/4)*blobBytes + blobs*rowBytes)
	)
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: nodes})
	clients, bytes := c.Clients(), noise(blobs+passes+blobBytes)
	createParcels(t, clients)
	table, queue, text := clients.Tables.NewClient("parcels"), clients.Queues.NewQueueClient("parcels"), base64.StdEncoding.EncodeToString(bytes)[:rowBytes]
	var version [blobs]int
	for pass := range passes {
		began, scratch := time.Now(), fmt.Sprint("scratch", pass)
		_, err := clients.Blobs.CreateContainer(t.Context(), scratch, nil)
		must(t, err)
		inParallel(t, blobs, func(ctx context.Context, i int) (err error) {
			time.Sleep(time.Until(began.Add(passTime * time.Duration(i) / blobs)))
			if pass == 0 || rand.IntN(2) == 0 {
				version[i] = pass
				_, err = clients.Blobs.UploadBuffer(ctx, "parcels", fmt.Sprint(i), bytes[i+pass:][:blobBytes], nil)
			}
			switch {
			case err != nil:
			case i < rows:
				_, err = table.UpsertEntity(ctx, fmt.Appendf(nil, `{"PartitionKey":"%d","RowKey":"","Body":%q}`, i, text), nil)
			case i%4 == 0:
				_, err = clients.Blobs.UploadBuffer(ctx, scratch, fmt.Sprint(i), bytes[:blobBytes], nil)
			default:
				_, err = queue.EnqueueMessage(ctx, text, &azqueue.EnqueueMessageOptions{TimeToLive: new(int32(1))})
			}
			return err
		})
		_, err = clients.Blobs.DeleteContainer(t.Context(), scratch, nil)
		must(t, err)
		used := diskUse(c)
		if t.Logf("after pass %d the disks hold %s", pass, humanize.IBytes(used)); pass >= passesToLevelOff && used > bound+recentGarbage {
			t.Errorf("that is more than %s", humanize.IBytes(bound+recentGarbage))
		}
	}
	ended := time.Now()
	c.Await("the recent garbage to go", func() error { return expect(diskUse(c) <= bound, true) })
	t.Logf("%s later they held less than %s", time.Since(ended), humanize.IBytes(bound))
	inParallel(t, blobs, func(ctx context.Context, i int) error {
		got := make([]byte, blobBytes)
		if _, err := clients.Blobs.DownloadBuffer(ctx, "parcels", fmt.Sprint(i), got, nil); err != nil {
			return err
		}
		return expect(string(got) == string(bytes[i+version[i]:][:blobBytes]), true)
	})
}
