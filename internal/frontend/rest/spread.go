package rest

import (
	"context"
	"sync"
	"sync/atomic"

	"strake/internal/frontend/httpd"
)

// Spread calls do for each number below n, and returns the first failure. Up to most calls run at once, if the front-end has
// the memory for so many goroutines, and least do in any case. Each goroutine makes several, since growing a stack costs as much as a command.
// Work that is no client's request bounds its own memory.
func Spread(ctx context.Context, n, least, most int, do func(i int) error) error {
	var taken atomic.Int64
	var failed sync.Once
	var failure error
	contained := func(i int) (err error) {
		defer httpd.ContainPanic(&err)
		return do(i)
	}
	work := func() {
		for i := int(taken.Add(1)); i <= n; i = int(taken.Add(1)) {
			if err := contained(i - 1); err != nil {
				failed.Do(func() { failure = err })
			}
		}
	}
	state := StateOf(ctx)
	if state != nil {
		state.loopHandle.Leave()
	}
	var others sync.WaitGroup
	for running := 1; running < min(n, most); running++ {
		if running < least || state == nil || state.Client == nil {
			others.Go(work)
		} else if helpers := state.Helpers(); helpers.TryTake() {
			others.Go(func() {
				defer helpers.Release()
				work()
			})
		} else {
			break
		}
	}
	work()
	others.Wait()
	return failure
}

// PayForCommands is httpd.Exchange.PayForCommands.
func PayForCommands(r *Request, n int) error {
	if r.exchange == nil {
		return nil
	}
	return r.exchange.PayForCommands(r.Context(), n)
}
