package admission

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type waiterFunc func(error)

func (f waiterFunc) Admitted(err error) { f(err) }

// node is a controller whose one processor is played by the test, in virtual time: it runs dry once it has done what it was given.
type node struct {
	*Controller
	served, refused map[string]int
	longest         map[string]time.Duration // The wait of any that was served.
}

const testCost = 100 * time.Microsecond

func newNode() *node {
	n := &node{New(), map[string]int{}, map[string]int{}, map[string]time.Duration{}}
	n.dispatching.Store(true)
	return n
}

func (n *node) offer(name string, count int, work Work, then func()) {
	work.Class, work.Cost = Request, int64(testCost)
	for range count {
		asked := time.Now()
		n.Submit(work, waiterFunc(func(err error) {
			if err != nil {
				n.refused[name]++
			} else {
				n.served[name]++
				n.longest[name] = max(n.longest[name], time.Since(asked))
			}
			if then != nil {
				then()
			}
		}))
	}
}

// run calls each as often as the processor could do one piece of work.
func (n *node) run(length time.Duration, each func()) {
	for end := time.Now().Add(length); time.Now().Before(end); {
		decided := n.decide(nil, time.Now())
		n.dispatching.Store(true)
		admitted := 0
		for _, d := range decided {
			if d.waiter.Admitted(d.err); d.err == nil {
				admitted++
			}
		}
		for range max(1, admitted) {
			time.Sleep(testCost)
			each()
		}
	}
}

func TestOverloadShedsOnlyTheHeaviestAndServesTheRestPromptly(t *testing.T) {
	quiet := Work{Tenant: "quiet", Flow: 1}
	for name, tc := range map[string]struct {
		heavy     func() Work
		lightWait time.Duration
	}{
		"a hot key":      {func() Work { return Work{Tenant: "quiet", Flow: 2} }, 2 * quantum},
		"a noisy tenant": {func() Work { return Work{Tenant: "noisy", Flow: rand.Uint64()} }, round},
	} {
		for _, times := range []int{2, 5} {
			synctest.Test(t, func(t *testing.T) {
				n := newNode()
				overload := func() {
					if n.offer("heavy", times, tc.heavy(), nil); time.Now().UnixNano()%int64(quantum) == 0 {
						n.offer("light", 1, quiet, nil)
					}
				}
				for range MaxWait / 10 / testCost { // The flood began long ago.
					n.offer("heavy", 1, tc.heavy(), nil)
				}
				time.Sleep(MaxWait * 19 / 20)
				n.run(600*time.Millisecond, overload)
				clear(n.longest)
				clear(n.served)
				n.run(time.Second, overload)
				if total := n.served["heavy"] + n.served["light"]; total < int(time.Second/testCost) {
					t.Errorf("%s, %d times: %d were served in a second", name, times, total)
				}
				if n.refused["light"] > 0 || n.refused["heavy"] == 0 || n.longest["light"] > tc.lightWait || n.longest["heavy"] > MaxWait {
					t.Errorf("%s, %d times: refused %v, and served after at most %v", name, times, n.refused, n.longest)
				}
			})
		}
	}
}

func TestABacklogThatCanBeServedInTimeIsNotShed(t *testing.T) {
	for name, load := range map[string]func(*node){
		"a burst that drains": func(n *node) {
			n.offer("", int(MaxWait/2/testCost), Work{}, nil)
			n.run(3*MaxWait, func() { n.offer("", int(time.Now().UnixNano()/int64(testCost)%2), Work{}, nil) })
		},
		"clients that each wait for their answer, on a slow machine": func(n *node) {
			var again func()
			again = func() { n.offer("", 1, Work{}, again) }
			n.offer("", 1024, Work{}, again)
			n.run(5*time.Second, func() { time.Sleep(5 * testCost) })
		},
		"a crowd of them": func(n *node) {
			var again func()
			again = func() { n.offer("", 1, Work{Flow: rand.Uint64()}, again) }
			for range 5000 {
				again()
			}
			n.run(3*time.Second, func() {})
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode()
			if load(n); n.refused[""] > 0 || n.longest[""] < MaxWait/10 {
				t.Errorf("%s: %d were refused, and the longest wait was %v", name, n.refused[""], n.longest[""])
			}
		})
	}
}

func TestWorkThatHasWaitedTooLongIsNotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode()
		n.offer("no deadline", 1, Work{}, nil)
		time.Sleep(MaxWait)
		n.offer("past its deadline", 1, Work{Deadline: time.Now().Add(quantum)}, nil)
		time.Sleep(2 * quantum)
		if n.run(quantum, func() {}); len(n.served) > 0 || len(n.refused) != 2 {
			t.Errorf("served %v, refused %v", n.served, n.refused)
		}
	})
}

func TestWorkThatBlocksHoldsUpNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tasks = 5000
		c, unblock := New(), make(chan struct{})
		var begun atomic.Int32
		for range tasks {
			go func() {
				if c.TryAdmit(Command, quantum) || c.Admit(t.Context(), Work{Class: Command, Cost: int64(quantum)}) == nil {
					begun.Add(1)
					<-unblock
				}
			}()
		}
		if synctest.Wait(); begun.Load() != tasks {
			t.Errorf("%d of %d tasks have begun", begun.Load(), tasks)
		}
		close(unblock)
	})
}

// It runs in real time, since no virtual time passes while a goroutine computes.
func TestWorkIsAdmittedThoughNoProcessorIsEverIdle(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
	var hogs sync.WaitGroup
	defer hogs.Wait()
	defer stop()
	for range 100 {
		hogs.Go(func() {
			for ; ctx.Err() == nil; runtime.Gosched() {
				for began := time.Now(); time.Since(began) < 2*idleYield; {
				}
			}
		})
	}
	c := New()
	for i := range 5 {
		if err := c.Admit(ctx, Work{Class: Bulk, Tenant: "account", Cost: int64(quantum)}); err != nil {
			t.Fatalf("slice %d: %v", i, err)
		}
	}
}

func TestALightFlowIsNotShedForAPauseThatWasNotItsDoing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode()
		overload := func() { n.offer("heavy", 2, Work{Tenant: "noisy"}, nil) }
		n.run(time.Second, overload)
		n.offer("light", 1, Work{Tenant: "quiet"}, nil)
		time.Sleep(MaxWait * 7 / 8) // Half of the backlog is then too old, and the other half came before the light request.
		if n.run(round, overload); n.refused["heavy"] == 0 || n.served["light"] != 1 {
			t.Errorf("served %v, refused %v", n.served, n.refused)
		}
	})
}

func TestOneFlushGetsItsShareOfAnOverloadedProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode()
		ctx, stop := context.WithCancel(t.Context())
		var flushed atomic.Int64
		go func() {
			for slice := (Work{Class: Flush, Cost: int64(testCost)}); n.Admit(ctx, slice) == nil; {
				flushed.Add(1)
			}
		}()
		overload := func() { n.offer("requests", 2, Work{Tenant: "account", Flow: rand.Uint64()}, nil) }
		n.run(time.Second, overload)
		share, want := float64(flushed.Load())/float64(n.served["requests"]), classes[Flush].weight/classes[Request].weight
		if share < want*0.9 || share > want*1.1 {
			t.Errorf("the flush got %.2f of what requests did, want %.2f", share, want)
		}
		stop()
		n.run(2*round, overload)
	})
}
