package hostile_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"
	"golang.org/x/sync/errgroup"

	"strake/test/cluster"
	"strake/test/must"
)

func TestAPageEndsByTheLengthOfItsJSONAndLosesNoEntity(t *testing.T) {
	const rows = 400
	clients := start(t).Clients()
	must.Get(clients.Tables.CreateTable(t.Context(), "rows", nil))
	table, names := clients.Tables.NewClient("rows"), []string{"RowKey"}
	var want, got []string
	var inserts []aztables.TransactionAction
	for i := range rows {
		want = append(want, fmt.Sprintf("%04d", i))
		inserts = append(inserts, aztables.TransactionAction{ActionType: aztables.TransactionTypeAdd, Entity: fmt.Appendf(nil, `{"PartitionKey":"p","RowKey":"%04d"}`, i)})
	}
	for batch := range slices.Chunk(inserts, 100) {
		must.Get(table.SubmitTransaction(t.Context(), batch, nil))
	}
	for i := range 120 {
		names = append(names, fmt.Sprint(strings.Repeat("n", 250), i))
	}
	pages := 0
	for pager := table.NewListEntitiesPager(&aztables.ListEntitiesOptions{Select: new(strings.Join(names, ","))}); pager.More(); pages++ {
		for _, entity := range must.Get(pager.NextPage(t.Context())).Entities {
			var keys struct{ RowKey string }
			must.Succeed(t, json.Unmarshal(entity, &keys))
			got = append(got, keys.RowKey)
		}
	}
	if pages < 2 || !slices.Equal(got, want) {
		t.Errorf("got %d entities of %d in %d pages", len(got), rows, pages)
	}
}

// Together the answers are several times what the front-end has for them.
func TestAReceiveHidesNoMessageThatThereIsNoMemoryToSend(t *testing.T) {
	const receivers, each = 16, 16
	c := start(t)
	clients := c.Clients()
	must.Get(clients.Queues.CreateQueue(t.Context(), "quotes", nil))
	for range receivers * each {
		must.Get(clients.Queues.NewQueueClient("quotes").EnqueueMessage(t.Context(), strings.Repeat(`"`, 64<<10), nil))
	}
	queue := c.ClientsVia(c.Nodes[0].ID, cluster.NoRetries).Queues.NewQueueClient("quotes")
	options := &azqueue.DequeueMessagesOptions{NumberOfMessages: new(int32(each)), VisibilityTimeout: new(int32(3600))}
	var received atomic.Int64
	var receiving errgroup.Group
	for range receivers {
		receiving.Go(func() error {
			for {
				response, err := queue.DequeueMessages(t.Context(), options)
				if received.Add(int64(len(response.Messages))); err == nil || !strings.Contains(err.Error(), "ServerBusy") {
					return err
				}
			}
		})
	}
	if err := receiving.Wait(); err != nil || received.Load() != receivers*each {
		t.Errorf("%d messages of %d were received: %v", received.Load(), receivers*each, err)
	}
}
