package queue

import (
	"context"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/access"
	"strake/internal/partition"
)

// DropAccess takes the stored policies from all of an account's queues. It changes only this site, in any role,
// and is for an account that no client can change meanwhile. It can be repeated.
func (c Client) DropAccess(ctx context.Context, account string) error {
	const pageSize, queuesAtOnce = 1000, 32
	for from, more := "", true; more; more = from != "" {
		queues, next, err := c.List(ctx, account, "", from, pageSize, false)
		if err != nil {
			return err
		}
		var dropping errgroup.Group
		dropping.SetLimit(queuesAtOnce)
		for _, q := range queues {
			dropping.Go(func() error {
				_, err := c.run(ctx, dropAccess, Name{Account: account, Queue: q.Name}, nil, nil)
				return err
			})
		}
		if err := dropping.Wait(); err != nil {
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
	if err == nil && p.Access.Grants() {
		p.setAccess(tx, access.Rules{})
		q.saveProperties(p)
	}
	return nil, err
}
