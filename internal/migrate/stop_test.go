package migrate

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/coordinator"
	"strake/internal/format"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

func TestANodeGoesOnOnlyOnceTheEarlierReleaseCannotLead(t *testing.T) {
	const goesOn, waits, refuses = "", "deadline exceeded", "running at format 7"
	for name, tc := range map[string]struct {
		id, coordinators string // Each is down (-), waiting (w), another node that waits (x), or running at a format.
		told             format.Version
		want             string
	}{
		"all are silent":                  {"n", "---", 0, waits},
		"a minority waits":                {"n", "ww---", 0, waits},
		"a majority waits":                {"n", "ww-", 0, goesOn},
		"a coordinator is alone":          {"c0", "---", 0, waits},
		"a coordinator counts itself":     {"c0", "-w-", 0, goesOn},
		"another node has the address":    {"c0", "-x-", 0, waits},
		"an old one answers":              {"n", "ww7", 0, refuses},
		"one has been raised":             {"n", "8--", 0, goesOn},
		"a finalize has yet to reach all": {"n", "778", 0, goesOn},
		"a leader tells of format 9":      {"n", "---", 9, goesOn},
		"a leader tells of format 7":      {"n", "---", 7, waits},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := rpctest.NewNetwork()
			var known coordinator.Membership
			for i, state := range tc.coordinators {
				id := fmt.Sprint("c", i)
				known.Members = append(known.Members, coordinator.Member{ID: id, Addr: id})
				if state == 'w' || state == 'x' {
					answer := map[rune]string{'w': id, 'x': "other"}[state]
					askWhoWaits.Serve(network.Endpoint(t, id), func(context.Context, rpc.None) (string, error) { return answer, nil })
				} else if state != '-' {
					coordinator.Hello.Serve(network.Endpoint(t, id), func(context.Context, coordinator.Membership) (coordinator.Condition, error) {
						return coordinator.Condition{Membership: coordinator.Membership{Format: format.Version(state - '0')}}, nil
					})
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			leader := network.Endpoint(t, "leader")
			time.AfterFunc(time.Second, func() {
				_, _ = coordinator.TellMembership.Call(ctx, leader.Peer(tc.id), coordinator.Membership{Format: tc.told})
			})
			endpoint := rpc.NewEndpoint("", network.Host(tc.id), slog.New(slog.DiscardHandler))
			defer endpoint.Close()
			err := AwaitStop(ctx, endpoint, tc.id, tc.id, known, func([]string) {})
			if (err == nil) != (tc.want == goesOn) || err != nil && !strings.Contains(err.Error(), tc.want) {
				t.Errorf("%s: got %v, want %q", name, err, tc.want)
			}
		})
	}
}
