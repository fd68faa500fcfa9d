package account

import (
	"cmp"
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
	askToRemember = rpc.Procedure[rpc.None, rpc.None]{ID: 0x062b, Name: "accounts.remember"} // It needs format 8.
)

// ServeFrontend has a front-end tell which accounts its configuration names, and read the rows again, save its Memory or store the uses of keys when it is asked to.
func ServeFrontend(endpoint *rpc.Endpoint, configured func() []Account, reload, storeKeyUse, awaitSaved func(context.Context) error) {
	askToRemember.Serve(endpoint, func(ctx context.Context, _ rpc.None) (rpc.None, error) {
		return rpc.None{}, cmp.Or(reload(ctx), awaitSaved(ctx))
	})
	askForKeyUse.Serve(endpoint, func(ctx context.Context, _ rpc.None) (rpc.None, error) { return rpc.None{}, storeKeyUse(ctx) })
	askConfigured.Serve(endpoint, func(context.Context, rpc.None) ([]Account, error) { return configured(), nil })
	askToReload.Serve(endpoint, func(ctx context.Context, _ rpc.None) (rpc.None, error) { return rpc.None{}, reload(ctx) })
}

// Spread has the front-ends read the accounts again. One that does not answer follows as after any change, or stops serving.
func Spread(ctx context.Context, frontends []rpc.Caller) {
	askAll(ctx, askToReload, reloadTimeout, frontends)
}

// Remembering returns a Registry, and what must follow its changes. If any has ended a credential, that has the
// front-ends store it in their Memory, so that it outlives a recovery. Those that do not answer soon are passed over.
func (g Registry) Remembering(ctx context.Context, frontends []rpc.Caller) (_ Registry, finish func()) {
	var hasWithdrawn atomic.Bool
	g.onWithdrawal = func() { hasWithdrawn.Store(true) }
	return g, func() {
		if hasWithdrawn.Load() {
			askAll(ctx, askToRemember, askTimeout, frontends)
		}
	}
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

// AskConfigured returns the configured accounts of those front-ends that answer. Where they differ, the first prevails that is from no old file.
func AskConfigured(ctx context.Context, frontends []rpc.Caller) []Account {
	answers := askEachConfigured(ctx, frontends)
	all := slices.Concat(answers...)
	slices.SortStableFunc(all, func(a, b Account) int { return len(a.RefusedKeys) - len(b.RefusedKeys) })
	return Union(append(withoutOldFiles(answers, func(Account) bool { return false }), all)...)
}

// withoutOldFiles takes each front-end's answer. It leaves out an account that has a key which any of them refuses. So it does
// if any has replaced the key, or wasReplaced says so, unless most of them have the same keys. Of the rest it
// keeps the most common, since nobody remembers a key that was replaced before format 8.
func withoutOldFiles(answers [][]Account, wasReplaced func(Account) bool) (left [][]Account) {
	former, refused, holders := map[string][]fingerprint{}, map[string][]fingerprint{}, map[fingerprint]int{}
	for _, a := range slices.Concat(answers...) {
		if len(a.RefusedKeys) == 0 { // An old file replaces nothing.
			former[a.Name] = append(former[a.Name], a.FormerKeys...)
		}
		refused[a.Name] = append(refused[a.Name], a.RefusedKeys...)
		holders[fingerprintOf(a.Name, a.Keys)]++
	}
	isOld := func(a Account) bool {
		replaced := wasReplaced(a)
		for slot, key := range a.Keys {
			if slices.Contains(refused[a.Name], keyFingerprint(slot, key)) {
				return true
			}
			replaced = replaced || len(key) > 0 && slices.Contains(former[a.Name], keyFingerprint(slot, key))
		}
		return replaced && 2*holders[fingerprintOf(a.Name, a.Keys)] <= len(answers)
	}
	most := map[string]int{}
	for _, a := range slices.DeleteFunc(slices.Concat(answers...), isOld) {
		most[a.Name] = max(most[a.Name], holders[fingerprintOf(a.Name, a.Keys)])
	}
	isOutvoted := func(a Account) bool { return isOld(a) || holders[fingerprintOf(a.Name, a.Keys)] < most[a.Name] }
	for _, configured := range answers {
		left = append(left, slices.DeleteFunc(slices.Clone(configured), isOutvoted))
	}
	return left
}

func askEachConfigured(ctx context.Context, frontends []rpc.Caller) [][]Account {
	answers := make([][]Account, len(frontends))
	var asking sync.WaitGroup
	for i, frontend := range frontends {
		asking.Go(func() { answers[i], _ = askConfigured.CallWithin(ctx, askTimeout, frontend, rpc.None{}) })
	}
	asking.Wait()
	return answers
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
