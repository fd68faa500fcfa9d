package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/internal/names"
	"strake/internal/retry"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	callBackTimeout = 2 * time.Second
	callBackPause   = 200 * time.Millisecond
)

// addNames serves a node that is known by a host name. It may have come back at another address, and can then call others long
// before their DNS lets them call it. So it is not ready until most coordinators have, or a rolling restart would go on without it.
func addNames(p *process) {
	if p.config.Has(admin.Coordinator) {
		admin.CallBack.Serve(p.endpoint, func(ctx context.Context, caller rpc.Node) (rpc.None, error) {
			if _, err := admin.AskHealth.CallWithin(ctx, callBackTimeout, caller.Peer(p.endpoint), rpc.None{}); err != nil {
				return rpc.None{}, rpc.Errorf(rpc.NotFound, "%v", err)
			}
			return rpc.None{}, nil
		})
	}
	if !names.IsName(p.self.Addr) {
		return
	}
	var reached atomic.Bool
	run := func(ctx context.Context) {
		for !isReached(ctx, p) && wait.Sleep(ctx, callBackPause) == nil {
		}
		reached.Store(true)
		learnNames(ctx, p.leader)
	}
	reason := fmt.Sprintf("the coordinators cannot reach it as %s: DNS may lack that name, or give an old address", p.config.Network.Host)
	p.parts = append(p.parts, part{"names", infallible(run), waitingUntil(reached.Load, reason)})
}

func isReached(ctx context.Context, p *process) bool {
	membership := p.membership.Current()
	var reached atomic.Int64
	var asking sync.WaitGroup
	for _, member := range membership.Members {
		asking.Go(func() {
			_, err := admin.CallBack.CallWithin(ctx, 2*callBackTimeout, member.Peer(p.endpoint), p.self)
			if mayBeOld := rpc.CodeOf(err) == rpc.Unavailable && !p.format.AtLeast(format.V9); err == nil || mayBeOld { // 0.8.0 has no such call.
				reached.Add(1)
			}
		})
	}
	asking.Wait()
	return int(reached.Load()) >= membership.Quorum()
}

// learnNames resolves those of all extent nodes ahead of need, since a failover may have to dial any of them.
func learnNames(ctx context.Context, leader rpc.Caller) {
	for turn := 0; wait.Sleep(ctx, retry.Backoff{First: time.Second, Limit: time.Minute}.Pause(turn)) == nil; turn++ {
		list, _ := stream.FetchNodeList.CallWithin(ctx, 2*callBackTimeout, leader, rpc.None{}) // The next turn asks again.
		for _, n := range list.Nodes {
			_ = names.System.Learn(ctx, n.Addr) // Likewise.
		}
	}
}
