package router_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/credit"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/wire"
	"strake/test/must"
)

func TestAReceiptFollowsOnlyALongAnswerFromAnOwnerWithAQueue(t *testing.T) {
	for name, tc := range map[string]struct {
		bytes    int
		queueing bool
		want     int64
	}{
		"long, with a queue":  {20 << 10, true, 1},
		"short, with a queue": {1 << 10, true, 0},
		"long, with none":     {20 << 10, false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, grant := rpctest.NewNetwork(), uint64(credit.NewGrant(1<<20, tc.queueing))
			var receipts atomic.Int64
			newOwner(t, network, "owner", func(call rpc.Call, _ []byte) {
				call.WithCredit(grant).Reply(make([]byte, tc.bytes))
			}).Handle(partition.Receipt, func(call rpc.Call, body []byte) {
				if request := wire.NewReader(body); request.Uint() == grant {
					receipts.Add(1)
				}
				call.Reply(nil)
			})
			r, manager := start(t, network.Endpoint(t, "front"))
			manager <- ownedBy("owner", 1)
			time.Sleep(time.Second)
			must.Get(r.Execute(t.Context(), write, partition.Request{Key: []byte("k")}))
			time.Sleep(time.Second)
			if receipts.Load() != tc.want {
				t.Errorf("%s: %d receipts came", name, receipts.Load())
			}
		})
	}
}
