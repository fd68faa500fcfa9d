//go:build slow

package slow

import (
	"slices"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

func TestOtherRangesAreServedThoughTheFirstAndTheCoordinatorsAreLost(t *testing.T) {
	const settling, outage = 15 * time.Second, 45 * time.Second // For the witnesses to be chosen, and for a copy of the accounts to run out.
	c := cluster.Start(t, cluster.Options{Racks: 5})
	must.Get(c.Clients().Queues.CreateQueue(t.Context(), "jobs", nil))
	c.JSON(nil, "balancer", "off")
	at := c.Locate("queue", "jobs")
	c.JSON(nil, "range", "split", at.Range, "--at", at.Key)
	first := c.AwaitHealthy().Ranges[0].Owner
	others := slices.DeleteFunc(c.IDs(admin.Frontend), func(id string) bool { return id == first })
	if at = c.Locate("queue", "jobs"); at.Owner == first {
		c.JSON(nil, "range", "move", at.Range, "--to", others[0])
	}
	time.Sleep(settling)

	c.Kill(c.IDs(admin.Coordinator)...)
	c.Kill(first)
	for began := time.Now(); time.Since(began) < outage; time.Sleep(time.Second) {
		for _, id := range others {
			_, err := c.ClientsVia(id, policy.RetryOptions{MaxRetries: -1}).Queues.NewQueueClient("jobs").EnqueueMessage(t.Context(), "served", nil)
			if err != nil {
				t.Fatalf("%s, after %s: %v", id, time.Since(began), err)
			}
		}
	}
}
