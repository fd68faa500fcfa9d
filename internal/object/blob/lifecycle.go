package blob

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/format"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
)

// A step of a rule finds up to sweepBatch entries, and deletes them in groups. Before format 9 it deletes only a few at once.
const sweepBatch, sweepConcurrency, ungroupedConcurrency = 2000, 2 * maxGroupCommands, 32

// Rule expires the blobs of one container whose names have a prefix. An age of zero expires nothing.
type Rule struct {
	Container string `cbor:"Container"`
	Prefix    string `cbor:"Prefix"`

	BlobAge    time.Duration `cbor:"BlobAge"`    // Since the blob was last modified.
	VersionAge time.Duration `cbor:"VersionAge"` // Since a previous version ceased to be the current one.

	// CoolAge is how long after it was last modified a hot block blob is given the tier Cool. It needs format 9.
	CoolAge time.Duration `cbor:"CoolAge,omitempty"`
}

func (r *Rule) code(c *codec) {
	number(c, &r.BlobAge)
	number(c, &r.VersionAge)
	number(c, &r.CoolAge)
}

// expires goes by run time.
func (r Rule) expires(e *Status) bool {
	since, age := e.WrittenAt(), r.BlobAge
	if e.Superseded != 0 {
		since, age = e.Superseded, r.VersionAge
	}
	return age > 0 && !since.Time().Add(age).After(e.Now.Time())
}

func (r Rule) cools(e *Status) bool {
	return r.CoolAge > 0 && e.Type == BlockBlob && e.Superseded == 0 && !e.Tier.isCool() && !e.WrittenAt().Time().Add(r.CoolAge).After(e.Now.Time())
}

// Sweep cools what is due for that, and deletes what the rule expires, among the entries from a place in the container's listing on.
// It returns where to go on, which is empty at the end. It deletes as a client would: a blob that has
// changed, is leased or immutable, or has snapshots is left, and the container's Protection keeps what it would keep.
// So is one with uncommitted blocks, which nothing would keep. If it has left one for lack of room, or to an import,
// it does the rest, and returns a catalog.PassedOver.
//
// The files of the change feed go later. See expiredOfFeed.
func (t Container) Sweep(ctx context.Context, rule Rule, from []byte) (next []byte, deleted int64, err error) {
	deleting, unfailed := errgroup.WithContext(ctx)
	var count atomic.Int64
	var passedOver atomic.Pointer[catalog.PassedOver]
	listing := &Listing{Prefix: rule.Prefix, From: from, Limit: sweepBatch, Versions: rule.VersionAge > 0}
	list := func(visit func(*Entry)) (Progress, error) { return t.List(ctx, listing, visit) }
	deleting.SetLimit(ungroupedConcurrency)
	if t.Name == FeedContainer {
		list = func(visit func(*Entry)) (Progress, error) { return t.expiredOfFeed(ctx, listing, rule, visit) }
	} else if t.Format.AtLeast(format.V9) {
		t.Grouper = new(Grouper)
		deleting.SetLimit(sweepConcurrency)
		listing.From = slices.MaxFunc([][]byte{from, keys.AppendEscaped(nil, rule.Prefix)}, bytes.Compare)
		list = func(visit func(*Entry)) (Progress, error) {
			return t.list(ctx, listDueCommand, listing, &listDueArgs{listing, rule}, visit)
		}
	}
	_, err = list(func(e *Entry) {
		var due *expired
		if deletes, cools := rule.expires(&e.Status), rule.cools(&e.Status); deletes || cools {
			due = &expired{Ref{Container: t, Name: string(e.Name)}, e.Modified, deletes, cools}
			if e.Superseded != 0 {
				due.Version = e.Version
			}
		}
		if due == nil {
			return
		}
		deleting.Go(func() error {
			if err := unfailed.Err(); err != nil {
				return err
			}
			isDeleted, err := due.apply(ctx)
			if rpc.CodeOf(err) == rpc.Full { // The deletes are what makes room.
				err = catalog.PassedOver{Reason: err}
			}
			if reason, isLeft := err.(catalog.PassedOver); isLeft {
				passedOver.Store(&reason)
				return nil
			} else if _, refused := errors.AsType[*partition.Refusal](err); refused {
				return nil
			} else if isDeleted {
				count.Add(1)
			}
			return err
		})
	})
	err = errors.Join(err, deleting.Wait())
	if reason := passedOver.Load(); err == nil && reason != nil {
		err = *reason
	}
	return listing.From, count.Load(), err
}

type listDueArgs struct {
	listing *Listing
	rule    Rule
}

func (a *listDueArgs) code(c *codec) {
	a.listing.code(c)
	a.rule.code(c)
}

// listDueCommand lists only what a rule would change, so that the rest never leaves its owner.
var listDueCommand = &partition.Command{Op: 0xe8, Name: "blob.list-due", Effect: partition.Reads, Sifts: true, Footprint: partition.Times(listedGrowth),
	Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		a := &listDueArgs{listing: new(Listing)}
		return runListing(tx, request, a, a.listing, func(l *lister, within keys.Interval) ([]byte, error) {
			now := TicksOf(tx.RunTime())
			l.wanted = func(p *Properties) bool {
				status := Status{*p, now}
				return a.rule.expires(&status) || a.rule.cools(&status)
			}
			return l.walk(within)
		})
	}}

// expired is a blob or a version as a rule has seen it.
type expired struct {
	Ref
	modified Ticks

	deletes, cools bool
}

// apply cools a blob that is due for both if its delete is refused, since that one may stay for years.
func (e *expired) apply(ctx context.Context) (isDeleted bool, err error) {
	unchanged := Conditions{IfMatch: string(e.modified.AppendETag(nil))}
	if e.deletes {
		command := deleteCommand
		if e.Version == 0 {
			command = deleteIdleCommand
		}
		err = e.call(ctx, command, &Deletion{Conditions: unchanged}, nil, &deleted{})
		if _, refused := errors.AsType[*partition.Refusal](err); !refused || !e.cools {
			return err == nil, err
		}
	}
	return false, e.call(ctx, coolCommand, &unchanged, nil, &none{})
}

var deleteIdleCommand = define(partition.Command{Op: 0xe0, Name: "blob.delete-idle", Effect: partition.Deletes},
	func(b *rows, a *Deletion) (reply deleted, err error) {
		a.ifIdle = true
		err = b.deleteBlob(a, &reply)
		return reply, err
	})

// coolCommand leaves a blob that has been given a cool tier meanwhile, which may be another.
// It does not move ChangedAt, by which a rename tells what a client has written since it began. Nor does it heed a lease, which is among clients.
var coolCommand = define(partition.Command{Op: 0xed, Name: "blob.cool", Effect: partition.Writes},
	func(b *rows, k *Conditions) (none, error) {
		b.lock()
		h, err := b.head(0)
		if err != nil || h.Tier.isCool() {
			return none{}, err
		}
		if err := k.check(h.Modified, h.Tags); err != nil {
			return none{}, err
		}
		return none{}, changeTier(b, h, Cool)
	})
