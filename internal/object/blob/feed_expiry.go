package blob

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"
)

// The change feed has a directory of files, and a manifest, for each hour. Python's reader resumes by passing over manifests until it meets
// the one in its token, and then over that hour's files in the same way. It goes on with the next hour if only the file is missing,
// and finds nothing more if the manifest is. So no rule deletes a manifest, and no file goes while its hour has or may gain one that is kept.

// feedHour is for how long a directory of the feed gains files.
const feedHour = time.Hour

// expiredOfFeed is List for the files of the feed that a rule may delete. The newest is never among them, since a late change may follow it.
func (t Container) expiredOfFeed(ctx context.Context, listing *Listing, rule Rule, visit func(*Entry)) (Progress, error) {
	var page []Entry
	progress, err := t.List(ctx, listing, func(e *Entry) {
		page = append(page, Entry{Name: slices.Clone(e.Name), Status: e.Status})
	})
	hour, due := "", false
	for i := 1; i < len(page) && err == nil; i++ {
		file := &page[i-1]
		if !rule.expires(&file.Status) || !rule.expires(&page[i].Status) {
			continue
		}
		if directory := path.Dir(string(file.Name)) + "/"; directory != hour {
			hour = directory
			due, err = t.hasHourExpired(ctx, rule, hour, !strings.HasPrefix(string(page[len(page)-1].Name), hour))
		}
		if due {
			visit(file)
		}
	}
	return progress, err
}

// hasHourExpired reports whether all the files of a directory have, and no more are to come. None are once a later hour has begun.
func (t Container) hasHourExpired(ctx context.Context, rule Rule, hour string, isOver bool) (expired bool, err error) {
	listing, progress := &Listing{Prefix: hour}, Paused
	for expired = true; expired && err == nil && progress != Done; {
		listing.Limit = sweepBatch
		progress, err = t.List(ctx, listing, func(e *Entry) {
			expired = expired && rule.expires(&e.Status)
			isOver = isOver || Rule{BlobAge: feedHour}.expires(&e.Status)
		})
	}
	return expired && isOver && err == nil, err
}
