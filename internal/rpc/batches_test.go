package rpc_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

var halve = rpc.Procedure[int, int]{ID: 0x70b0, Name: "halve"}

func halveAll(batch []rpc.Exchange[int, int]) {
	for i, x := range batch {
		batch[i].Response = x.Request / 2
		if x.Request%2 != 0 {
			batch[i].Err = rpc.Errorf(rpc.Stale, "it is odd")
		}
	}
}

func TestOnlyFrequentCallsWaitForABatchAndEachGetsItsOwnAnswer(t *testing.T) {
	const calls = 900
	for _, tc := range []struct {
		apart, longestWait time.Duration
		mostBatches        int64
	}{{10 * time.Millisecond, 0, calls}, {100 * time.Microsecond, 2 * time.Millisecond, calls / 5}} {
		synctest.Test(t, func(t *testing.T) {
			endpoint := rpctest.NewNetwork().Endpoint(t, "server")
			var batches atomic.Int64
			halve.ServeInBatches(endpoint, func(batch []rpc.Exchange[int, int]) {
				batches.Add(1)
				halveAll(batch)
			})
			var calling sync.WaitGroup
			for i := range calls {
				time.Sleep(tc.apart)
				calling.Go(func() {
					request, code := []any{2 * i, 2*i + 1, "text"}[i%3], []rpc.Code{rpc.OK, rpc.Stale, rpc.Invalid}[i%3]
					began := time.Now()
					half, err := rpc.Procedure[any, int](halve).Call(t.Context(), endpoint.Peer("server"), request)
					if rpc.CodeOf(err) != code || err == nil && half != i || time.Since(began) > tc.longestWait {
						t.Errorf("half of %v is %d, %v, after %v", request, half, err, time.Since(began))
					}
				})
			}
			calling.Wait()
			if batches.Load() > tc.mostBatches {
				t.Errorf("calls %v apart made %d batches", tc.apart, batches.Load())
			}
		})
	}
}

func TestCallsBehindAStuckBatchAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoint, freed := rpctest.NewNetwork().Endpoint(t, "server"), make(chan struct{})
		halve.ServeInBatches(endpoint, func([]rpc.Exchange[int, int]) { <-freed })
		for range 10_000 {
			halve.Send(endpoint.Peer("server"), 2, func(error) {})
		}
		for _, want := range []rpc.Code{rpc.Busy, rpc.OK} {
			time.Sleep(time.Second)
			if _, err := halve.CallWithin(t.Context(), time.Second, endpoint.Peer("server"), 2); rpc.CodeOf(err) != want {
				t.Errorf("got %v, want %v", err, want)
			}
			if want == rpc.Busy {
				close(freed)
			}
		}
	})
}
