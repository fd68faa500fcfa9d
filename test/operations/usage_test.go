package operations_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"strake/internal/admin"
	"strake/internal/admin/usage"
	"strake/internal/partition"
	"strake/test/cluster"
	"strake/test/must"
)

func TestUsageListsTheLargestThoughTheyAreIdle(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	ctx, own, content := t.Context(), c.Clients(), make([]byte, 1<<20)
	must.Get(rand.NewChaCha8([32]byte{}).Read(content))
	fill := func(clients cluster.Clients, container string, blobs int) {
		must.Get(clients.Blobs.CreateContainer(ctx, container, nil))
		for i := range blobs {
			must.Get(clients.Blobs.UploadBuffer(ctx, container, fmt.Sprint(i), content, nil))
		}
	}
	fill(own, "papers", 6)
	fill(own, "papers-2", 2)
	fill(c.Connect(c.NewAccount("hoarder"), cluster.QuickRetries), "attic", 4)
	must.Get(own.Tables.CreateTable(ctx, "Parcels", nil))
	must.Get(own.Queues.CreateQueue(ctx, "jobs", nil))
	for i := range 10 {
		must.Get(own.Tables.NewClient("Parcels").AddEntity(ctx, fmt.Appendf(nil, `{"PartitionKey":"p","RowKey":"%d","A":"%x"}`, i, content[i<<14:][:10_000]), nil))
		must.Get(own.Queues.NewQueueClient("jobs").EnqueueMessage(ctx, fmt.Sprintf("%x", content[i<<14:][:2000]), nil))
	}
	// One range lies wholly in the first container, and two are shared.
	at := must.Get(c.Admin.Resolve(ctx, c.Account, admin.BlobKey("papers", "2"), admin.BlobKey("papers", "4")))
	must.Get(partition.Split.Call(ctx, c.Admin.Leader, partition.SplitRequest{Range: 1, At: at}))

	await := func(accounts int, want []string, args ...string) {
		c.Await("the sizes", func() error {
			var report struct {
				usage.Largest
				Accounts []usage.Line
			}
			c.JSON(&report, append([]string{"usage"}, args...)...)
			var got []string
			for _, h := range report.Resources {
				got = append(got, fmt.Sprint(h.Service, " ", h.Resource, " ", h.StoredBytes>>20))
			}
			if !slices.Equal(got, want) || report.UnweighedRanges > 0 || len(report.Accounts) != accounts || report.Accounts[0].Bytes == 0 {
				return fmt.Errorf("got %q of %+v", got, report)
			}
			return nil
		})
	}
	await(2, []string{"blob papers 6", "blob attic 4", "blob papers-2 2", "table parcels 0", "queue jobs 0"})
	await(1, []string{"blob attic 4"}, "--account", "hoarder")
	await(1, []string{"blob papers 6", "blob papers-2 2", "table parcels 0", "queue jobs 0"}, "--account", c.Account)
	if _, err := c.Run("usage", "--account", "hoardre"); err == nil {
		t.Error("an account that does not exist has a usage")
	}
	if text := must.Get(c.Run("usage")); !strings.Contains(strings.Join(strings.Fields(text), " "), "hoarder attic container 4") {
		t.Error(text)
	}
}
