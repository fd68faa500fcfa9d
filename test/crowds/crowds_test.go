package crowds

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"

	"strake/internal/admin"
	"strake/internal/wait"
	"strake/test/cluster"
	"strake/test/harness"
	"strake/test/margin"
	"strake/test/must"
)

const syncTime = 100 * time.Millisecond

func slowDownDisks(c *harness.Cluster) {
	for _, id := range c.IDs(admin.Extent) {
		c.Disk(id).SetLatency(syncTime)
	}
}

func noise(n int) []byte {
	b := make([]byte, n)
	must.Get(rand.NewChaCha8([32]byte{}).Read(b))
	return b
}

// untilEnough has each client repeat try, with a pause after a failure. It returns how many tries
// succeeded, and how long that took, once there are enough or the time is up.
func untilEnough(clients, enough int, limit time.Duration, try func(ctx context.Context, client, done int) error) (int, time.Duration) {
	ctx, stop := context.WithTimeout(context.Background(), limit)
	defer stop()
	var crowd sync.WaitGroup
	var succeeded atomic.Int64
	began := time.Now()
	for client := range clients {
		crowd.Go(func() {
			for done := 0; ctx.Err() == nil; {
				if try(ctx, client, done) != nil {
					_ = wait.Sleep(ctx, time.Second) // The loop sees the end of ctx.
				} else if done++; succeeded.Add(1) == int64(enough) {
					stop()
				}
			}
		})
	}
	crowd.Wait()
	return int(succeeded.Load()), time.Since(began)
}

func TestACrowdOfUploadsEndsOneAfterAnother(t *testing.T) {
	for name, tc := range map[string]struct{ clients, bytes, enough int }{
		"of one chunk":  {300, 2 << 20, 30},
		"of two chunks": {100, 5 << 20, 12},
	} {
		t.Run(name, func(t *testing.T) {
			harness.Run(t, harness.Options{Racks: 3, NoEncryption: true}, func(t *testing.T, c *harness.Cluster) {
				id := c.IDs(admin.Frontend)[0]
				must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "scans", nil))
				container, body := c.ClientsVia(id, cluster.NoRetries).Blobs.ServiceClient().NewContainerClient("scans"), noise(tc.bytes)
				slowDownDisks(c)
				before := c.Disk(id).UsedBytes()
				succeeded, took := untilEnough(tc.clients, tc.enough, 20*time.Second, func(ctx context.Context, client, done int) error {
					_, err := container.NewBlockBlobClient(fmt.Sprint(client, "-", done)).Upload(ctx, streaming.NopCloser(bytes.NewReader(body)), nil)
					return err
				})
				stored := (c.Disk(id).UsedBytes() - before) / int64(tc.bytes)
				margin.Note(t, "the uploads' worth that a disk took", stored, 2*int64(tc.enough))
				if succeeded < tc.enough || stored > 2*int64(tc.enough) {
					t.Errorf("%d uploads succeeded in %v, and a disk took %d uploads' worth", succeeded, took, stored)
				}
				time.Sleep(time.Minute) // The chunks of the others are given up.
			})
		})
	}
}

// A write that comes during a sync waits for that one too. That is no queue, and fewer in flight would wait as long.
func TestSlowSyncsAreSharedByManyWrites(t *testing.T) {
	for _, size := range []int{500, 10_000, 63_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			harness.Run(t, harness.Options{Racks: 3, NoEncryption: true}, func(t *testing.T, c *harness.Cluster) {
				const clients, enough = 100, 600
				tables := c.Clients().Tables
				must.Get(tables.CreateTable(t.Context(), "permits", nil))
				table, text := tables.NewClient("permits"), noise(size/4)
				write := func(ctx context.Context, client, done int) error {
					_, err := table.UpsertEntity(ctx, fmt.Appendf(nil, `{"PartitionKey":"%d","RowKey":"r","A":"%x","B":"%[2]x"}`, client, text), nil)
					return err
				}
				slowDownDisks(c)
				untilEnough(1, 20, time.Minute, write)
				succeeded, took := untilEnough(clients, enough, 20*time.Second, write)
				margin.Note(t, "the time for all the writes", took, 6*time.Second)
				if succeeded < enough || took > 6*time.Second {
					t.Errorf("%d writes succeeded in %v", succeeded, took)
				}
			})
		})
	}
}
