package frontend

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"strake/internal/object/quota"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/test/must"
)

func TestNoEstimateOfRoomCausesA4xx(t *testing.T) {
	atSite(t, func(s *site) {
		const held, reviews = 116, 10 * time.Second
		endpoint := rpc.NewEndpoint("owner", rpctest.NewNetwork().Host("owner"), nil)
		partition.WeighForQuota.Serve(endpoint, func(context.Context, partition.QuotaRequest) (partition.Weighing, error) {
			return partition.Weighing{Weights: partition.Weights{"acme": held}}, nil
		})
		fallback := quota.Fallback{
			Enforcer: quota.Enforcer{Estimator: quota.Estimator{Endpoint: endpoint, Leader: endpoint.Peer("no leader")}, Executor: s, Log: slog.New(slog.DiscardHandler)},
			Has:      func([]byte) bool { return true }, Routes: func() []partition.Route { return []partition.Route{{Addr: "owner"}} },
			FreeCapacityBytes: func() int64 { return 1 << 30 }, MeasureRoom: func(context.Context) (int64, bool, bool) { return 0, true, true },
		}
		must.Get(s.registry.Create(s.Context(), "other"))
		go fallback.Run(s.Context())
		send := func(want int) {
			s.Helper()
			s.expect(want, "POST "+queueURL+"jobs/messages?"+s.accountSignature(0), "<QueueMessage><MessageText>a</MessageText></QueueMessage>")
		}
		time.Sleep(reviews)
		send(http.StatusServiceUnavailable)
		must.Get(s.registry.SetQuota(s.Context(), "acme", 1<<30))
		send(http.StatusCreated)
		must.Get(s.registry.SetQuota(s.Context(), "acme", held-1))
		time.Sleep(reviews)
		send(http.StatusForbidden)
	})
}
