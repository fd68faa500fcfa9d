package queue

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/access"
	"strake/internal/partition"
)

// DropAccess takes the stored policies from all of an account's queues. It changes only this site, in any role.
// It can be repeated, and may fail with access.ErrOvertaken.
func (c Client) DropAccess(ctx context.Context, account string, permit access.Permit) error {
	const pageSize, queuesAtOnce = 1000, 32
	for from, more := "", true; more; more = from != "" {
		queues, next, err := c.List(ctx, account, "", from, pageSize, false)
		if err != nil {
			return err
		}
		granting := make([]access.Seen, len(queues))
		var reading errgroup.Group
		reading.SetLimit(queuesAtOnce)
		for i, q := range queues {
			reading.Go(func() error {
				name := Name{Account: account, Queue: q.Name}
				d, err := c.Inspect(ctx, name)
				if err == nil && d.Access.Grants() {
					granting[i] = access.Seen{Key: name.Boundary(), SetAt: d.accessSetAt.Time()}
				} else if refusal, refused := errors.AsType[*partition.Refusal](err); refused && refusal.Code == errNoQueue.Code {
					return nil
				}
				return err
			})
		}
		if err := reading.Wait(); err != nil {
			return err
		}
		granting = slices.DeleteFunc(granting, func(s access.Seen) bool { return s.Key == nil })
		if err := access.Drop(ctx, c.Executor, dropAccess, permit, granting); err != nil {
			return err
		}
		from = next
	}
	return nil
}

var dropAccess = &partition.Command{Op: 0xdf, Name: "queue.drop-access", Effect: partition.Deletes, Replication: partition.Local, Run: runDropAccess}

func runDropAccess(tx partition.Tx, request partition.Request) ([]byte, error) {
	q, exists, err := open(tx, request.Key, partition.Deletes)
	defer q.close()
	if err != nil || !exists {
		return nil, err
	}
	p, err := getProperties(tx, q.boundary)
	if err != nil || !p.Access.Grants() {
		return nil, err
	}
	if err := access.CheckUnchanged(request, p.accessSetAt.Time()); err != nil {
		return nil, err
	}
	p.setAccess(tx, access.Rules{})
	q.saveProperties(p)
	return nil, nil
}
