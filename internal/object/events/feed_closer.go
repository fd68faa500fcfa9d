package events

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wait"
)

const (
	closeInterval = 10 * time.Second
	closesAtOnce  = 8
)

// FeedCloser ends each feed's newest segment once its hour is over. Some readers take only the segments that have
// ended, and so would never get a quiet account's last changes. The leading coordinator runs one.
type FeedCloser struct {
	Executor partition.Executor
	Log      *slog.Logger
}

// Run goes on until ctx ends.
func (c FeedCloser) Run(ctx context.Context) {
	var known account.Snapshot
	containers := catalog.New(catalog.Containers, c.Executor)
	for wait.Sleep(ctx, closeInterval) == nil {
		loading, cancel := context.WithTimeout(ctx, closeInterval)
		fresh, err := account.Load(loading, c.Executor, known)
		cancel()
		if err == nil {
			known = fresh
			c.closeAll(ctx, containers, feedsToTend(known))
		}
	}
}

func feedsToTend(s account.Snapshot) (accounts []string) {
	for name, jobs := range s.AllJobs {
		if jobs.TendsFeeds {
			accounts = append(accounts, name)
		}
	}
	return accounts
}

func (c FeedCloser) closeAll(ctx context.Context, containers *catalog.Catalog, accounts []string) {
	var closing errgroup.Group
	closing.SetLimit(closesAtOnce)
	for _, name := range accounts {
		closing.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, closeInterval)
			defer cancel()
			container := blob.Container{Catalog: containers, Account: name, Name: blob.FeedContainer}
			return publication{executor: c.Executor, container: container, spool: Spool{name, blob.FeedContainer}}.closeSegment(ctx)
		})
	}
	if err := closing.Wait(); err != nil {
		c.Log.Debug("a change feed's segment cannot be closed at present", "error", err)
	}
}

// closeSegment reads the index first. Until that shows, a restore may still be loading the spool.
func (p publication) closeSegment(ctx context.Context) error {
	consumable, _, err := p.positionOf(ctx, segmentsName)
	if isRefusal(err, catalog.Containers.NotFound) || isRefusal(err, "BlobNotFound") {
		return nil
	} else if err != nil {
		return err
	}
	cursor, err := p.spool.askCursor(ctx, p.executor, closeSegmentCommand)
	if err != nil || !cursor.file.endsSegment() || segment(consumable) > cursor.file.segment {
		return err
	}
	return p.raiseLastConsumable(ctx, cursor.file.segment+1)
}

var closeSegmentCommand = &partition.Command{Op: 0xaf, Name: "events.close-segment", Effect: partition.Deletes, Run: runCloseSegment}

// runCloseSegment moves the cursor to the end of a segment whose hour is over, but only while the spool is empty. A publisher
// reads its entries before the cursor. So one that has the earlier cursor has only entries whose files exist already.
func runCloseSegment(tx partition.Tx, request partition.Request) ([]byte, error) {
	boundary := keys.Boundary(request.Key)
	tx.Lock(boundary)
	cursor, err := loadCursor(tx, boundary)
	isDue := cursor != feedCursor{} && !cursor.file.endsSegment() && cursor.file.segment < segmentOf(tx.Now())
	if err == nil && isDue && !tx.Watermark(string(keys.Tenant(boundary)), FeedChannel).Before(tx.Now()) {
		cursor.file.index = maxFilesInSegment - 1
		storeCursor(tx, boundary, cursor)
	}
	return cursor.append(nil), err
}
