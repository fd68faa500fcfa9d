package simulation

import (
	"context"
	"sync"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// firstHardSeed, added to another seed, gives each node a hard disk too.
const firstHardSeed = 4 * firstCodedSeed

// demoteEagerly has blob extents move to hard disks as soon as they are sealed. It keeps saying so, since an upgrade may not be finalized yet.
func (c *cluster) demoteEagerly() (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		var most int64
		for wait.Sleep(ctx, time.Second) == nil {
			status, err := ask(c, stream.Status, rpc.None{})
			if hard := status.HardDisks; err == nil && hard != nil {
				if hard.After > 0 {
					_, _ = ask(c, stream.SetHardAfter, 0)
				}
				c.count("KiB on hard disks", int(max(most, hard.HeldBytes)>>10-most>>10))
				most = max(most, hard.HeldBytes)
			}
		}
	})
	return func() { cancel(); asking.Wait() }
}
