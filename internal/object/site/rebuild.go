package site

import (
	"context"

	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// KeepLinks lets replication go on after a rebuild that is known to have lost nothing, and that has raised the site's
// partition.Tx.LeastVersion from before to after. A link that had diverged already stays so.
func KeepLinks(ctx context.Context, executor partition.Executor, before, after uint64) error {
	accounts, err := account.Load(ctx, executor, account.Snapshot{})
	for name, link := range accounts.Links() {
		if err == nil && link.State() != account.Unlinked {
			link, err = changeLink(ctx, accounts.RegistryFor(name, executor), name, func(l *account.Link) error {
				if l.LeastVersion == before {
					l.LeastVersion = after
				}
				return nil
			})
		}
		if err == nil {
			err = watchForDivergence(ctx, executor, name, link)
		}
	}
	return err
}

// watchForDivergence has the owner of a secondary's first key report any loss that comes after the link was made.
func watchForDivergence(ctx context.Context, executor partition.Executor, name string, link account.Link) error {
	if link.Standing.Role != partition.Secondary {
		return nil
	}
	from := partition.Guard{Scope: partition.DivergenceScope + name, Version: link.LeastVersion + 1}
	return catalog.RaiseMinVersion(ctx, executor, from, keys.Interval{Start: []byte(name), End: keys.AfterPartition([]byte(name))})
}
