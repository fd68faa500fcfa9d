package router_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

func TestALargeBodyWaitsForItsOwnerToAgree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		var bodies, offers atomic.Int64
		var owner atomic.Value // An rpc.Handler.
		counting := func(count *atomic.Int64) rpc.Handler {
			return func(call rpc.Call, body []byte) {
				count.Add(1)
				owner.Load().(rpc.Handler)(call, body)
			}
		}
		endpoint := newOwner(t, network, "owner", counting(&bodies))
		endpoint.Handle(partition.Offer, counting(&offers))
		r, manager := start(t, network.Endpoint(t, "front"))
		manager <- ownedBy("owner", 1)
		synctest.Wait()

		for _, step := range []struct {
			name       string
			after      time.Duration
			owner      rpc.Handler
			want       rpc.Code
			wantBodies int64
			offered    bool
		}{
			{"with room", 0, succeed, rpc.OK, 1, false},
			{"with no room", 0, failWith(rpc.Unavailable), rpc.Unavailable, 1, true},
			{"still with no room", 0, failWith(rpc.Unavailable), rpc.Unavailable, 0, true},
			{"to a stalled owner", 0, ignore, rpc.Unavailable, 0, true},
			{"with room again", 0, succeed, rpc.OK, 1, true},
			{"long afterwards", time.Minute, succeed, rpc.OK, 1, false},
		} {
			time.Sleep(step.after)
			owner.Store(step.owner)
			_, err := r.Execute(t.Context(), write, partition.Request{Key: []byte("k"), Body: make([]byte, 1<<20)})
			sent, offered := bodies.Swap(0), offers.Swap(0) > 0
			if rpc.CodeOf(err) != step.want || sent != step.wantBodies || offered != step.offered {
				t.Errorf("%s: code %d (%v), %d bodies, offered %t; want %d, %d, %t",
					step.name, rpc.CodeOf(err), err, sent, offered, step.want, step.wantBodies, step.offered)
			}
		}
	})
}
