//go:build slow

package slow

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"strake/test/cluster"
	"strake/test/must"
)

// It lasts longer than the time between a coordinator's purges of old files.
func TestShortageOfDescriptorsOnEveryNodeLeavesNoHarm(t *testing.T) {
	const shortage = 35 * time.Second
	c := cluster.Start(t, cluster.Options{})
	ledger := cluster.NewLedger(c)
	ledger.Record()
	blobs, limits := c.Clients().Blobs, map[int]*unix.Rlimit{}
	_, err := blobs.CreateContainer(t.Context(), "meanwhile", nil)
	must.Succeed(t, err)
	for _, id := range c.IDs("") {
		pid, limit := c.PID(id), new(unix.Rlimit)
		must.Succeed(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, limit))
		must.Succeed(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}, nil))
		limits[pid] = limit
	}
	ctx, cancel := context.WithTimeout(t.Context(), shortage)
	defer cancel()
	for i := 0; ctx.Err() == nil; i++ {
		_, _ = blobs.UploadBuffer(ctx, "meanwhile", fmt.Sprint(i), make([]byte, 100<<10), nil) // It may fail for now.
		time.Sleep(100 * time.Millisecond)
	}
	for pid, limit := range limits {
		if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, limit, nil); err != nil {
			t.Fatalf("a node has ended: %v", err)
		}
	}
	c.AwaitHealthy()
	ledger.Record()
	ledger.Check(t)
	c.AwaitVerified()
}
