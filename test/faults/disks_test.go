package faults

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/chaos/nemesis"
	"strake/internal/fault"
	"strake/internal/local"
	"strake/internal/node"
	"strake/test/cluster"
)

func TestDisksGoBad(t *testing.T) {
	t.Parallel()
	for _, target := range []nemesis.Target{nemesis.LogReplica, nemesis.Leader} {
		t.Run(string(target), func(t *testing.T) {
			kinds := []nemesis.Kind{nemesis.OldDisk, nemesis.TornTail, nemesis.FlippedBits, nemesis.FailedSync, nemesis.FullDisk, nemesis.EmptyDisk}
			tr := begin(t, startCluster(t, 5), 8, kinds...)
			for _, kind := range kinds {
				tr.play(nemesis.Fault{Kind: kind, Target: target, Hold: 3 * time.Second})
			}
		})
	}
}

func TestFullClusterStillReadsAndDeletes(t *testing.T) {
	c := startCluster(t, 4)
	ctx, clients, once := t.Context(), c.Clients(), c.ClientsVia("r1n1", cluster.NoRetries)
	createParcels(t, clients)
	setDisks := func(state fault.State) {
		for _, id := range c.IDs(admin.Extent) {
			config, err := node.LoadConfig(filepath.Join(c.Dir, id, local.ConfigFile))
			must(t, err)
			must(t, fault.Set(config.FaultFile, state))
		}
	}
	awaitWrites := func(want int) {
		c.Await("writes to be answered with "+http.StatusText(want), func() error {
			return expect(writeToEach(ctx, once), [3]int{want, want, want})
		})
	}
	setDisks(fault.State{LowOnSpace: true})
	awaitWrites(http.StatusServiceUnavailable)

	table, queue := clients.Tables.NewClient("parcels"), clients.Queues.NewQueueClient("parcels")
	received, err := queue.DequeueMessage(ctx, nil)
	must(t, err)
	must(t, expect([5]int{
		statusOf(table.GetEntity(ctx, "depot", "parcel", nil)),
		statusOf(clients.Blobs.DownloadBuffer(ctx, "parcels", "new", make([]byte, 64<<10), nil)),
		statusOf(table.DeleteEntity(ctx, "depot", "parcel", nil)),
		statusOf(clients.Blobs.DeleteBlob(ctx, "parcels", "new", nil)),
		statusOf(queue.DeleteMessage(ctx, *received.Messages[0].MessageID, *received.Messages[0].PopReceipt, nil)),
	}, [5]int{200, 200, 200, 200, 200}))

	setDisks(fault.State{})
	awaitWrites(http.StatusOK)
	c.AwaitVerified()
}
