package node

import (
	"context"
	"errors"

	"strake/internal/object/account"
	"strake/internal/partition"
)

// addConfiguredAccounts returns the check that comes before a front-end admits anybody. If that refuses node.toml, the node stops.
func (p *process) addConfiguredAccounts(rows partition.Executor, accounts []account.Account) (*account.Configuration, func(context.Context, account.Snapshot) error) {
	configured, refusal := account.NewConfiguration(rows, accounts, p.earlierKeys(), p.log), make(chan error, 1)
	p.parts = append(p.parts, part{name: "configured keys", run: infallible(configured.Run)}, part{name: "accounts", run: func(ctx context.Context) error {
		select {
		case err := <-refusal:
			return err
		case <-ctx.Done():
			return nil
		}
	}})
	return configured, func(ctx context.Context, s account.Snapshot) error {
		err := configured.Check(ctx, s)
		if errors.Is(err, account.ErrKeysDiffer) && len(refusal) == 0 {
			refusal <- err
		}
		return err
	}
}

// earlierKeys reads what 0.8.0 has left beside node.toml, if anything. It matters only at format 8.
func (p *process) earlierKeys() account.EarlierKeys {
	var left struct {
		Accounts account.EarlierKeys `json:"accounts"`
	}
	if !p.config.readAccessFile(&left) {
		return nil
	}
	return left.Accounts
}
