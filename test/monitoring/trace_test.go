package monitoring_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/traffic"
	"strake/test/cluster"
	"strake/test/harness"
	"strake/test/must"
)

func TestASlowRequestIsBlamedOnItsCause(t *testing.T) {
	const delay = 40 * time.Millisecond
	slowLinks := func(c *harness.Cluster, isSlow func(from, to string) bool) {
		ids := map[string]string{}
		for _, n := range c.With(admin.Extent) {
			ids[n.Addr] = n.ID
		}
		c.Network.SetLatency(func(from, to string) time.Duration {
			if ids[from] != "" && ids[to] != "" && isSlow(ids[from], ids[to]) {
				return delay
			}
			return time.Millisecond / 2
		})
	}
	for stage, harm := range map[string]func(c *harness.Cluster, frontend, owner string){
		"disk": func(c *harness.Cluster, _, _ string) {
			for _, id := range c.IDs(admin.Extent) {
				c.Disk(id).SetLatency(delay)
			}
		},
		"log": func(c *harness.Cluster, frontend, owner string) {
			slowLinks(c, func(from, to string) bool { return from == owner && to != frontend })
		},
		"network": func(c *harness.Cluster, frontend, owner string) {
			slowLinks(c, func(from, to string) bool { return from == frontend && to == owner })
		},
		// The news of the death is delayed, or the failover would take no longer than the write that follows it.
		"retry": func(c *harness.Cluster, _, owner string) {
			coordinators := map[string]bool{}
			for _, n := range c.With(admin.Coordinator) {
				coordinators[n.Addr] = true
			}
			c.Network.SetLatency(func(_, to string) time.Duration {
				if coordinators[to] {
					return delay
				}
				return time.Millisecond / 2
			})
			c.Kill(owner)
		},
		"owner": func(c *harness.Cluster, _, owner string) { c.Isolate(owner) },
	} {
		t.Run(stage, func(t *testing.T) {
			harness.Run(t, harness.Options{}, func(t *testing.T, c *harness.Cluster) {
				frontend, owner, put := queueAtAnotherNode(t, c)
				poll := watch(c, traffic.Filter{Name: traffic.Name{Resource: "jobs"}})
				harm(c, frontend, owner)
				put()
				got := poll()
				if len(got) != 1 || got[0].StageMillis[stage] < got[0].Millis/2 || got[0].Frontend != frontend || got[0].Operation != "PutMessage" || got[0].Range != 1 {
					t.Fatalf("got %+v", got)
				}
				if got[0].Owner != owner {
					t.Errorf("it names the owner %s, want %s", got[0].Owner, owner)
				}
			})
		})
	}
}

func TestACrowdWaitsForCredit(t *testing.T) {
	harness.Run(t, harness.Options{}, func(t *testing.T, c *harness.Cluster) {
		_, _, put := queueAtAnotherNode(t, c)
		for _, id := range c.IDs(admin.Extent) {
			c.Disk(id).SetLatency(40 * time.Millisecond)
		}
		var crowd sync.WaitGroup
		for range 400 {
			crowd.Go(put)
		}
		crowd.Wait()
		var slowest []traffic.Record
		for _, answer := range frontends(c).Reports(t.Context()) {
			slowest = append(slowest, answer.Value.Slowest...)
		}
		if !slices.ContainsFunc(slowest, func(r traffic.Record) bool { return r.StageMillis["credit"] > 20 }) {
			t.Errorf("got %+v", slowest)
		}
	})
}

// queueAtAnotherNode returns a function that puts a message, through a front-end that is not on the owner's node.
func queueAtAnotherNode(t *testing.T, c *harness.Cluster) (frontend, owner string, put func()) {
	owner = must.Get(c.Admin.Status(t.Context())).Ranges[0].Owner
	frontend = slices.DeleteFunc(c.IDs(admin.Frontend), func(id string) bool { return id == owner })[0]
	jobs := c.ClientsVia(frontend, cluster.QuickRetries).Queues.NewQueueClient("jobs")
	must.Get(jobs.Create(t.Context(), nil))
	return frontend, owner, func() { must.Get(jobs.EnqueueMessage(t.Context(), "job", nil)) }
}

func frontends(c *harness.Cluster) *admin.Frontends {
	return admin.NewFrontends(c.Admin.Endpoint, c.Nodes, c.With(admin.Frontend))
}

func watch(c *harness.Cluster, filter traffic.Filter) func() []traffic.Record {
	poll := frontends(c).Watch(filter)
	poll(context.Background())
	return func() []traffic.Record {
		records, _ := poll(context.Background())
		return records
	}
}
