package simulation

import (
	"testing"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/known"
)

// The front-end stalls between the owner's answer and its first hold, and the blob is overwritten meanwhile.
func TestAReaderThatStallsBeforeItsFirstHoldKeepsItsBlob(t *testing.T) {
	scenario(t, 3, func(c *cluster) {
		const stall = 30 * time.Second
		time.Sleep(stream.HoldDuration) // A new leader deletes nothing.
		c.mustWriteWith(1, order{BlobBytes: 5000})
		reader, asked := c.fronts[1], time.Now()
		v := must(reader.read(c.ctx, 1, order{}))
		c.pushOut(1)
		if err := c.collectAll(); err != nil {
			c.Fatal(err)
		}
		time.Sleep(time.Until(asked.Add(stall)))
		defer reader.streams.Hold(c.ctx, []stream.ExtentID{v.lastSpan().Extent})()
		err := reader.readBlob(c.ctx, v, len(v.Spans)-1, asked)
		if err != nil && rpc.CodeOf(err) != rpc.NotFound {
			c.Fatal(err)
		}
		known.Bug(c, "small-hangs", err)
	})
}
