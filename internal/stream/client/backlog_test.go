package client

import (
	"context"
	"fmt"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/stream"
	"strake/test/known"
)

// Six servers each fill their window while one node takes 0.1 s over a sync. If that goes on, and the node is the only one
// of a third rack, some logs are refused again and again, and stop for over 10 s. It takes gigabytes to show that.
func TestManyServersWithFullWindowsShunNoSoundNode(t *testing.T) {
	const servers, recordBytes, hiccup = 6, 4 << 20, 100 * time.Millisecond
	defer debug.SetGCPercent(debug.SetGCPercent(10)) // Its garbage would take gigabytes.
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer stop()
		c := newCluster(ctx, t)
		c.do("cluster", []string{"a", "b", "c"})
		var clients []*Client
		var owners []*owner
		for i := range servers {
			name := fmt.Sprint("server", i)
			endpoint := c.listen(ctx, name)
			client := New(Config{Self: coordinator.Member{ID: name, Addr: name}, Endpoint: endpoint, Leader: endpoint.Peer(managerAddr), Log: quiet})
			go client.Run(ctx)
			clients = append(clients, client)
			for range sharedWindowBytes / recordBytes {
				id := stream.SetID(storySet + 1 + len(owners))
				c.must(c.streams.Relink(nil, []stream.SetID{id}))
				set, _, err := client.Acquire(ctx, stream.Owner{Set: id, Epoch: 1})
				c.must(err)
				o := &owner{set: set}
				o.log, _, err = set.ReplayLog(0, func([]byte) error { return nil })
				c.must(err)
				c.must(o.log.Secure(func(through uint64) { o.durable.Store(max(o.durable.Load(), through)) }))
				owners = append(owners, o)
			}
		}
		appendToAll := func(record []byte) {
			for _, o := range owners {
				o.sent = o.log.Append(nil, record)
			}
			for _, o := range owners {
				if outcome := o.await(); o.durable.Load() < o.sent {
					t.Fatal(outcome)
				}
			}
		}
		appendToAll([]byte("first"))

		c.nodes["c"].disk.SetLatency(hiccup)
		appendToAll(make([]byte, recordBytes))
		var symptom error
		for i, client := range clients {
			if left := client.Stats().LogSwitches; left > 0 {
				symptom = fmt.Errorf("the logs of server %d left %d sound extents", i, left)
			}
		}
		known.Bug(t, "full-windows", symptom)
	})
}
