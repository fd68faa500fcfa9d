package backup

import (
	"context"
	"fmt"
	"sync"
	"time"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// byteCounter stands in for a cluster, and adds up the bytes of blobs that are sent to it.
type byteCounter struct{ total *int64 }

func (s byteCounter) Execute(_ context.Context, _ *partition.Command, request partition.Request) ([]byte, error) {
	*s.total += int64(len(request.Body))
	return nil, nil
}

// checkFits refuses a restore whose blobs alone need more room than the cluster has. The backup's
// size does not tell, since it holds garbage.
func (r *restore) checkFits(ctx context.Context) error {
	need, err := r.weigh(ctx)
	if err != nil {
		return err
	}
	var status stream.ClusterStatus
	err = persist(ctx, func(ctx context.Context) (err error) {
		status, err = stream.Status.Call(ctx, r.Leader, rpc.None{})
		return err
	})
	room := status.RoomOnAllDisks()
	if err == nil && status.FreeCapacityKnown && need > room {
		return fmt.Errorf("the blobs need %d MiB, and the cluster has room for %d MiB", need>>20, room>>20)
	}
	return err
}

// space is zero if the manager does not answer, since loading needs no leader.
func (r *restore) space(ctx context.Context) stream.Space {
	space, _ := stream.CheckSpace.CallWithin(ctx, time.Second, r.Leader, rpc.None{})
	return space
}

// awaitRoom keeps a restore from filling the SSDs faster than its blobs move on to hard disks.
func (r *restore) awaitRoom(ctx context.Context) error {
	for {
		if !r.space(ctx).Crowded {
			return nil
		}
		if err := wait.Sleep(ctx, time.Second); err != nil {
			return err
		}
	}
}

// awaitingRoom repeats a command while the SSDs are full, for a while.
type awaitingRoom struct{ partition.Executor }

func (a awaitingRoom) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	const timeout = time.Minute
	for began := time.Now(); ; {
		reply, err := a.Executor.Execute(ctx, command, request)
		if rpc.CodeOf(err) != rpc.Full || time.Since(began) > timeout || wait.Sleep(ctx, time.Second) != nil {
			return reply, err
		}
	}
}

// weigh also chooses the pools.
func (r *restore) weigh(ctx context.Context) (total int64, _ error) {
	r.Progress.begin("weighing", 0)
	usages := make([][]usage, len(r.ranges))
	err := r.examine(ctx, r.archive, r.plan, loadRequest{Weigh: true}, func(i int, reply loadReply) {
		total += reply.BlobBytes
		r.Progress.done.Add(reply.BlobBytes)
		if len(reply.Usage.Bytes) > 0 {
			usages[i] = append(usages[i], reply.Usage)
		}
	})
	pools, saved := choosePools(r.ranges, usages)
	r.state.Pools = pools
	return total - saved, err
}

// examine sends a request that writes nothing for each of a plan's ranges. It calls note for one reply at a time.
func (ws Workers) examine(ctx context.Context, a *Archive, p plan, request loadRequest, note func(rangeIndex int, reply loadReply)) error {
	var noting sync.Mutex
	var tasks []*task
	mappings := p.mappings(make([]catalog.Staging, len(p.names)))
	for i, source := range p.ranges {
		request := request
		request.Archive, request.Range, request.Mappings = a.access(), source, overlapping(mappings, source.Bounds)
		tasks = append(tasks, &task{run: func(ctx context.Context, worker rpc.Caller) error {
			return request.callUntilDone(ctx, worker, func(reply loadReply) error {
				noting.Lock()
				defer noting.Unlock()
				note(i, reply)
				return nil
			})
		}})
	}
	return ws.share(ctx, a, loadsPerNode, tasks)
}
