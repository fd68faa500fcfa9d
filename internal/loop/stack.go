package loop

import (
	"fmt"
	"iter"
	"runtime"
	"runtime/debug"
	"sync"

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
}

// stackInside is all that a stack's goroutine refers to. So a stack that the pool has dropped is collected, which ends the goroutine.
type stackInside struct {
	user      *Coroutine
	yield     func(pause) bool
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
	s.user = user
	return s
}

func (s *stack) release() {
	keep := s.user.group.keepsStacks()
	s.user = nil
	if keep {
		spareStacks.Put(s)
	} else {
		s.stop()
	}
}

func (s *stackInside) serve(yield func(pause) bool) {
	defer func() { // The panic is raised again on the loop, whose trace would not show where it came from.
		if cause := recover(); cause != nil {
			panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		}
	}()
	debug.SetPanicOnFault(true) // See onBorrowedStack.
	s.yield = yield
	for more := true; more; more = yield(returned) {
		s.outermost = prefetch.Of(&more)
		s.user.working.add(prefetch.Goroutine())
		s.user.body(Stay{s.user, s.user.stays.Load()})
	}
}

// onBorrowedStack tells a body from the goroutines that it has started, which may share its context and so its Stay.
// Go gives a goroutine no identity. But it has this one flag, which is not inherited and which nothing else here sets.
func onBorrowedStack() bool {
	marked := debug.SetPanicOnFault(true)
	if !marked {
		debug.SetPanicOnFault(false)
	}
	return marked
}
