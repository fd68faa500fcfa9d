package loop

import (
	"fmt"
	"iter"
	"runtime"
	"runtime/debug"
	"sync"

	"strake/internal/host"
	"strake/internal/prefetch"
)

// pause is why a stack has given control back.
type pause uint8

const (
	returned pause = iota
	suspended
	leaving
)

// stack runs the bodies of coroutines, one after another. Stacks are reused, since a fresh one must grow
// several times, and the one that was used last is still in the processor's cache.
type stack struct {
	*stackInside
	next func() (pause, bool)
	stop func()

	// What a switch to it reads, each part leading to the next. It is known once the stack has been used.
	switching [6]prefetch.Region
}

// stackInside is all that a stack's goroutine refers to. So a stack that the pool has dropped is collected, which ends the goroutine.
type stackInside struct {
	user      *Coroutine
	yield     func(pause) bool
	goroutine prefetch.Region
	outermost prefetch.Region // A variable above all the frames of a body.
}

var spareStacks sync.Pool

// keepsStacks is false for a group that must have no goroutine while it is idle.
func (g *Group) keepsStacks() bool {
	_, isPortable := g.driver.(*portable)
	return !isPortable
}

func borrowStack(user *Coroutine) (s *stack) {
	if user.group.keepsStacks() {
		s, _ = spareStacks.Get().(*stack)
	}
	if s == nil {
		s = &stack{stackInside: new(stackInside)}
		s.next, s.stop = iter.Pull(s.stackInside.serve)
		if user.group.keepsStacks() {
			runtime.AddCleanup(s, func(stop func()) { stop() }, s.stop)
		}
	}
	prefetch.All(s.switching[:])
	s.user = user
	return s
}

func (s *stack) release() {
	keep := s.user.group.keepsStacks()
	if keep && s.switching[0] == (prefetch.Region{}) {
		s.noteSwitching()
	}
	s.user = nil
	if keep {
		spareStacks.Put(s)
	} else {
		s.stop()
	}
}

func (s *stack) noteSwitching() {
	s.switching[0], s.switching[1] = prefetch.Of(s.stackInside), s.goroutine
	if !host.IsPlainRuntime() { // Each of iter.Pull's functions has captured its state and the runtime's coroutine.
		next := prefetch.OfClosure(&s.next)
		copy(s.switching[2:], append(next[:], prefetch.OfClosure(&s.yield)[0]))
	}
}

func (s *stackInside) serve(yield func(pause) bool) {
	defer func() { // The panic is raised again on the loop, whose trace would not show where it came from.
		if cause := recover(); cause != nil {
			panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		}
	}()
	debug.SetPanicOnFault(true) // See onBorrowedStack.
	s.yield, s.goroutine = yield, prefetch.Goroutine()
	for more := true; more; more = yield(returned) {
		s.outermost = prefetch.Of(&more)
		growStack(0)
		s.user.body(Handle{s.user, s.user.expiries.Load()})
	}
}

// onBorrowedStack tells a body from the goroutines that it has started, which may share its context and so its Handle.
// Go gives a goroutine no identity. But it has this one flag, which is not inherited and which nothing else here sets.
func onBorrowedStack() bool {
	marked := debug.SetPanicOnFault(true)
	if !marked {
		debug.SetPanicOnFault(false)
	}
	return marked
}

// growStack has the caller's stack take the size that a request needs, while it has few frames to move. A stack is small when it is new, and
// again after a collection has found it idle. The call touches none of that memory if it is given zero.
//
//go:noinline
func growStack(index int) byte {
	if index == 0 {
		return 0
	}
	var frame [12 << 10]byte
	return frame[index]
}
