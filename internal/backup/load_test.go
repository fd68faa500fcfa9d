package backup

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"strake/internal/object/catalog"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/test/must"
)

// The IDs are those of release 0.8.0, whose workers leave gaps in the place of lost blocks.
func TestANodeOfAnEarlierReleaseIsGivenNoWork(t *testing.T) {
	network, a := rpctest.NewNetwork(), newArchive(t)
	network.Endpoint(t, "old", func(e *rpc.Endpoint) {
		rpc.Procedure[archiveAccess, rpc.None]{ID: 0x0634, Name: reach.Name}.Serve(e, new(Worker).reach)
		rpc.Procedure[loadRequest, loadReply]{ID: 0x0635, Name: loadRows.Name, Lane: rpc.Bulk}.Serve(e, func(context.Context, loadRequest) (loadReply, error) {
			t.Error("it was asked to load rows")
			return loadReply{}, nil
		})
	})
	own := rpc.NewEndpoint("", network.Host("command"), slog.New(slog.DiscardHandler))
	defer own.Close()
	loadRows.Serve(own, func(context.Context, loadRequest) (loadReply, error) { return loadReply{}, nil })
	load := &task{run: func(ctx context.Context, worker rpc.Caller) error {
		return new(loadRequest).callUntilDone(ctx, worker, func(loadReply) error { return nil })
	}}
	must.Succeed(t, Workers{own, []rpc.Node{{ID: "old", Addr: "old"}}, new(Progress)}.share(t.Context(), a, 1, []*task{load}))
}

func TestEachOfVeryManyNamesIsLoadedOnce(t *testing.T) {
	var p plan
	for i := range 10*maxMappings + 1 {
		name := fmt.Sprintf("T%062d", i)
		p.names = append(p.names, stagedName{catalog.Tables, "acme", catalog.Entry{Name: name}, name})
	}
	loaded := map[string]int{}
	network := rpctest.NewNetwork()
	network.Endpoint(t, "worker", func(e *rpc.Endpoint) {
		loadRows.Serve(e, func(_ context.Context, request loadRequest) (loadReply, error) {
			for _, m := range request.Mappings {
				loaded[string(m.From)]++
			}
			return loadReply{}, nil
		})
	})
	worker := rpc.Node{ID: "worker", Addr: "worker"}.Peer(network.Endpoint(t, "command"))
	request := loadRequest{Mappings: p.mappings(make([]catalog.Staging, len(p.names)))}
	must.Succeed(t, request.callUntilDone(t.Context(), worker, func(loadReply) error { return nil }))
	if most := slices.Max(slices.Collect(maps.Values(loaded))); len(loaded) != len(p.names) || most != 1 {
		t.Errorf("%d of %d names were loaded, up to %d times", len(loaded), len(p.names), most)
	}
}
