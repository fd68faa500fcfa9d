package account

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/rpc"
)

const askTimeout, reloadTimeout = 2 * time.Second, 10 * time.Second

var (
	askConfigured = rpc.Procedure[rpc.None, []Account]{ID: 0x0628, Name: "accounts.configured"}
	askToReload   = rpc.Procedure[rpc.None, rpc.None]{ID: 0x0629, Name: "accounts.reload"}
	askForKeyUse  = rpc.Procedure[rpc.None, rpc.None]{ID: 0x062a, Name: "accounts.store-key-use"}
)

// ServeFrontend has a front-end tell which accounts its configuration names, and read the rows again or store the uses of keys when it is asked to.
func ServeFrontend(endpoint *rpc.Endpoint, configuration *Configuration, reload, storeKeyUse func(context.Context) error) {
	askForKeyUse.Serve(endpoint, func(ctx context.Context, _ rpc.None) (rpc.None, error) { return rpc.None{}, storeKeyUse(ctx) })
	askConfigured.Serve(endpoint, func(ctx context.Context, _ rpc.None) ([]Account, error) { return configuration.Accounts(ctx) })
	askToReload.Serve(endpoint, func(ctx context.Context, _ rpc.None) (rpc.None, error) { return rpc.None{}, reload(ctx) })
}

// Spread has the front-ends read the accounts again, and returns how many did not. Those follow as after any change, or stop serving.
func Spread(ctx context.Context, frontends []rpc.Caller) (silent int) {
	return askAll(ctx, askToReload, reloadTimeout, frontends)
}

// GatherKeyUse has the front-ends store the uses of keys that they have seen, and returns how many did not.
func GatherKeyUse(ctx context.Context, frontends []rpc.Caller) (silent int) {
	return askAll(ctx, askForKeyUse, askTimeout, frontends)
}

func askAll(ctx context.Context, procedure rpc.Procedure[rpc.None, rpc.None], timeout time.Duration, frontends []rpc.Caller) (failed int) {
	var failures atomic.Int64
	var asking sync.WaitGroup
	for _, frontend := range frontends {
		asking.Go(func() {
			if _, err := procedure.CallWithin(ctx, timeout, frontend, rpc.None{}); err != nil {
				failures.Add(1)
			}
		})
	}
	asking.Wait()
	return int(failures.Load())
}

// AskConfigured returns the configured accounts of those front-ends that answer. Where they differ, the first prevails that has no refused key.
func AskConfigured(ctx context.Context, frontends []rpc.Caller) []Account {
	answers, _ := askEachConfigured(ctx, frontends)
	all := slices.Concat(answers...)
	slices.SortStableFunc(all, func(a, b Account) int { return len(a.RefusedKeys) - len(b.RefusedKeys) })
	return Union(all)
}

func askEachConfigured(ctx context.Context, frontends []rpc.Caller) ([][]Account, []error) {
	answers, errs := make([][]Account, len(frontends)), make([]error, len(frontends))
	var asking sync.WaitGroup
	for i, frontend := range frontends {
		asking.Go(func() { answers[i], errs[i] = askConfigured.CallWithin(ctx, askTimeout, frontend, rpc.None{}) })
	}
	asking.Wait()
	return answers, errs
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
