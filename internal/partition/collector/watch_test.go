package collector

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/stream"
	"strake/internal/stream/client"
	"strake/test/must"
)

// overtakenRows has no rows to show, but lets a write commit during its sweep.
type overtakenRows struct{ write func() }

func (o overtakenRows) Sweep(context.Context, func([]byte, partition.Row) error, func() bool) error {
	o.write()
	return nil
}

func (overtakenRows) Run(string, []byte, func(partition.Tx) error) error { return nil }

func TestAnExtentStaysIfAWriteRefersToItDuringTheScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wanted, garbage stream.ExtentID = 1, 2
		extents := []stream.Extent{{ID: wanted, Kind: stream.Blobs, Sealed: true}, {ID: garbage, Kind: stream.Blobs, Sealed: true}}
		ended, end := context.WithCancel(t.Context())
		end() // The set then commits nothing, and needs no manager.
		streams := client.New(client.Config{Endpoint: rpc.NewEndpoint("owner", rpctest.NewNetwork().Host("owner"), nil)})
		set := streams.Adopt(ended, stream.Owner{}, stream.SetState{Extents: extents, ReadersKnown: true})
		synctest.Wait() // Its task of commits must see that before there is a drop to commit.

		var c *Collector
		write := func() { must.Succeed(t, c.Admit(Write{Extents: []stream.ExtentID{wanted}})) }
		c = New(Config{Rows: overtakenRows{write}, Streams: streams, Set: set, Now: time.Now})
		found := must.Get(c.takeLivenessScan(t.Context(), true))
		c.dropUnused(extents, found.live)

		if !set.Lists(wanted) {
			t.Error("the extent of a write that the scan did not show has been dropped")
		}
		if err := c.Admit(Write{Extents: []stream.ExtentID{garbage}}); err == nil {
			t.Error("a write may still refer to the extent that nothing needed")
		}
	})
}
