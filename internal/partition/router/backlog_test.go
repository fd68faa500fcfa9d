package router_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/partition/credit"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

func TestANewOwnerGetsTheBacklogInPartsAndOtherKeysAtOnce(t *testing.T) {
	const waiting, answerTime = 2000, 5 * time.Millisecond
	for name, command := range map[string]*partition.Command{"reads": read, "writes": write} {
		synctest.Test(t, func(t *testing.T) {
			network := rpctest.NewNetwork()
			var mu sync.Mutex
			var inHand, most int
			newOwner(t, network, "stalled", ignore)
			newOwner(t, network, "next", resolving(partition.NotApplied, func(call rpc.Call, _ []byte) {
				mu.Lock()
				defer mu.Unlock()
				inHand++
				most = max(most, inHand)
				time.AfterFunc(answerTime, func() {
					mu.Lock()
					inHand--
					mu.Unlock()
					call.WithCredit(uint64(credit.NewGrant(64<<10, false))).Reply(nil)
				})
			}))
			r, manager := start(t, network.Endpoint(t, "front"))
			manager <- ownedBy("stalled", 1)
			execute := func(key string) time.Time {
				if _, err := r.Execute(t.Context(), command, partition.Request{Key: []byte(key)}); err != nil {
					t.Errorf("%s: %v", name, err)
				}
				return time.Now()
			}
			var clients sync.WaitGroup
			var answered [waiting]time.Time
			for i := range answered {
				clients.Go(func() { answered[i] = execute("k") })
				time.Sleep(100 * time.Microsecond)
			}

			manager <- ownedBy("next", 2)
			moved := time.Now()
			synctest.Wait()
			if took := execute("another").Sub(moved); took > 2*answerTime {
				t.Errorf("%s: a new request took %v", name, took)
			}
			if took := execute("k").Sub(moved); took > 50*answerTime {
				t.Errorf("%s: a new request for the same key took %v", name, took)
			}
			clients.Wait()
			if oldest, all := answered[0].Sub(moved), time.Since(moved); most > waiting/20 || oldest > 4*answerTime || all > 50*answerTime {
				t.Errorf("%s: the owner had %d at once, the oldest took %v, and all took %v", name, most, oldest, all)
			}
		})
	}
}

func TestASlowOwnerIsNotDialledOnlyToBeTested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		newOwner(t, network, "owner", func(call rpc.Call, _ []byte) { time.AfterFunc(2*time.Second, func() { succeed(call, nil) }) })
		front := network.Endpoint(t, "front")
		r, manager := start(t, front)
		manager <- ownedBy("owner", 1)
		if _, err := r.Execute(t.Context(), read, partition.Request{Key: []byte("k")}); err != nil {
			t.Fatal(err)
		}
		if front.Peer("owner").Stage(rpc.Bulk) != rpc.Dialling {
			t.Error("the router has connected on a lane that no request needs")
		}
	})
}
