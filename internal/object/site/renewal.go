package site

import (
	"context"

	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// The news of a renewal at the primary overtakes the changes that wait in its outboxes. Those are all from before the loss, so
// the renewal would have taken any rules that they bring. The secondary's ranges therefore learn of it before it drops its own
// rules, and from then on apply the changes of that term without theirs.

// renewed is 1 for each linkName whose primary has renewed access.
var renewed = partition.NewNumberRegister[uint64]("$renewed/")

// knowsOfRenewal is the guard's version in a request that has been refused for one. It is above every least version.
const knowsOfRenewal = 1 << 63

// apply is for the account's secondary in that term.
func (u accountUpdate) apply(ctx context.Context, accounts account.Registry, term uint32) error {
	name := u.Account.Name
	takeKeys := func() error { return accounts.Follow(ctx, u.Account, term, u.Version, u.Seeding) }
	if !u.Renewed {
		return takeKeys()
	}
	return account.FollowRenewal(ctx, accounts, name, term, takeKeys, func() error {
		return catalog.RaiseMinVersion(ctx, accounts.Executor, renewed.Guard(linkName(name, term), 1), access.AccountKeys(name))
	})
}

// applyMindingRenewal guards the request, so that one which has found no renewal is never committed after its range has learnt of one.
func applyMindingRenewal(ctx context.Context, executor partition.Executor, link string, request partition.Request) ([]byte, error) {
	request.Guard = renewed.Guard(link, 0)
	end, err := executor.Execute(ctx, applyCommand, request)
	if rpc.CodeOf(err) != rpc.Stale {
		return end, err
	}
	request.Guard = renewed.Guard(link, knowsOfRenewal)
	return executor.Execute(ctx, applyCommand, request)
}

// isRenewed is for the command that applies such a request.
func isRenewed(tx partition.Tx, link string, request partition.Request) (bool, error) {
	is := renewed.Get(tx.MinVersions(), link) != 0
	if !is && request.Guard.Version == knowsOfRenewal { // It was refused for another reason, and must come again with its guard.
		return false, rpc.Errorf(rpc.Unavailable, "the range has just changed")
	}
	return is, nil
}

// withoutRules returns a row of any kind, less the public access and the stored policies that it holds.
func withoutRules(key []byte, row partition.Row) (_ partition.Row, err error) {
	boundary, name := keys.Split(key)
	if _, inCatalog := catalogOf(boundary); inCatalog {
		row.Value, err = catalog.WithoutAccess(name, row.Value)
	} else {
		row, _, err = queue.TakeAccess(key, row)
	}
	return row, err
}
