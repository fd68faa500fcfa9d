package rpc_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

func TestOnlyTheNodeThatARequestNamesServesIt(t *testing.T) {
	for _, callee := range []string{"server", "client"} {
		synctest.Test(t, func(t *testing.T) {
			network := rpctest.NewNetwork()
			endpoints := map[string]*rpc.Endpoint{"server": network.Endpoint(t, "server"), "client": network.Endpoint(t, "client")}
			var served atomic.Int64
			endpoints[callee].SetName("successor")
			endpoints[callee].Handle(echo, func(call rpc.Call, _ []byte) { served.Add(1); call.Reply(nil) })
			for i, name := range []string{"removed", "successor", "", "successor", "removed", "", "removed", "successor"} {
				want, wantServed := rpc.OK, int64(1)
				if name == "removed" {
					want, wantServed = rpc.Unreachable, 0
				}
				_, err := endpoints["client"].Peer(callee).Named(name).Call(t.Context(), echo, nil, nil)
				if got := served.Swap(0); rpc.CodeOf(err) != want || got != wantServed {
					t.Errorf("request %d to the %s, for %q, was served %d times: %v", i, callee, name, got, err)
				}
			}
		})
	}
}
