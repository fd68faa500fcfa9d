package httpd

import (
	"time"

	"strake/internal/loop"
)

// recheckInterval is how long a transfer goes on before its guards are asked again.
const recheckInterval = 2 * time.Second

// guards say whether a request that was let in may go on. A client decides how long its transfer takes, and
// what the end of its body asks for, so being let in at the start is not enough.
type guards struct {
	checks     []func() error
	asked      time.Time
	failure    error // It is final.
	loopHandle loop.Handle
}

// Guard has the request's transfers, in both directions, fail with check's error as soon as it has one.
// Only the handler's goroutine may call it, and check runs there too.
func (x *Exchange) Guard(check func() error) { x.guards.checks = append(x.guards.checks, check) }

// Recheck asks the guards, unless they were asked a moment ago. Only the handler's goroutine may call it.
func (x *Exchange) Recheck() error { return x.guards.recheck() }

func (g *guards) recheck() error {
	if g == nil || len(g.checks) == 0 {
		return nil
	}
	if time.Since(g.asked) >= recheckInterval {
		g.loopHandle.Leave()
		for i := 0; i < len(g.checks) && g.failure == nil; i++ {
			g.failure = g.checks[i]()
		}
		g.asked = time.Now()
	}
	return g.failure
}
