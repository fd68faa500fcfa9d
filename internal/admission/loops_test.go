package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/loop"
)

// Whether a processor is idle is up to the machine, so the rounds come from the loops, from the dispatcher or from both.
func TestAControllerThatFollowsLoopsLeavesNoWorkUndecided(t *testing.T) {
	c := New()
	c.Follow(loop.New())
	var callers sync.WaitGroup
	for caller := range uint64(8) {
		callers.Go(func() {
			for range 20 << caller { // The last is alone for long.
				if caller%2 == 0 || !c.TryAdmit(Request, time.Millisecond) {
					_ = c.Admit(t.Context(), Work{Class: Request, Tenant: "acme", Flow: caller, Cost: int64(time.Millisecond)}) // A refusal is a decision too.
				}
			}
		})
	}
	callers.Wait()
	if c.backlogged[Request].Load() || c.oldest.Load() != nil {
		t.Error("the controller reports a backlog, and no work waits")
	}
}

// Otherwise commands that cost more than their estimate pile up on the loops, where a light account waits behind them all.
func TestNoRoundIsHandedOutWhileTheLoopsHaveABacklogOfCommands(t *testing.T) {
	c, loops := New(), loop.New()
	c.Follow(loops)
	var begun atomic.Int64
	var ended sync.WaitGroup
	defer ended.Wait()
	commands := make([]loop.Task, 2000)
	ended.Add(len(commands))
	for i := range commands {
		commands[i].Init(loops, loop.Work, loop.Func(func(now time.Time) {
			defer ended.Done()
			for begun.Add(1); time.Since(now) < 100*time.Microsecond; {
				runtime.Gosched()
			}
		}))
		commands[i].Wake()
	}
	c.follower.Load().awaitTurnover()
	if n := begun.Load(); int(n) < len(commands)/2 { // Each loop may hold a batch that it has yet to begin.
		t.Errorf("the next round was due after %d commands of %d", n, len(commands))
	}
}

// The dispatcher alone gives too few rounds for a large node, whose backlog would then never drain.
func TestLoopsThatUseEveryProcessorStillHandOutRounds(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	c, waiter := New(), &verdict{decided: make(chan error, 1)}
	c.Follow(loop.New())
	c.dispatching.Store(true) // So none is started.
	c.Submit(Work{Class: Request, Tenant: "acme", Cost: int64(time.Millisecond)}, waiter)
	for tries := 0; len(waiter.decided) == 0; tries++ { // Some goroutine of the runtime's may be waiting just then.
		if tries == 5000 {
			t.Fatal("the loops have handed out no round")
		}
		c.follower.Load().feeder.Wake()
		time.Sleep(time.Millisecond)
	}
}
