package harness_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"

	"strake/internal/admin"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/test/cluster"
	"strake/test/harness"
	"strake/test/must"
)

// The first node stays up, since it serves the clients.
func TestNoMessageComesBackEarlyAmidSlowLinksElectionsAndMoves(t *testing.T) {
	harness.Run(t, harness.Options{}, func(t *testing.T, c *harness.Cluster) {
		ctx, random, servers := t.Context(), rand.New(rand.NewPCG(0, 1)), c.IDs(admin.Partition)
		var starts [][]byte
		var over atomic.Bool
		var receiving sync.WaitGroup
		defer receiving.Wait()
		defer over.Store(true)
		for i := range 6 {
			name := fmt.Sprint("jobs", i)
			queue := c.ClientsVia(servers[0], cluster.NoRetries).Queues.NewQueueClient(name)
			must.Get(queue.Create(ctx, nil))
			must.Get(queue.EnqueueMessage(ctx, "a", nil))
			starts = append(starts, []byte(c.Account+"/queue/"+name))
			receiving.Go(func() {
				time.Sleep(time.Duration(i) * 700 * time.Millisecond)
				receiveAgainAndAgain(t, queue, &over)
			})
		}
		must.Succeed(t, c.Admin.ScatterAt(ctx, starts))
		for range 20 {
			slowHeartbeats(c, random)
			if victims := append([]string{c.Leader()}, servers[1:]...); random.IntN(5) < 3 {
				id := victims[random.IntN(len(victims))]
				c.Kill(id)
				c.Start(id)
			}
			time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
			for range 3 {
				tryToReshape(ctx, c, random, starts)
			}
		}
	})
}

// receiveAgainAndAgain times a message from before one receive until the answer of the next, which can only overstate how long it was hidden.
func receiveAgainAndAgain(t *testing.T, queue *azqueue.QueueClient, over *atomic.Bool) {
	const timeout = 4 * time.Second
	var last time.Time
	deliveries := 0
	for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
		sent := time.Now()
		got, err := queue.DequeueMessage(t.Context(), &azqueue.DequeueMessageOptions{VisibilityTimeout: new(int32(timeout.Seconds()))})
		if err != nil || len(got.Messages) == 0 {
			continue
		}
		if hidden := time.Since(last); hidden < timeout {
			t.Errorf("a message was hidden for only %s", hidden)
		}
		last, deliveries = sent, deliveries+1
		time.Sleep(time.Until(sent.Add(timeout - 100*time.Millisecond)))
	}
	if deliveries < 5 {
		t.Errorf("a message was delivered only %d times", deliveries)
	}
}

// slowHeartbeats delays some directions of the links between the servers and the coordinators, and mends all others.
func slowHeartbeats(c *harness.Cluster, random *rand.Rand) {
	draw := func() time.Duration { return time.Duration(random.IntN(3)/2*random.IntN(700)) * time.Millisecond }
	delays := map[[2]string]time.Duration{}
	for _, server := range c.With(admin.Partition) {
		out, back := draw(), draw()
		for _, coordinator := range c.With(admin.Coordinator) {
			delays[[2]string{server.Addr, coordinator.Addr}], delays[[2]string{coordinator.Addr, server.Addr}] = out, back
		}
	}
	c.Network.SetLatency(func(from, to string) time.Duration { return delays[[2]string{from, to}] + 500*time.Microsecond })
}

// tryToReshape asks for a merge, splits or a move, which the faults may prevent.
func tryToReshape(ctx context.Context, c *harness.Cluster, random *rand.Rand, starts [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	status, err := partition.Status.Call(ctx, c.Admin.Leader, rpc.None{})
	if err != nil {
		return
	}
	id, servers := status.Ranges[random.IntN(len(status.Ranges))].ID, c.IDs(admin.Partition)
	switch random.IntN(5) {
	case 0:
		_, _ = partition.Merge.Call(ctx, c.Admin.Leader, id)
	case 1:
		_ = c.Admin.ScatterAt(ctx, starts)
	default:
		_, _ = partition.Move.Call(ctx, c.Admin.Leader, partition.MoveRequest{Range: id, To: servers[random.IntN(len(servers))]})
	}
}
