package blob

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/partition"
)

// A rule looks at sweepBatch entries at a time, and deletes sweepConcurrency at once.
const sweepBatch, sweepConcurrency = 1000, 8

// Rule expires the blobs of one container whose names have a prefix. An age of zero expires nothing.
type Rule struct {
	Container string `cbor:"Container"`
	Prefix    string `cbor:"Prefix"`

	BlobAge    time.Duration `cbor:"BlobAge"`    // Since the blob was last modified.
	VersionAge time.Duration `cbor:"VersionAge"` // Since a previous version ceased to be the current one.
}

// expires goes by run time.
func (r Rule) expires(e *Entry) bool {
	since, age := e.WrittenAt(), r.BlobAge
	if e.Superseded != 0 {
		since, age = e.Superseded, r.VersionAge
	}
	return age > 0 && !since.Time().Add(age).After(e.Now.Time())
}

// Sweep deletes what the rule expires among the entries from a place in the container's listing on.
// It returns where to go on, which is empty at the end. It deletes as a client would: a blob that has
// changed, is leased or immutable, or has snapshots is left, and the container's Protection keeps what it would keep.
// So is one with uncommitted blocks, which nothing would keep.
//
// A reader of the change feed goes on from the last file that it has read, and finds nothing once that has gone.
// So a file of the feed goes only when its successor has expired too.
func (t Container) Sweep(ctx context.Context, rule Rule, from []byte) (next []byte, deleted int64, err error) {
	deleting, unfailed := errgroup.WithContext(ctx)
	var count atomic.Int64
	deleting.SetLimit(sweepConcurrency)
	listing := &Listing{Prefix: rule.Prefix, From: from, Limit: sweepBatch, Versions: rule.VersionAge > 0}
	var previous *expired
	_, err = t.List(ctx, listing, func(e *Entry) {
		var due *expired
		if rule.expires(e) {
			due = &expired{Ref{Container: t, Name: string(e.Name)}, e.Modified}
			if e.Superseded != 0 {
				due.Version = e.Version
			}
		}
		if t.Name == FeedContainer {
			due, previous = previous, due
			if previous == nil {
				return
			}
		}
		if due == nil {
			return
		}
		deleting.Go(func() error {
			if err := unfailed.Err(); err != nil {
				return err
			}
			err := due.delete(ctx)
			if _, refused := errors.AsType[*partition.Refusal](err); refused {
				return nil
			} else if err == nil {
				count.Add(1)
			}
			return err
		})
	})
	err = errors.Join(err, deleting.Wait())
	return listing.From, count.Load(), err
}

// expired is a blob or a version as a rule has seen it.
type expired struct {
	Ref
	modified Ticks
}

func (e *expired) delete(ctx context.Context) error {
	command := deleteCommand
	if e.Version == 0 {
		command = deleteIdleCommand
	}
	return e.call(ctx, command, &Deletion{Conditions: Conditions{IfMatch: string(e.modified.AppendETag(nil))}}, nil, &deleted{})
}

var deleteIdleCommand = define(partition.Command{Op: 0xe0, Name: "blob.delete-idle", Effect: partition.Deletes},
	func(b *rows, a *Deletion) (reply deleted, err error) {
		a.ifIdle = true
		err = b.deleteBlob(a, &reply)
		return reply, err
	})
