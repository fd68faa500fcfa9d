package rpc

import (
	"context"
	"time"
)

// Beats is a loop whose body runs at once, and then every interval until ctx
// ends. A beat that comes while the body runs is taken late.
//
// Unlike a loop around Sleep it does not drift, so a node's periodic chores,
// which start together, share their wake-ups and their writes for good. Those
// are nearly all that an idle node costs.
func Beats(ctx context.Context, interval time.Duration) func(body func() bool) {
	return func(body func() bool) {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for ctx.Err() == nil && body() {
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	}
}
