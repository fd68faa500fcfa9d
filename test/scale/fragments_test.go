//go:build scale

package scale

import (
	"flag"
	"testing"
	"time"

	"strake/internal/rpc"
	"strake/internal/stream"
)

var codedExtents = flag.Int("coded-extents", 700_000, "how many extents are coded, into sixteen fragments each")

// TestManagersWithCodedExtents has the real coordinators code a simulated fleet's extents, change leader and lose a rack.
func TestManagersWithCodedExtents(t *testing.T) {
	f := startFleet(t)
	f.report("making the ranges", f.spreadRanges)
	f.report("making the extents", func() { f.fill(madeExtents) })
	f.report("coding them", func() {
		_, err := stream.SetErasure.Call(t.Context(), f.Admin.Leader, stream.ErasurePolicy{Mode: stream.ErasureOn, MinBytes: 1})
		f.must(err)
		f.awaitNoneLeft("coding", func(s stream.ClusterStatus) int64 { return s.Erasure.ReplicatedBytes })
	})
	f.preload(*codedExtents, stream.CodeFor(racks))
	f.rest()
	f.restartCoordinator(f.replaceLeader())
	f.failOver("losing a rack", 0)
	f.awaitStreams("the loss to be counted", func(s stream.ClusterStatus) bool { return s.Repair.BytesLeft > 0 })
	f.report("the repair", func() { f.awaitNoneLeft("repair", func(s stream.ClusterStatus) int64 { return s.Repair.BytesLeft }) })
}

// awaitNoneLeft waits for as long as the work makes progress.
func (f *fleet) awaitNoneLeft(what string, left func(stream.ClusterStatus) int64) {
	status, err := stream.Status.Call(f.t.Context(), f.Admin.Leader, rpc.None{})
	for f.must(err); left(status) > 0; time.Sleep(time.Second) {
		before := left(status)
		status = f.awaitStreams(what, func(s stream.ClusterStatus) bool { return left(s) != before })
	}
}
