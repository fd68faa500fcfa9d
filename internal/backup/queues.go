package backup

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"strake/internal/migrate"
	"strake/internal/object/ingest"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/backups"
)

// beginQueues writes the first row of every queue, but only while its account exists. The workers' writes
// have no such guard, and need none: a queue keeps its account, and they write no more of one that is deleted.
func (r *restore) beginQueues(ctx context.Context) error {
	guarded, err := r.guarded(ctx)
	if err != nil {
		return err
	}
	beginning, ctx := errgroup.WithContext(ctx)
	beginning.SetLimit(namesAtOnce)
	for _, source := range r.ranges {
		beginning.Go(func() error {
			snapshot, err := backups.OpenSnapshot(source.Root, source.Bounds, r.archive.extentFiles(source))
			for i := 0; i < len(r.accounts) && err == nil; i++ {
				if within := source.Bounds.Intersect(keys.Prefixed(queue.Prefix(r.accounts[i].Name))); !within.Empty() {
					err = persist(ctx, func(context.Context) error { // An attempt has no time limit, since a range may have very many queues.
						return writeHeaders(ctx, snapshot, within, ingest.NewWriter(guarded, r.state.Scope, nil))
					})
				}
			}
			return err
		})
	}
	return beginning.Wait()
}

func writeHeaders(ctx context.Context, snapshot backups.SnapshotReader, within keys.Interval, out *ingest.Writer) error {
	err := snapshot.ScanFirsts(ctx, within, migrate.Rows(func(key []byte, row partition.Row) error {
		if !queue.IsHeader(key) {
			return nil
		}
		return out.Add(ctx, key, row)
	}))
	if err != nil {
		return err
	}
	return out.Close(ctx)
}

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
