package client

import (
	"slices"

	"strake/internal/buffer"
	"strake/internal/health"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// ReadIfCached is Read for a caller that must not wait. It reports false, and appends
// nothing, unless this node has a good replica whose bytes are in memory.
func (c *Client) ReadIfCached(dst []byte, span stream.Span, offset, length int64) (_ []byte, ok bool) {
	extent := c.locations.get(span.Extent)
	if extent == nil || offset < 0 || length <= 0 || length > span.Length-offset {
		return dst, false
	}
	own := slices.IndexFunc(extent.replicas, func(r replica) bool { return r.peer.Local() })
	request, skip, take := coveringBlocks(span, offset, length)
	if own < 0 || take < length || extent.replicas[own].health.AvoidedUntil(health.Read) > c.uptime() {
		return dst, false
	}
	var stored []byte
	extent.replicas[own].peer.Send(stream.ReadCached, request.AppendTo(nil), nil, func(reply rpc.Reply, _ error) { stored = reply.Keep() })
	if len(stored) == 0 {
		return dst, false
	}
	defer buffer.Put(stored)
	longer, err := extent.blocks(stored, request).AppendPayload(slices.Grow(dst, int(length)), int(skip), int(take))
	if err != nil { // Read will report the damage.
		return dst, false
	}
	c.counters.reads.Add(1)
	return longer, true
}
