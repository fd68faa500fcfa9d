// Package looptest lets a test make a call as a front-end's request does, from a coroutine on a loop.
package looptest

import (
	"context"

	"strake/internal/loop"
)

// Call runs body on a loop, with a context that has its loop.Handle, and returns when body has.
func Call(ctx context.Context, loops *loop.Group, body func(context.Context)) {
	var coroutine loop.Coroutine
	called, done := false, make(chan struct{})
	coroutine.Init(loops, loop.Intake, func(handle loop.Handle) {
		if !called {
			called = true
			defer close(done)
			body(staying{ctx, handle})
		}
	})
	coroutine.Wake()
	<-done
	coroutine.StopTimer()
}

// staying behaves as a request's context does.
type staying struct {
	context.Context
	handle loop.Handle
}

func (s staying) LoopHandle() loop.Handle { return s.handle }

func (s staying) Done() <-chan struct{} {
	s.handle.Leave()
	return s.Context.Done()
}
