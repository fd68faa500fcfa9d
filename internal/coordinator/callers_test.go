package coordinator_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/test/must"
)

func TestStandbysAreSparedIntroductionsOnlyWhileTheLeaderAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		term, endTerm := context.WithCancel(t.Context())
		var members []coordinator.Member
		for _, addr := range []string{"leading", "b", "c", "d", "e"} {
			endpoint := network.Endpoint(t, addr)
			coordinator.ServeCallers(endpoint)
			if addr == "leading" {
				coordinator.Announce(endpoint, new(coordinatortest.Memory).Begin(term))
			}
			var member coordinator.Member
			member.Addr = addr
			members = append(members, member)
		}
		endpoint := network.Endpoint(t, "node")
		leader := coordinator.NewLeader(endpoint, nil)
		round := func(name string, sparing bool, wantStandbys int) {
			self, standbys := rpc.Node{ID: name}, 0
			leader.IntroduceToAll(t.Context(), self, members, sparing)
			time.Sleep(coordinator.IntroduceInterval / 2)
			for _, member := range members[1:] {
				if slices.Contains(must.Get(coordinator.Callers.Call(t.Context(), endpoint.Peer(member.Addr), rpc.None{})), self) {
					standbys++
				}
			}
			if standbys != wantStandbys {
				t.Errorf("%s: %d standbys were called, want %d", name, standbys, wantStandbys)
			}
		}
		round("no leader is known", true, 4)
		round("the node is in use", false, 4)
		round("the node rests", true, 1)
		endTerm()
		round("the leader has gone", true, 4)
		round("it is still gone", true, 4)
	})
}
