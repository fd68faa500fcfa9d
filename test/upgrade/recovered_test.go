package upgrade_test

import (
	"fmt"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/test/cluster"
	"strake/test/must"
)

// The release with format 6 replaces a coordinator, and rebuilds with two racks down, so that it skips numbers and begins at a random place.
func TestAClusterThatWasRebuiltAtFormat6IsUpgradedAndRebuiltAgain(t *testing.T) {
	t.Parallel()
	old, current := cluster.Format6.Binary(t), cluster.Binary(t)
	c := cluster.InitWith(t, old, []string{"a", "b", "c", "d"})
	run := func(binary string, args ...string) {
		t.Helper()
		c.Await(args[0]+" "+args[1], func() error { _, err := cluster.RunWith(binary, append(args, "--dir", c.Dir)...); return err })
	}
	replaceAndRebuild := func(binary string, flags ...string) {
		t.Helper()
		coordinators := c.IDs(admin.Coordinator)
		c.Wipe(coordinators...)
		run(binary, "coordinator", "replace", "c3", "--host", "127.0.0.1")
		c.Reload()
		c.Install(binary, c.IDs("")...)
		c.StartNodes(coordinators...)
		run(binary, append([]string{"coordinator", "rebuild"}, flags...)...)
	}
	c.StartNodes(c.IDs("")...)
	run(old, "status", "--wait", "60s")
	writer := newCaller(t, c, c.Account, c.Key)
	writer.do("PUT blob/box?restype=container", "")
	writer.do("PUT blob/box/blob", "kept", blockBlob)
	c.Await("a whole mirror", func() error {
		status, err := stream.Status.CallWithin(t.Context(), time.Second, c.Admin.Leader, rpc.None{})
		if err == nil && len(status.Mirror.Nodes) < 4 {
			err = fmt.Errorf("it is on %v", status.Mirror.Nodes)
		}
		return err
	})
	c.Kill("cn1", "dn1")
	replaceAndRebuild(old, "--accept-data-loss")
	c.StartNodes("cn1", "dn1")
	awaitRebuilt(old, c)

	restartAll(t, current, c)
	run(current, "upgrade", "finalize")
	ledger := cluster.NewLedger(c)
	ledger.Record()
	before := c.Status().Streams.Manager.Recovery()
	replaceAndRebuild(current)
	awaitRebuilt(current, c)
	if after := c.AwaitHealthy().Streams.Manager.Recovery(); before <= coordinator.RecoverySkip || after != before+1 || len(c.Coordinators.Replacements) != 1 {
		t.Errorf("the recoveries have the numbers %d and %d, and the membership is %+v", before, after, c.Coordinators)
	}
	if lineage := must.Get(coordinator.Lineage.Call(t.Context(), c.Admin.Leader, rpc.None{})); len(lineage) != 1 {
		t.Errorf("the lineage is %v", lineage)
	}
	writer.wantBody("kept", "GET blob/box/blob")
	ledger.Check(t)
	c.AwaitVerified()
}
