package account

import (
	"context"
	"slices"
	"sync"
	"time"

	"strake/internal/rpc"
)

const askTimeout = 2 * time.Second

var askConfigured = rpc.Procedure[rpc.None, []Account]{ID: 0x0628, Name: "accounts.configured"}

// ServeConfigured has a front-end tell which accounts its configuration names.
func ServeConfigured(endpoint *rpc.Endpoint, configured []Account) {
	askConfigured.Serve(endpoint, func(context.Context, rpc.None) ([]Account, error) { return configured, nil })
}

// AskConfigured returns the configured accounts of those front-ends that answer. Where they differ, the first prevails.
func AskConfigured(ctx context.Context, frontends []rpc.Caller) (all []Account) {
	answers := make([][]Account, len(frontends))
	var asking sync.WaitGroup
	for i, frontend := range frontends {
		asking.Go(func() { answers[i], _ = askConfigured.CallWithin(ctx, askTimeout, frontend, rpc.None{}) })
	}
	asking.Wait()
	return Union(answers...)
}

// Union returns the first account of each name.
func Union(lists ...[]Account) (all []Account) {
	for _, a := range slices.Concat(lists...) {
		if !includes(all, a.Name) {
			all = append(all, a)
		}
	}
	return all
}
