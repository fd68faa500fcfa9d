package auth

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/coordinatortest"
	"strake/internal/object/account"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

// leaderOf is the leader as a world's nodes reach it.
type leaderOf struct {
	*world
	peer *rpc.Peer
}

func (l leaderOf) Call(ctx context.Context, method rpc.Method, head, body []byte) ([]byte, error) {
	if l.leaderless.Load() {
		return nil, rpc.Errorf(rpc.Unreachable, "no coordinator leads")
	}
	return l.peer.Call(ctx, method, head, body)
}

// addWitnesses gives a world three storage nodes, and its front-end a new Authorizer that asks them.
func (w *world) addWitnesses() *rpctest.Network {
	network, nodes := rpctest.NewNetwork(), []string{"a", "b", "c"}
	leader, term := network.Endpoint(w.t, "leader"), new(coordinatortest.Memory).Begin(w.t.Context())
	register := account.NewRegisterService(leader).Standby()
	register.Nodes = func() (fit, all []coordinator.Member) {
		for _, id := range nodes {
			fit, all = append(fit, coordinator.Member{ID: id, Rack: id, Addr: id}), append(all, coordinator.Member{ID: id, Rack: id, Addr: id})
		}
		return fit, all
	}
	register.Lead(term, term.Sync)
	w.registry.Announce = account.AnnounceTo(leader.Peer("leader"))
	start := func(addr string) (*account.Witness, rpc.Caller) {
		endpoint := network.Endpoint(w.t, addr)
		caller := leaderOf{w, endpoint.Peer("leader")}
		witness := account.NewWitness(endpoint, caller)
		go witness.Run(w.t.Context())
		return witness, caller
	}
	for _, id := range nodes {
		start(id)
	}
	front, caller := start("front")
	w.Authorizer = New(Config{Executor: w, Announce: account.AnnounceTo(caller), Unchanged: front.Unchanged, Log: slog.New(slog.DiscardHandler)})
	go w.Run(w.t.Context())
	return network
}

func TestKeysWorkThoughTheirRangeAndTheCoordinatorsAreBothLost(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		network := w.addWitnesses()
		acme, _ := w.registry.Create(t.Context(), "acme")
		time.Sleep(3 * refreshInterval)
		w.cutOff.Store(true)
		w.leaderless.Store(true)
		network.Isolate("a")
		time.Sleep(time.Minute)
		w.expect("a key that was never replaced", signed(t, "acme", acme.Keys[0], time.Now()), "")
	})
}

// The front-end hears no more of the range or the leader than in the test above.
func TestAReplacedKeyStopsAtAFrontEndThatHearsNobody(t *testing.T) {
	for name, cuts := range map[string][][2]string{
		"nobody at all":                    {{"front", "a"}, {"front", "b"}, {"front", "c"}},
		"only witnesses":                   nil,
		"only one that missed the change":  {{"leader", "a"}, {"front", "b"}, {"front", "c"}},
		"that one, and one that heard too": {{"leader", "a"}, {"front", "b"}},
	} {
		inWorld(t, func(t *testing.T, w *world) {
			network := w.addWitnesses()
			old, _ := w.registry.Create(t.Context(), "acme")
			time.Sleep(3 * refreshInterval)
			w.cutOff.Store(true)
			w.leaderless.Store(true)
			for _, cut := range cuts {
				network.Cut(cut[0], cut[1])
			}
			if _, err := w.registry.Rotate(t.Context(), "acme", 0); err != nil {
				t.Fatal(err)
			}
			time.Sleep(30 * time.Second)
			w.expect("the old key, hearing "+name, signed(t, "acme", old.Keys[0], time.Now()), "ServerBusy")
		})
	}
}
