package catalog

import (
	"context"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// DropAccess takes the public access and the stored policies from all of an account's names, soft-deleted ones too. It changes only
// this site, in any role, and is for an account that no client can change meanwhile. It can be repeated.
func (c *Catalog) DropAccess(ctx context.Context, account string) error {
	const pageSize, namesAtOnce = 1000, 16
	for from, more := "", true; more; more = from != "" {
		entries, next, err := c.ListAll(ctx, account, "", from, pageSize)
		if err != nil {
			return err
		}
		var dropping errgroup.Group
		dropping.SetLimit(namesAtOnce)
		for _, e := range entries {
			if e.Access.Grants() {
				dropping.Go(func() error {
					_, err := c.executor.Execute(ctx, dropAccess, partition.Request{Key: c.service.entryKey(account, e.rowName())})
					return err
				})
			}
		}
		if err := dropping.Wait(); err != nil {
			return err
		}
		from = next
	}
	// One minimum version for all the names ends every copy of their rules, and an interrupted call leaves nothing to find.
	version, err := c.Version(ctx, account)
	if err != nil {
		return err
	}
	scope := c.service.Scope(account)
	return RaiseMinVersion(ctx, c.executor, partition.Guard{Scope: scope, Version: version}, keys.Prefixed(keys.AppendEscaped(nil, scope)))
}

var dropAccess = &partition.Command{Op: 0xde, Name: "catalog.drop-access", Effect: partition.Deletes, Replication: partition.Local, Run: runDropAccess}

func runDropAccess(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(keys.Boundary(request.Key))
	a, err := load(tx, request.Key)
	e := a.entry
	if err != nil || e.Deleting || !e.Access.Grants() {
		return nil, err
	}
	e.Access = access.Rules{}
	var row partition.Row
	if e.Retained {
		row.ExpiresAt = e.KeptUntil()
	} else {
		e.Modified = tx.Now()
	}
	row.Value = e.append(nil)
	tx.Put(request.Key, row)
	a.raiseVersion(tx, request.Key)
	return nil, nil
}
