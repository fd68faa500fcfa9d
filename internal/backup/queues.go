package backup

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/queue"
	"strake/internal/partition"
)

func (r *restore) publishQueues(ctx context.Context, guarded partition.Executor, account string) (err error) {
	queues := queue.Client{Executor: r.Accounts.Executor}
	for from, more := "", true; more && err == nil; more = from != "" {
		err = persist(ctx, func(ctx context.Context) error {
			page, next, err := queues.List(ctx, account, "", from, entriesPerPage, false)
			var ending errgroup.Group
			ending.SetLimit(namesAtOnce)
			for _, q := range page {
				ending.Go(func() error {
					return queue.Client{Executor: guarded}.EndLoad(ctx, queue.Name{Account: account, Queue: q.Name})
				})
			}
			if err = cmp.Or(err, ending.Wait()); err == nil {
				from = next
			}
			return err
		})
	}
	return err
}

// forgetDeletes flushes every range. Queues return under the keys that they had, and if one has just been deleted,
// its range hides and drops all rows with those keys until then.
func (r *restore) forgetDeletes(ctx context.Context) error {
	if r.Only != (Selection{}) {
		return nil
	}
	r.Progress.begin("preparing", 0)
	s := newSurvey(r.Endpoint, r.Leader)
	return s.persist(ctx, s.cover)
}
