package queue

import (
	"context"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
)

var leap = &partition.Command{Op: 0xd2, Name: "queue.leap", Effect: partition.Deletes, Replication: partition.Local, Run: runLeap}

// leap is for a copy of a queue. The original has gone on giving out numbers, and consumers know a message by its ID.
// No queue takes a message in each tick, so the time is past every number that it, or an earlier copy of it, will reach.
func (q *queue) leap() {
	q.tail, q.delayed = max(q.tail, uint64(q.now)), max(q.delayed, uint64(q.now))
	if q.waiting == 0 {
		q.head = q.tail
	}
}

// leapAfterLoss comes before a number is given out. A cluster that may have gone back cannot tell which queues have, so
// all of its queues go by the time from then on.
func (q *queue) leapAfterLoss() {
	if q.tx.LeastVersion() > 0 {
		q.leap()
	}
}

// Leap keeps all of an account's queues from giving out the IDs of messages that a promotion has lost.
func (c Client) Leap(ctx context.Context, account string) error {
	const queuesPerPage, queuesAtOnce = 5000, 64
	for from, more := "", true; more; more = from != "" {
		found, next, err := c.List(ctx, account, "", from, queuesPerPage, false)
		if err != nil {
			return err
		}
		var leaping errgroup.Group
		leaping.SetLimit(queuesAtOnce)
		for _, listed := range found {
			leaping.Go(func() error {
				_, err := c.run(ctx, leap, Name{account, listed.Name}, nil, nil)
				return err
			})
		}
		if err := leaping.Wait(); err != nil {
			return err
		}
		from = next
	}
	return nil
}

func runLeap(tx partition.Tx, request partition.Request) ([]byte, error) {
	q, exists, err := open(tx, request.Key, partition.Deletes)
	defer q.close()
	if err == nil && exists && !q.loading {
		q.leap()
		q.saveHeader()
	}
	return nil, err
}
