package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

var tell = rpc.Method{ID: 0x7001, Name: "tell", Lane: rpc.Data}

func TestTheClockHasCaughtUpBeforeAHandlerOrACallbackRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		a, b := network.Endpoint(t, "a"), network.Endpoint(t, "b")
		b.Handle(tell, func(call rpc.Call, _ []byte) {
			if now := b.Clock().Now(); now < a.Clock().Now() {
				t.Errorf("the handler ran at %v", now)
			}
			call.Fail(rpc.Errorf(rpc.Refused, "a failure carries the clock too"))
		})
		for turn, ahead := range []*rpc.Endpoint{a, b} {
			want := time.Duration(1+turn) * time.Hour
			ahead.Clock().Observe(want)
			_, _ = a.Peer("b").Call(t.Context(), tell, nil, nil)
			if a.Clock().Now() != want || b.Clock().Now() != want {
				t.Errorf("the clocks say %v and %v, want %v", a.Clock().Now(), b.Clock().Now(), want)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAProgramThatOnlyCallsMovesNoClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		command, node := network.Endpoint(t, ""), network.Endpoint(t, "node")
		node.Handle(tell, func(call rpc.Call, _ []byte) { call.Reply(nil) })
		command.Clock().Observe(time.Hour)
		if _, err := command.Peer("node").Call(t.Context(), tell, nil, nil); err != nil || node.Clock().Jumped() != 0 {
			t.Errorf("got %v and a jump of %v", err, node.Clock().Jumped())
		}
	})
}

func TestOnlyARequestThatHasNotLeftIsShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		a, b := network.Endpoint(t, "a"), network.Endpoint(t, "b")
		b.SetName("b")
		var served byte
		b.Handle(tell, func(call rpc.Call, _ []byte) {
			served++
			answer := []byte{served}
			time.AfterFunc(time.Second, func() { call.Reply(answer) })
		})
		ask := func(node string) <-chan byte {
			answered := make(chan byte, 1)
			a.Peer("b").Named(node).SendShared(tell, func(reply rpc.Reply, _ error) { answered <- append(reply.Keep(), 0)[0] })
			return answered
		}
		network.Cut("a", "b") // The dial waits, and the requests with it.
		first, second, ofAnother := ask("b"), ask("b"), ask("c")
		network.Heal()
		third := ask("b")
		synctest.Wait()
		afterItLeft := ask("b")
		if got, want := [...]byte{<-first, <-second, <-ofAnother, <-third, <-afterItLeft}, [...]byte{1, 1, 0, 2, 3}; got != want {
			t.Errorf("the calls got answers %v, want %v", got, want)
		}
	})
}
