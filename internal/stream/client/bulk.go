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

	// A table goes out in pieces of whole blocks, so it reads back as one span.
	// Log syncs wait behind whatever the disk was given, so the pieces are small,
	// and go one at a time unless somebody is waiting for the table.
	tablePieceBytes       = 64 * stream.BlockPayloadBytes
	hurriedPiecesInFlight = 16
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

func asBlocks(payload []byte) []byte {
	return stream.AppendBlocks(buffer.Get(int(stream.StoredBytes(int64(len(payload)))))[:0], payload)
}

// sendBulk never blocks or calls back, so a lock may order the calls to it.
func sendBulk(extent *location, offset int64, blocks []byte) bulkAppend {
	a := bulkAppend{extent, blocks, time.Now(), make(chan bulkAnswer, len(extent.replicas))}
	head := stream.AppendHeader{Extent: extent.extent.ID, Offset: offset}.AppendTo(nil)
	for _, replica := range extent.replicas {
		replica.peer.Send(stream.AppendBulk, head, blocks, func(_ rpc.Reply, err error) {
			a.answers <- bulkAnswer{replica.node, time.Now(), err}
		})
	}
	return a
}

// await returns nil once all three replicas have synced the append, and then
// recycles its blocks.
func (c *Client) await(ctx context.Context, a bulkAppend) error {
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
			c.blame(answer.node, answer.err)
			return rpc.Errorf(rpc.Unavailable, "appending to extent %d on %s: %v", a.extent.extent.ID, answer.node, answer.err)
		}
		waitingFor = slices.DeleteFunc(waitingFor, func(node string) bool { return node == answer.node })
		if len(waitingFor) == 1 && !slices.Contains(a.extent.tolerated, waitingFor[0]) {
			deadline = answer.at.Add(answer.at.Sub(a.sentAt) + bulkLagAllowed)
		}
	}
	buffer.Put(a.blocks)
	return nil
}

// blame shuns a node for a failed append, unless it was only the extent that was closed.
func (c *Client) blame(node string, err error) {
	if code := rpc.CodeOf(err); code != rpc.Fenced && code != rpc.NotFound && code != rpc.Stale {
		c.roster.shun(node)
	}
}

// WriteTable stores payload as a Rows extent of its own, to be read as the span
// from offset 0. The extent is sealed by the next commit.
func (s *Set) WriteTable(ctx context.Context, payload []byte, hurried func() bool) (id stream.ExtentID, err error) {
	for range maxAttempts {
		var extent *location
		if extent, err = s.allocate(ctx, stream.Rows, nil); err != nil {
			break
		}
		id = extent.extent.ID
		if err = s.client.fill(ctx, extent, payload, hurried); err == nil {
			s.client.counters.rowBytes.Add(int64(len(payload)))
			s.seal(id, stream.StoredBytes(int64(len(payload))))
			return id, nil
		}
		s.Drop(id)
	}
	return 0, err
}

func (c *Client) fill(ctx context.Context, extent *location, payload []byte, hurried func() bool) error {
	var inFlight []bulkAppend
	var offset int64
	for len(payload) > 0 || len(inFlight) > 0 {
		if len(payload) > 0 && (len(inFlight) == 0 || len(inFlight) < hurriedPiecesInFlight && hurried()) {
			n := min(len(payload), tablePieceBytes)
			blocks := asBlocks(payload[:n])
			inFlight = append(inFlight, sendBulk(extent, offset, blocks))
			payload, offset = payload[n:], offset+int64(len(blocks))
			continue
		}
		if err := c.await(ctx, inFlight[0]); err != nil {
			return err
		}
		inFlight = inFlight[1:]
	}
	return nil
}
