package router_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
	"strake/internal/wire"
)

func TestALargeBodyWaitsForItsOwnerToAgree(t *testing.T) {
	const reservation = 7
	grantAfter := func(d time.Duration) rpc.Handler {
		return func(call rpc.Call, _ []byte) {
			time.AfterFunc(d, func() { granting(call).Reply(wire.AppendUint(nil, reservation)) })
		}
	}
	for name, tc := range map[string]struct {
		reserve    rpc.Handler
		want       rpc.Code
		wantBodies int64
	}{
		"with room":          {grantAfter(0), rpc.OK, 1},
		"after a long wait":  {grantAfter(5 * time.Second), rpc.OK, 1},
		"with no room":       {failWith(rpc.Unavailable), rpc.Unavailable, 0},
		"to a stalled owner": {ignore, rpc.Unavailable, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := rpctest.NewNetwork()
			var bodies atomic.Int64
			newOwner(t, network, "owner", func(call rpc.Call, body []byte) {
				if envelope, _ := partition.ParseEnvelope(body); envelope.Reservation != reservation {
					t.Errorf("%s: a body came with the reservation %d", name, envelope.Reservation)
				}
				bodies.Add(1)
				granting(call).Reply(nil)
			}).Handle(partition.Reserve, tc.reserve)
			r, manager := start(t, network.Endpoint(t, "front"))
			manager <- ownedBy("owner", 1)
			_, err := r.Execute(t.Context(), write, partition.Request{Key: []byte("k"), Body: make([]byte, 1<<20)})
			if rpc.CodeOf(err) != tc.want || bodies.Load() != tc.wantBodies {
				t.Errorf("%s: code %d (%v), %d bodies; want %d, %d", name, rpc.CodeOf(err), err, bodies.Load(), tc.want, tc.wantBodies)
			}
		})
	}
}

func TestABodyThatWasTurnedAwayAsksBeforeItComesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, opensAt := rpctest.NewNetwork(), time.Now()
		var bodies atomic.Int64
		onceOpen := func(call rpc.Call, _ []byte) {
			if time.Now().Before(opensAt) {
				call.Fail(rpc.Errorf(rpc.Unavailable, "the range is still opening"))
			} else {
				granting(call).Reply(wire.AppendUint(nil, 0))
			}
		}
		newOwner(t, network, "owner", func(call rpc.Call, body []byte) { bodies.Add(1); onceOpen(call, body) }).Handle(partition.Reserve, onceOpen)
		r, manager := start(t, network.Endpoint(t, "front"))
		manager <- ownedBy("owner", 1)
		request := partition.Request{Key: []byte("k"), Body: make([]byte, partition.SmallRequestBytes/2)}
		if _, err := r.Execute(t.Context(), write, request); err != nil { // Its answer lets the next one come unasked.
			t.Fatal(err)
		}
		bodies.Store(0)
		opensAt = time.Now().Add(3 * time.Second)
		if _, err := r.Execute(t.Context(), write, request); err != nil || bodies.Load() != 2 {
			t.Errorf("the body was sent %d times, and got %v", bodies.Load(), err)
		}
	})
}

func TestACrowdIsKeptFromAnOwnerThatRefusesIt(t *testing.T) {
	const crowd, lasting = 100, 6 * time.Second
	for name, code := range map[string]rpc.Code{"it is opening the range": rpc.Unavailable, "it is shedding": rpc.Busy} {
		synctest.Test(t, func(t *testing.T) {
			network, began := rpctest.NewNetwork(), time.Now()
			var late atomic.Int64
			newOwner(t, network, "owner", func(call rpc.Call, _ []byte) {
				if elapsed := time.Since(began); elapsed >= lasting {
					granting(call).Reply(nil)
					return
				} else if elapsed >= lasting/2 {
					late.Add(1)
				}
				call.Fail(rpc.Errorf(code, "not now"))
			})
			r, manager := start(t, network.Endpoint(t, "front"))
			manager <- ownedBy("owner", 1)
			var clients sync.WaitGroup
			for range crowd {
				clients.Go(func() {
					for {
						if _, err := r.Execute(t.Context(), read, partition.Request{Key: []byte("k")}); err == nil {
							return
						}
						time.Sleep(20 * time.Millisecond)
					}
				})
			}
			clients.Wait()
			perSecond, extra := late.Load()/int64(lasting/2/time.Second), time.Since(began)-lasting
			if perSecond > 2*crowd || extra > map[rpc.Code]time.Duration{rpc.Unavailable: 200 * time.Millisecond, rpc.Busy: 1100 * time.Millisecond}[code] {
				t.Errorf("%s: it got %d requests a second, and the last was served %s after it had stopped", name, perSecond, extra)
			}
		})
	}
}
