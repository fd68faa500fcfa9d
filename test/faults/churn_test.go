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
	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
	"strake/internal/stream"
	"strake/test/cluster"
	"strake/test/margin"
	"strake/test/must"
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
	must.Succeed(t, jobs.Wait())
}

// diskUse is the size of the storage nodes' files, and of the journals among them.
func diskUse(c *cluster.Cluster) (size, journals uint64) {
	for _, n := range c.With(admin.Extent) {
		_ = filepath.Walk(n.DataDir, func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().IsRegular() { // Files come and go meanwhile.
				size += uint64(info.Size())
				if filepath.Base(filepath.Dir(path)) == "journal" {
					journals += uint64(info.Size())
				}
			}
			return nil
		})
	}
	return size, journals
}

// Each pass overwrites a random half of the blobs, so that extents grow sparse
// and not just empty, and leaves garbage of every other kind too. The bound holds
// while the churn lasts, and its fixed part includes the journal.
func TestDiskUseLevelsOffUnderChurn(t *testing.T) {
	const (
		blobs, blobBytes, rows, rowBytes = 512, 256 << 10, 256, 16 << 10
		live                             = blobs*blobBytes + rows*rowBytes
		nodes, fixedPerNode              = 4, 128 << 20
		bound                            = live*stream.Replicas*3/2 + nodes*fixedPerNode

		passes, passesToLevelOff = 16, 8
		passTime                 = 7 * time.Second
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
		must.Succeed(t, err)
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
		must.Succeed(t, err)
		used, journals := diskUse(c)
		t.Logf("after pass %d the disks hold %d MiB, %d of them in journals", pass, used>>20, journals>>20)
		if pass >= passesToLevelOff {
			margin.Note(t, "the disks' use in MiB", used>>20, bound>>20)
		}
		if pass >= passesToLevelOff && used > bound {
			t.Errorf("that is more than %d MiB", bound>>20)
		}
	}
	inParallel(t, blobs, func(ctx context.Context, i int) error {
		got := make([]byte, blobBytes)
		if _, err := clients.Blobs.DownloadBuffer(ctx, "parcels", fmt.Sprint(i), got, nil); err != nil {
			return err
		}
		return expect(string(got) == string(bytes[i+version[i]:][:blobBytes]), true)
	})
}
