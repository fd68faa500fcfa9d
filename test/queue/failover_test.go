package queue_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

func TestMessagesKeepTheirStateWhenTheirOwnerDies(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	f := newFixture(t, c)
	owner := c.Locate("queue", f.name).Owner
	others := slices.DeleteFunc(c.IDs(admin.Frontend), func(id string) bool { return id == owner })
	f.queue = c.ClientsVia(others[0], cluster.QuickRetries).Queues.NewQueueClient(f.name)

	f.put("hidden")
	hidden := f.receive(1, 3600)[0]
	f.put("deleted")
	deleted := f.receive(1, 3600)[0]
	must.Get(f.queue.DeleteMessage(t.Context(), *deleted.MessageID, *deleted.PopReceipt, nil))

	// Senders and receivers run through the failover. Nothing that they receive is
	// deleted or hidden for long, so everything that was acknowledged must be there after.
	var mu sync.Mutex
	var workers sync.WaitGroup
	var stop atomic.Bool
	acknowledged := map[string]bool{}
	for worker := range 4 {
		workers.Go(func() {
			for i := 0; !stop.Load(); i++ {
				text := fmt.Sprint(worker, "-", i)
				if _, err := f.queue.EnqueueMessage(t.Context(), text, nil); err == nil {
					mu.Lock()
					acknowledged[text] = true
					mu.Unlock()
				}
				_, _ = f.queue.DequeueMessage(t.Context(), &azqueue.DequeueMessageOptions{VisibilityTimeout: new(int32(1))}) // It may fail.
			}
		})
	}
	awaitMore := func() {
		mu.Lock()
		wanted := len(acknowledged) + 200
		mu.Unlock()
		c.Await("more messages to be sent", func() error {
			mu.Lock()
			defer mu.Unlock()
			if len(acknowledged) < wanted {
				return fmt.Errorf("%d of %d", len(acknowledged), wanted)
			}
			return nil
		})
	}
	awaitMore()
	c.Kill(owner)
	awaitMore()
	stop.Store(true)
	workers.Wait()

	seen := map[string]bool{}
	c.Await("every acknowledged message to be delivered", func() error {
		for batch := f.receive(32, 3600); len(batch) > 0; batch = f.receive(32, 3600) {
			for _, m := range batch {
				if seen[*m.MessageID] || *m.MessageText == "hidden" || *m.MessageText == "deleted" {
					t.Errorf("%s was delivered while hidden, or after its delete", *m.MessageText)
				}
				seen[*m.MessageID] = true
				delete(acknowledged, *m.MessageText)
			}
		}
		if len(acknowledged) > 0 {
			return fmt.Errorf("%d are missing", len(acknowledged))
		}
		return nil
	})
	must.Get(f.queue.DeleteMessage(t.Context(), *hidden.MessageID, *hidden.PopReceipt, nil))
}
