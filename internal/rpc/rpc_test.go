package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

var echo = rpc.Method{ID: 0x7001, Name: "echo", Lane: rpc.Data}

func serveEcho(e *rpc.Endpoint) {
	e.Handle(echo, func(call rpc.Call, body []byte) { call.Reply(call.Keep(body)) })
}

func TestBodiesOfEverySizeArriveWholeAndInOrder(t *testing.T) {
	for _, callee := range []string{"server", "client"} {
		synctest.Test(t, func(t *testing.T) {
			network := rpctest.NewNetwork()
			server, client := network.Endpoint(t, "server"), network.Endpoint(t, "client")
			serveEcho(server)
			serveEcho(client)
			var answered sync.WaitGroup
			next := 0
			for i, size := range []int{0, 1, 2033, 2035, 5000, 32<<10 - 1, 32 << 10, 7, 3 << 20, 100 << 10, 9} {
				head, body := fmt.Append(nil, i), bytes.Repeat([]byte{byte(i)}, size)
				answered.Add(1)
				client.Peer(callee).Send(echo, head, body, func(reply rpc.Reply, err error) {
					defer answered.Done()
					if err != nil || i != next || !bytes.Equal(reply.Body, append(head, body...)) {
						t.Errorf("request %d, answered as number %d: %d bytes, %v", i, next, len(reply.Body), err)
					}
					next++
				})
			}
			answered.Wait()
		})
	}
}

func TestFailuresSayWhatMayHaveHappened(t *testing.T) {
	for name, tc := range map[string]struct {
		handle func(network *rpctest.Network, server *rpc.Endpoint, call rpc.Call)
		callee string
		want   rpc.Code
	}{
		"nobody listens": {nil, "elsewhere", rpc.Unreachable},
		"no handler yet": {nil, "server", rpc.Unavailable},
		"a code survives wrapping": {func(_ *rpctest.Network, _ *rpc.Endpoint, call rpc.Call) {
			call.Fail(fmt.Errorf("appending: %w", rpc.Errorf(rpc.Fenced, "too late")))
		}, "server", rpc.Fenced},
		"an error without a code":     {func(_ *rpctest.Network, _ *rpc.Endpoint, call rpc.Call) { call.Fail(errors.New("?")) }, "server", rpc.Unknown},
		"the peer dies after reading": {func(_ *rpctest.Network, server *rpc.Endpoint, _ rpc.Call) { server.Close() }, "server", rpc.Unknown},
		"the peer goes silent":        {func(network *rpctest.Network, _ *rpc.Endpoint, _ rpc.Call) { network.Isolate("server") }, "server", rpc.Unknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := rpctest.NewNetwork()
			server, client := network.Endpoint(t, "server"), network.Endpoint(t, "client")
			if tc.handle != nil {
				server.Handle(echo, func(call rpc.Call, _ []byte) { tc.handle(network, server, call) })
			}
			_, err := client.Peer(tc.callee).Call(context.Background(), echo, nil, nil)
			if got := rpc.CodeOf(err); got != tc.want {
				t.Errorf("%s: got code %d (%v), want %d", name, got, err, tc.want)
			}
		})
	}
}

func TestASlowAnswerFromALivePeerIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		network.Endpoint(t, "server").Handle(echo, func(call rpc.Call, _ []byte) {
			time.AfterFunc(time.Minute, func() { call.Reply(nil) })
		})
		if _, err := network.Endpoint(t, "client").Peer("server").Call(context.Background(), echo, nil, nil); err != nil {
			t.Fatal(err)
		}
	})
}

func TestControlCallsNeverWaitBehindData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		server, client := network.Endpoint(t, "server"), network.Endpoint(t, "client")
		unblocked := make(chan struct{})
		defer close(unblocked)
		for _, lane := range []rpc.Lane{rpc.Data, rpc.Bulk} {
			stuck := rpc.Method{ID: 0x7010 + uint16(lane), Name: "stuck", Lane: lane}
			server.Handle(stuck, func(call rpc.Call, _ []byte) {
				<-unblocked // It runs on the connection's reader, so all that follows it waits.
				call.Reply(nil)
			})
			for range 8 {
				client.Peer("server").Send(stuck, nil, make([]byte, 1<<20), func(rpc.Reply, error) {})
			}
		}
		heartbeat := rpc.Method{ID: 0x7002, Name: "heartbeat", Lane: rpc.Control}
		server.Handle(heartbeat, func(call rpc.Call, _ []byte) { call.Reply(nil) })
		time.Sleep(100 * time.Millisecond)

		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if _, err := client.Peer("server").Call(ctx, heartbeat, nil, nil); err != nil {
			t.Error(err)
		}
	})
}

func TestRequestsDoNotPileUpInAProcedure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, requestBytes, mostKept = 24, 8 << 20, 16
		network := rpctest.NewNetwork()
		server, client := network.Endpoint(t, "server"), network.Endpoint(t, "client")
		slow := rpc.Procedure[[]byte, rpc.None]{ID: 0x7003, Name: "slow"}
		resume, refusals := make(chan struct{}), make(chan error, calls)
		slow.Serve(server, func(context.Context, []byte) (rpc.None, error) {
			<-resume
			return rpc.None{}, nil
		})
		request := make([]byte, requestBytes)
		for range calls {
			slow.Send(client.Peer("server"), request, func(err error) {
				if rpc.CodeOf(err) == rpc.Busy {
					refusals <- err
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		if kept := calls - len(refusals); kept == 0 || kept > mostKept {
			t.Errorf("%d requests of %d bytes were kept", kept, requestBytes)
		}
		close(resume)
		synctest.Wait()
		if _, err := slow.Call(t.Context(), client.Peer("server"), request); err != nil {
			t.Errorf("afterwards: %v", err)
		}
	})
}
