package partition_test

import (
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

func TestWhatAServerForwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		network := rpctest.NewNetwork()
		network.Endpoint(t, "owner").Handle(partition.Execute, func(call rpc.Call, body []byte) {
			body = call.Keep(body)
			time.AfterFunc(time.Second/2, func() { call.Reply(body) })
		})
		partition.ServeForwarding(network.Endpoint(t, "via"), nil)
		via := network.Endpoint(t, "front").Peer("via")
		send := func(addr string, method rpc.Method, replyLimit int) <-chan rpc.Code {
			code := make(chan rpc.Code, 1)
			partition.Forward(via, addr, method, replyLimit, []byte("head"), []byte("body"), func(reply rpc.Reply, err error) {
				if err == nil && string(reply.Body) != "headbody" {
					t.Errorf("the owner got %q", reply.Body)
				}
				code <- rpc.CodeOf(err)
			})
			return code
		}
		expect := func(what string, code <-chan rpc.Code, want rpc.Code) {
			if got := <-code; got != want {
				t.Errorf("%s got code %d, want %d", what, got, want)
			}
		}
		expect("a manager's order", send("owner", rpc.Method(partition.Yield), 0), rpc.Invalid)
		expect("a request for a dead owner", send("nobody", partition.Execute, rpc.MaxBodyBytes), rpc.Unreachable)
		for range 2 {
			large := send("owner", partition.Execute, rpc.MaxBodyBytes)
			expect("a request beyond the memory", send("owner", partition.Execute, 0), rpc.Busy)
			expect("a large request", large, rpc.OK)
			synctest.Wait()
		}
	})
}
