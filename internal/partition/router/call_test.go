package router_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/loop"
	"strake/internal/loop/looptest"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/rpc/rpctest"
)

type stayingContext struct {
	context.Context
	stay loop.Stay
}

func (c stayingContext) Stay() loop.Stay { return c.stay }

func TestAConnectionIsNotWokenAfterItsRequestHasBeenAnswered(t *testing.T) {
	for _, front := range []string{"apart", "owner", "b"} {
		synctest.Test(t, func(t *testing.T) {
			s := newStampedRange(t, front, false)
			var connection loop.Coroutine
			var wakes atomic.Int64
			connection.Init(loop.New(), loop.Intake, func(stay loop.Stay) {
				if wakes.Add(1) > 1 {
					return
				}
				if answer, err := s.Execute(stayingContext{t.Context(), stay}, read, partition.Request{}); string(answer) != "by stamps" || !stay.OnLoop() {
					t.Errorf("on %s it got %q, %v; it is on its loop: %t", front, answer, err, stay.OnLoop())
				}
			})
			connection.Wake()
			if time.Sleep(time.Minute); wakes.Load() != 1 {
				t.Errorf("on %s it was woken %d times", front, wakes.Load())
			}
		})
	}
}

// They share one timer with others that come and go, and neither an early nor a late one may be missed.
func TestEachRequestThatIsNotAnsweredEndsAtItsOwnDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		const limit = 60 * time.Millisecond
		network, loops := rpctest.NewNetwork(), loop.New()
		newOwner(t, network, "owner", func(call rpc.Call, body []byte) {
			if envelope, _ := partition.ParseEnvelope(body); len(envelope.Request.Args) == 0 {
				succeedAfter(3*time.Millisecond)(call, body)
			}
		})
		r, manager := start(t, network.Endpoint(t, "front"))
		manager <- ownedBy("owner", 1)
		var clients sync.WaitGroup
		for i := range 300 {
			time.Sleep(time.Duration(1+i%7) * 700 * time.Microsecond)
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			began, ignored := time.Now(), i%3/2
			send := func(ctx context.Context) {
				defer cancel()
				_, err := r.Execute(ctx, read, partition.Request{Args: make([]byte, ignored)})
				if took := time.Since(began); took > limit || (err != nil) != (ignored == 1) {
					t.Errorf("request %d got %v after %v", i, err, took)
				}
			}
			if i%2 == 0 {
				clients.Go(func() { send(ctx) })
			} else {
				clients.Go(func() { looptest.Call(ctx, loops, send) })
			}
		}
		clients.Wait()
	})
}
