package httpd

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// ErrPanic marks the errors of ContainPanic.
var ErrPanic = errors.New("panic")

// ContainPanic, when deferred, keeps one request's panic from ending the process: a front-end holds
// no state that it could have broken. Every goroutine that works for a request defers it.
func ContainPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: %v\n%s", ErrPanic, cause, debug.Stack())
	}
}
