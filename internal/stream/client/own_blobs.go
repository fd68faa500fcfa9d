package client

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// ownBlobExtentBytes is large because every range must link every extent.
const ownBlobExtentBytes = 256 << 20

// OwnBlobs lets a front-end write bodies to extents of its own, which it lists
// only until they are sealed. By then the ranges that need one have linked it, or
// have HoldDuration in which to.
type OwnBlobs struct {
	client *Client
	ready  chan struct{}
	writer *BlobWriter
}

// OwnBlobs returns a writer that works while its Run does.
func (c *Client) OwnBlobs() *OwnBlobs { return &OwnBlobs{client: c, ready: make(chan struct{})} }

// Run takes the set over from this node's last run, and sheds sealed extents.
func (o *OwnBlobs) Run(ctx context.Context) error {
	id := stream.FirstFrontendSet | stream.SetID(xxhash.Sum64String(o.client.config.Self.ID)>>2)
	set, _, err := o.client.Acquire(ctx, stream.Owner{Set: id, Epoch: stream.Epoch(time.Now().UnixMilli())})
	if err != nil {
		return err
	}
	o.writer = set.OpenBlobs()
	close(o.ready)
	for rpc.Sleep(set.ctx, upkeepInterval) == nil {
		for _, extent := range set.Extents(stream.Blobs) {
			if extent.Sealed {
				set.Drop(extent.ID)
			}
		}
	}
	return context.Cause(set.ctx)
}

// Write durably stores a body, for some range to adopt.
func (o *OwnBlobs) Write(ctx context.Context, body []byte) (stream.Span, error) {
	select {
	case <-o.ready:
		return o.writer.Write(ctx, body)
	case <-ctx.Done():
		return stream.Span{}, rpc.Errorf(rpc.Unavailable, "the front-end has no extents yet")
	}
}
