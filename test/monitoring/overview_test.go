package monitoring_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/admin/dashboard"
	"strake/test/harness"
	"strake/test/must"
)

func TestTheHottestKeysCountRequestsAndNotTheirCost(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		tables := c.Clients().Tables
		must.Get(tables.CreateTable(t.Context(), "rows", nil))
		rows, large := tables.NewClient("rows"), `{"PartitionKey":"written","RowKey":"r"`
		for i := range 16 {
			large += fmt.Sprintf(`,"P%d":"%s"`, i, strings.Repeat("x", 30_000))
		}
		must.Get(rows.AddEntity(t.Context(), []byte(`{"PartitionKey":"read","RowKey":"r"}`), nil))
		repeat(t, 50, func(ctx context.Context) error { return failure(rows.GetEntity(ctx, "read", "r", nil)) })
		repeat(t, 5, func(ctx context.Context) error { return failure(rows.UpsertEntity(ctx, []byte(large+"}"), nil)) })
		time.Sleep(5 * time.Second)
		hot := overview(t, c).HotKeys
		is := func(i int, key string, rate float64) bool {
			return i < len(hot) && strings.HasSuffix(hot[i].Key, key) && math.Abs(hot[i].RequestsPerSecond/rate-1) < 0.1
		}
		if !is(0, "/read", 50) || !is(1, "/written", 5) {
			t.Errorf("got %+v", hot)
		}
	})
}

func TestANewLeaderCallsNoNodeDownThatItHasYetToHear(t *testing.T) {
	for seed := range uint64(3) {
		harness.Run(t, harness.Options{Seed: seed}, func(t *testing.T, c *harness.Cluster) {
			jobs := c.Clients().Queues.NewQueueClient("jobs")
			must.Get(jobs.Create(t.Context(), nil))
			repeat(t, 5, func(ctx context.Context) error { return failure(jobs.EnqueueMessage(ctx, "job", nil)) })
			c.Kill("c1", "c2")
			time.Sleep(10 * time.Second)
			for _, id := range c.IDs(admin.Extent) { // A node takes a while to say what it holds.
				c.Disk(id).SetLatency(time.Duration(1+seed*300) * time.Millisecond)
			}
			c.Start("c1")
			c.Start("c2")
			for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(20 * time.Millisecond) {
				status, err := c.Admin.Status(t.Context())
				if err != nil {
					continue
				}
				isDown := func(n admin.NodeStatus) bool { return n.IsStorage() && n.State == admin.Down }
				if status.Verdict.Level == admin.Critical || slices.ContainsFunc(status.Nodes, isDown) || strings.Contains(fmt.Sprint(status.Verdict), "short of copies") {
					t.Fatalf("seed %d: %+v", seed, status.Verdict)
				}
			}
			c.AwaitHealthy()
		})
	}
}

func awaitEvent(t *testing.T, c *harness.Cluster, text string) {
	t.Helper()
	c.Await("the event "+text, func() error {
		events := overview(t, c).Events
		if !slices.ContainsFunc(events, func(e dashboard.Event) bool { return strings.Contains(e.Text+": "+e.Reason, text) }) {
			return fmt.Errorf("got %+v", events)
		}
		return nil
	})
}

func TestALostLeaderAndALostMajorityAreEventsThoughNobodyWatched(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		first := c.Leader()
		c.Kill(first)
		second := c.Leader()
		time.Sleep(5 * time.Second)
		c.Kill(second)
		time.Sleep(10 * time.Second)
		c.Start(first)
		c.Start(second)
		c.AwaitHealthy()
		awaitEvent(t, c, fmt.Sprintf("%s has become the leader in place of %s: %[2]s does not answer", second, first))
		awaitEvent(t, c, "the coordinators lost their majority: c3 got no answer from c1, c2")
	})
}

func TestACoordinatorThatGoesAndComesBackMakesTwoEvents(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		follower := slices.DeleteFunc(c.IDs(admin.Coordinator), func(id string) bool { return id == c.Leader() })[0]
		overview(t, c)
		c.Kill(follower)
		awaitEvent(t, c, "the coordinator "+follower+" has stopped answering")
		c.Start(follower)
		awaitEvent(t, c, "the coordinator "+follower+" answers again")
	})
}

func TestDataIsCalledSafeOnlyOnceRepairHasFinished(t *testing.T) {
	harness.Run(t, harness.Options{}, func(t *testing.T, c *harness.Cluster) {
		blobs := c.Clients().Blobs
		must.Get(blobs.CreateContainer(t.Context(), "papers", nil))
		must.Get(blobs.UploadBuffer(t.Context(), "papers", "deed", make([]byte, 1<<20), nil))
		nodes := must.Get(c.Admin.Status(t.Context())).Nodes
		lost := nodes[slices.IndexFunc(nodes, func(n admin.NodeStatus) bool { return n.Replicas > 0 && n.ID != "n1" })].ID
		c.Kill(lost)
		var steps []string
		c.Await("the end of repair", func() error {
			status := must.Get(c.Admin.Status(t.Context()))
			for _, cause := range status.Verdict.Causes {
				if cause.Code != "nodes-down" {
					continue
				}
				steps = slices.Compact(append(steps, cause.Next))
				if finished := status.Node(lost).Replicas+status.Extents.UnderReplicated == 0; finished != strings.Contains(cause.Next, "all data is safe") {
					t.Fatalf("with %+v it says: %s", status.Extents, cause.Next)
				} else if finished {
					return nil
				}
			}
			return fmt.Errorf("the verdict is %+v", status.Verdict)
		})
		if len(steps) != 2 || !strings.HasPrefix(steps[0], "No data is lost") || !strings.Contains(steps[1], "strake node remove "+lost) {
			t.Errorf("the next steps were %q", steps)
		}
		awaitEvent(t, c, "repair has finished: every replica of node "+lost)
	})
}
