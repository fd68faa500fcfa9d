package client

import (
	"context"
	"slices"
	"time"

	"strake/internal/buffer"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// A bulk append fails if its last replica takes this much longer than twice
	// the others did, or if the others take bulkTimeout.
	bulkLagAllowed = 250 * time.Millisecond
	bulkTimeout    = 8 * time.Second

	// maxAttempts bounds the extents that one write tries.
	maxAttempts = 4
)

// bulkAppend is a large append on its way to three replicas.
type bulkAppend struct {
	extent  *location
	blocks  []byte
	sentAt  time.Time
	answers chan bulkAnswer
}

type bulkAnswer struct {
	node string
	at   time.Time
	err  error
}

// asBlocks makes blocks that have no position yet.
func asBlocks(payload []byte) []byte {
	return stream.AppendBlocks(buffer.Get(int(stream.StoredBytes(int64(len(payload)))))[:0], payload, stream.Position{})
}

// sendBulk gives the result of asBlocks its position, and sends it. It never blocks or calls back,
// so a lock may order the calls to it.
func sendBulk(extent *location, offset int64, blocks []byte) bulkAppend {
	stream.MoveBlocks(blocks, stream.Position{}, stream.Position{Extent: extent.id(), Offset: offset})
	a := bulkAppend{extent, blocks, time.Now(), make(chan bulkAnswer, len(extent.replicas))}
	head := stream.AppendHeader{Extent: extent.id(), Offset: offset}.AppendTo(nil)
	for _, replica := range extent.replicas {
		replica.peer.Send(stream.AppendBulk, head, blocks, func(_ rpc.Reply, err error) {
			a.answers <- bulkAnswer{replica.node, time.Now(), err}
		})
	}
	return a
}

// awaitBulk returns nil once all three replicas have synced the append, and then
// recycles its blocks.
func (c *Client) awaitBulk(ctx context.Context, a bulkAppend) error {
	waitingFor := a.extent.nodes()
	deadline := a.sentAt.Add(bulkTimeout)
	for len(waitingFor) > 0 {
		answer, ok := wait.Within(ctx, a.answers, time.Until(deadline))
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !ok {
			answer = bulkAnswer{node: waitingFor[0], err: rpc.Errorf(rpc.Unknown, "too slow")}
		}
		if answer.err != nil {
			c.suspects.of(answer.node).blame(answer.err, c.uptime())
			return rpc.Errorf(rpc.Unavailable, "appending to extent %d on %s: %v", a.extent.id(), answer.node, answer.err)
		}
		waitingFor = slices.DeleteFunc(waitingFor, func(node string) bool { return node == answer.node })
		if len(waitingFor) == 1 && !slices.Contains(a.extent.tolerated, waitingFor[0]) {
			deadline = answer.at.Add(answer.at.Sub(a.sentAt) + bulkLagAllowed)
		}
	}
	buffer.Put(a.blocks)
	return nil
}
