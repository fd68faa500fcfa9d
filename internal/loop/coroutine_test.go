package loop

import (
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// once has a coroutine call body at its first wake, and returns a channel that is closed afterwards.
func once(g *Group, body func(Handle)) <-chan struct{} {
	c, done := new(Coroutine), make(chan struct{})
	var called bool
	c.Init(g, Intake, func(handle Handle) {
		if !called {
			called = true
			defer close(done)
			body(handle)
		}
	})
	c.Wake()
	return done
}

func TestAwaitEndsWithItsValueOrAtItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		<-once(New(), func(handle Handle) {
			began, values := time.Now(), make(chan int, 1)
			time.AfterFunc(time.Second, handle.Resume) // A wake without a value.
			time.AfterFunc(2*time.Second, func() { values <- 7; handle.Resume() })
			if value, ok := Await(handle, values, began.Add(time.Minute)); value != 7 || !ok || handle.Now().Sub(began) != 2*time.Second {
				t.Errorf("got %d, %t after %v", value, ok, time.Since(began))
			}
			if _, ok := Await(handle, values, began.Add(time.Hour)); ok || time.Since(began) != time.Hour {
				t.Errorf("got %t after %v", ok, time.Since(began))
			}
			if !handle.OnLoop() {
				t.Error("it has left the loops")
			}
		})
	})
}

func TestACoroutineThatWaitsHoldsUpNoOther(t *testing.T) {
	for name, wait := range map[string]func(Handle){
		"suspended": func(handle Handle) { handle.Sleep(time.Second) },
		"away":      func(handle Handle) { handle.Leave(); time.Sleep(time.Second) },
	} {
		synctest.Test(t, func(t *testing.T) {
			g, began := New(), time.Now()
			var all []<-chan struct{}
			for range 100 {
				all = append(all, once(g, wait))
			}
			for _, done := range all {
				<-done
			}
			if took := time.Since(began); took != time.Second {
				t.Errorf("%s: a hundred waits of a second took %v", name, took)
			}
		})
	}
}

func TestAWakeIsNotLostWhileTheBodyIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Coroutine
		var handles []Handle
		again := make(chan struct{})
		c.Init(New(), Intake, func(handle Handle) {
			handles = append(handles, handle)
			if len(handles) == 1 {
				handle.Leave()
				c.Wake()
				time.Sleep(time.Second)
				return
			}
			if !handle.OnLoop() || handles[0].OnLoop() {
				t.Errorf("the new handle is on a loop: %t; the old one: %t", handle.OnLoop(), handles[0].OnLoop())
			}
			close(again)
		})
		c.Wake()
		<-again
	})
}

func TestOnlyTheBodyCanUseItsStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		<-once(New(), func(handle Handle) {
			var others sync.WaitGroup
			others.Go(func() {
				if handle.OnLoop() || handle.Suspend() {
					t.Error("another goroutine takes itself for the body")
				}
				handle.Leave()
			})
			others.Wait()
			if !handle.OnLoop() {
				t.Error("another goroutine has made the handle expire")
			}
		})
	})
}

func TestSpareStacksAreCollected(t *testing.T) {
	const crowd = 200
	var begun atomic.Int32
	var all []<-chan struct{}
	for range crowd {
		all = append(all, once(Shared(), func(handle Handle) {
			for begun.Add(1); begun.Load() < crowd; {
				handle.Sleep(time.Millisecond)
			}
		}))
	}
	for _, done := range all {
		<-done
	}
	traces := make([]byte, 1<<20)
	for began := time.Now(); strings.Contains(string(traces[:runtime.Stack(traces, true)]), "stackInside).serve"); runtime.GC() {
		if time.Since(began) > time.Minute {
			t.Fatal("the stacks of a crowd that has gone are still there")
		}
	}
}
