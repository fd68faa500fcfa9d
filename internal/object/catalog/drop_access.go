package catalog

import (
	"bytes"
	"context"

	"strake/internal/object/access"
	"strake/internal/partition"
	"strake/internal/partition/keys"
)

// DropAccess takes the public access and the stored policies from all of an account's names, soft-deleted ones too. It changes only
// this site, in any role. It can be repeated, and may fail with access.ErrOvertaken.
func (c *Catalog) DropAccess(ctx context.Context, account string, permit access.Permit) error {
	const pageSize = 1000
	for from, more := "", true; more; more = from != "" {
		entries, next, err := c.ListAll(ctx, account, "", from, pageSize)
		if err != nil {
			return err
		}
		var granting []access.Seen
		for _, e := range entries {
			if e.Access.Grants() {
				granting = append(granting, access.Seen{Key: c.service.entryKey(account, e.rowName()), SetAt: e.Modified})
			}
		}
		if err := access.Drop(ctx, c.executor, dropAccess, permit, granting); err != nil {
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
	if err := access.CheckUnchanged(request, e.Modified); err != nil {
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

// WithoutAccess returns the value of any row of a catalog's partition, less the access rules that it holds.
func WithoutAccess(row, value []byte) ([]byte, error) {
	if !bytes.HasPrefix(row, []byte(entryRows)) {
		return value, nil
	}
	e, err := parseEntry(value)
	e.Access = access.Rules{}
	return e.append(nil), err
}
