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
	loopHandle loop.Handle
}

func (c stayingContext) LoopHandle() loop.Handle { return c.loopHandle }

func TestAConnectionIsNotWokenAfterItsRequestHasBeenAnswered(t *testing.T) {
	for _, front := range []string{"apart", "owner", "b"} {
		synctest.Test(t, func(t *testing.T) {
			s := newStampedRange(t, front, false)
			var connection loop.Coroutine
			var wakes atomic.Int64
			connection.Init(loop.New(), loop.Intake, func(loopHandle loop.Handle) {
				if wakes.Add(1) > 1 {
					return
				}
				if answer, err := s.Execute(stayingContext{t.Context(), loopHandle}, read, partition.Request{}); string(answer) != "by stamps" || !loopHandle.OnLoop() {
					t.Errorf("on %s it got %q, %v; it is on its loop: %t", front, answer, err, loopHandle.OnLoop())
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

// A loop reads the time before it takes a task, and may lose its core in between. So a request that the sweep has
// woken may be told of a time before the end of its wait. The sweep does not come for it again.
func TestARequestEndsInTimeThoughItsLoopsReadingOfTheTimeIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		const limit = 200 * time.Millisecond
		network, loops := rpctest.NewNetwork(), loop.New()
		newOwner(t, network, "owner", func(rpc.Call, []byte) {})
		r, manager := start(t, network.Endpoint(t, "front"))
		manager <- ownedBy("owner", 1)
		time.Sleep(time.Second)

		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		var waiting atomic.Int64
		for range 1000 { // Most find no room in the window, and wait for their turns.
			var once sync.Once
			connection := new(loop.Coroutine)
			connection.Init(loops, loop.Intake, func(loopHandle loop.Handle) {
				once.Do(func() {
					defer waiting.Add(-1)
					_, _ = r.Execute(stayingContext{ctx, loopHandle}, read, partition.Request{})
				})
			})
			connection.Task.Init(loops, loop.Intake, loop.Func(func(now time.Time) { connection.Run(now.Add(-time.Microsecond)) }))
			waiting.Add(1)
			connection.Wake()
		}
		if time.Sleep(2 * limit); waiting.Load() > 0 {
			t.Errorf("%d requests have outlived their deadline", waiting.Load())
		}
	})
}
