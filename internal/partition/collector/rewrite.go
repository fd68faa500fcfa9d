package collector

import (
	"context"

	"strake/internal/rpc"
	"strake/internal/stream"
)

// Rewrite moves the range's blobs out of the wanted extents that are sealed at present, however little that wastes.
// The next collection drops those extents.
func (c *Collector) Rewrite(ctx context.Context, wanted func(stream.Extent) bool) error {
	old := map[stream.ExtentID]bool{}
	for _, extent := range c.config.Set.Extents(stream.Blobs) {
		old[extent.ID] = extent.Sealed && wanted(extent)
	}
	for more := true; more; {
		err := c.collect(ctx, true, func(ctx context.Context, used []extentUse, _ recentWrites) (bool, error) {
			chosen := chooseOld(used, old)
			more = len(chosen) > 0
			if streams := c.config.Streams; more && (streams.Full() || mayFill(used, chosen, streams.FreeCapacityBytes())) {
				return false, rpc.Errorf(rpc.Full, "the cluster has too little room to write the range's blobs again")
			}
			return c.empty(ctx, chosen, false)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// chooseOld takes out of old as many extents as one collection may empty.
func chooseOld(used []extentUse, old map[stream.ExtentID]bool) map[stream.ExtentID]bool {
	chosen := map[stream.ExtentID]bool{}
	var copied int64
	for _, use := range used {
		if old[use.id] && copied < maxEvacuationBytes {
			chosen[use.id], old[use.id], copied = true, false, copied+use.live
		}
	}
	return chosen
}
