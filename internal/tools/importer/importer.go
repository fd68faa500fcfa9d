// Package importer copies a live account from any endpoint with Azure Storage's API into one of this cluster's.
//
// A pass lists both sides and mends each difference. It keeps no state of its own, so resuming is running another.
// It writes with the partition layer's commands, as only an operator can, since the public API cannot set a blob's times.
//
// Invariants:
//  1. It writes only to a collection that was empty when an import from the same endpoint claimed it, and not where that has finished.
//  2. It deletes a blob or an entity only once the source has said, when asked by name, that there is none.
//  3. It never replaces or deletes a blob that a client has written here, and never releases a hold. Unless it
//     is told to Overwrite, it undoes no other change of a client's either. Owners see to that, by a catalog.ImportClaim.
//  4. A blob has its provenance only if all of its content came from the one state of the original that this names.
//  5. It changes the source only by moving messages, each of which is stored here before it is deleted there.
//  6. A collection's import finishes only if no other pass has written to it since the check began to compare it, and the cluster has lost nothing.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"strake/internal/frontend/rest"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/object/table/entity"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream/client"
	"strake/internal/tools/importer/source"
)

const (
	objectsAtOnce, collectionsAtOnce = 1024, 8

	// maxMemoryBytes bounds the content that is on its way.
	maxMemoryBytes = 320 << 20

	// maxOutages is how many objects may fail for want of an answer before a pass gives up.
	maxOutages = 50

	commandTimeout = 30 * time.Second
)

// Config is what a Pass needs.
type Config struct {
	Source   *source.Account
	Executor partition.Executor
	Streams  *client.Client // To read blobs back.
	Leader   rpc.Caller     // To ask for lost extents.
	Account  string
	Prefix   Prefix

	// Tell is called by one goroutine at a time.
	Tell func(Event)
}

// EventKind is the reason for telling of something.
type EventKind string

// The kinds of Event.
const (
	Skipped  EventKind = "skipped"  // The sides still differ in it.
	Notice   EventKind = "notice"   // Something is left to the operator.
	Snapshot EventKind = "snapshot" // Detail is its name here.
)

// Event is something that an operator should know of one object or collection.
type Event struct {
	Kind     EventKind `json:"kind"`
	Name     string    `json:"name"`               // In the form that a Prefix has.
	Snapshot string    `json:"snapshot,omitempty"` // At the source.
	Detail   string    `json:"detail"`
}

// Counts are what a pass has done so far, with blobs, entities and messages alike.
type Counts struct {
	Collections atomic.Int64 // That the source has under the prefix.
	Finished    atomic.Int64 // Those of them in which an earlier import has ended the comparison of something under the prefix.

	Compared, Copied, Deleted, Bytes atomic.Int64

	Moving  atomic.Int64 // They changed while they were being copied.
	Skipped atomic.Int64
}

// Differences is zero if the pass found both sides to agree.
func (c *Counts) Differences() int64 {
	return c.Copied.Load() + c.Deleted.Load() + c.Moving.Load() + c.Skipped.Load()
}

// Pass is one comparison of everything under the prefix.
type Pass struct {
	Config
	MoveMessages bool
	Overwrite    bool // Undo what clients have changed so far.
	Verify       bool // Also read every blob back, and require the source's queues to be empty.

	// Follows is the pass that came just before a check, if any. A loss since that began may have taken messages which it moved.
	Follows *Pass

	Counts Counts

	containers, tables *catalog.Catalog
	queues             queue.Client
	ledger             ledger
	protections        *protections
	objects            errgroup.Group
	memory             *semaphore.Weighted
	giveUp             context.CancelCauseFunc
	amending           sync.Mutex
	leastVersion       uint64 // The cluster's, when this pass began, or the one that it follows.

	mu      sync.Mutex
	outages int
	covered []*collection
}

// Run fails only if it could not go on. What it could not copy is in Counts, and has been told.
func (p *Pass) Run(ctx context.Context) error {
	ctx, p.giveUp = context.WithCancelCause(ctx)
	defer p.giveUp(nil)
	p.containers, p.tables = catalog.New(catalog.Containers, p.Executor), catalog.New(catalog.Tables, p.Executor)
	p.queues, p.ledger = queue.Client{Executor: p.Executor}, ledger{localTable{p.tables, p.Account, LedgerTable}}
	p.memory, p.protections = semaphore.NewWeighted(maxMemoryBytes), &protections{executor: p.Executor}
	p.objects.SetLimit(objectsAtOnce)
	if err := p.noteLosses(ctx); err != nil {
		return err
	}
	var collections errgroup.Group
	collections.SetLimit(collectionsAtOnce)
	id := rand.Uint64()
	for _, s := range []service{blobService{p, entries{p.containers, p.Account, id}}, tableService{p, entries{p.tables, p.Account, id}}, queueService{p}} {
		if err := p.importService(ctx, s, &collections); err != nil {
			p.giveUp(fmt.Errorf("the %s service at %s: %w", s.kind(), p.Source.Endpoint(s.kind()), err))
			break
		}
	}
	return errors.Join(collections.Wait(), p.objects.Wait(), context.Cause(ctx))
}

// Finish records that all which the pass has covered is now the clients', so that no other pass touches it, not even one that is under way.
func (p *Pass) Finish(ctx context.Context) error {
	if err := p.checkHasBytes(ctx); err != nil {
		return err
	}
	for _, c := range p.covered {
		if err := p.checkNoLoss(ctx); err != nil {
			return err
		}
		// After any other obstacle, no pass can write to the collection.
		if err := c.service.finishCheck(ctx, c); err == errDisturbed || err != nil && !is[obstacle](err) {
			return fmt.Errorf("%s: %w", c, err)
		}
		if err := p.ledger.finish(ctx, c); err != nil {
			return err
		}
		if err := c.release(ctx, []string{c.prefix}); err != nil {
			return err
		}
	}
	return cmp.Or(p.checkNoLoss(ctx), p.checkHasBytes(ctx))
}

func (p *Pass) tell(e Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Tell(e)
}

// start waits for a turn, and works on one object in the background.
func (p *Pass) start(ctx context.Context, name func() string, work func() error) {
	p.objects.Go(func() error {
		if err := work(); err != nil {
			p.skip(ctx, name(), err)
		}
		return nil
	})
}

// skip accounts for something that has not been brought up to date.
func (p *Pass) skip(ctx context.Context, name string, err error) {
	if ctx.Err() != nil {
		return
	}
	if errors.Is(err, source.ErrChanged) {
		p.Counts.Moving.Add(1)
		return
	}
	p.Counts.Skipped.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.Tell(Event{Kind: Skipped, Name: name, Detail: err.Error()})
	if !isFinal(err) {
		p.outages++
	}
	if p.outages == maxOutages {
		p.giveUp(fmt.Errorf("%d objects have failed, and the last with this: %w", maxOutages, err))
	}
}

// obstacle is a reason to leave an object or a collection alone.
type obstacle string

func (o obstacle) Error() string { return string(o) }

func is[E error](err error) bool {
	_, ok := errors.AsType[E](err)
	return ok
}

// isFinal reports whether err is an answer, which trying again would not change.
func isFinal(err error) bool {
	return is[obstacle](err) || is[*partition.Refusal](err) || is[*source.Refusal](err) || is[*rest.Error](err) ||
		is[entity.Violation](err) || rpc.CodeOf(err) == rpc.Invalid || rpc.CodeOf(err) == rpc.Corrupt
}

func refusedWith(err error, code string) bool {
	refusal, refused := errors.AsType[*partition.Refusal](err)
	return refused && refusal.Code == code
}

// unless returns err, or nil if that is a refusal with the code.
func unless(code string, err error) error {
	if refusedWith(err, code) {
		return nil
	}
	return err
}

// persist sends a command to this cluster until it is answered. A write must be safe to repeat, or have a condition.
func persist(ctx context.Context, command func(context.Context) error) error {
	return source.Persist(ctx, isFinal, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		return explained(command(ctx))
	})
}

// obtain is persist for a command with a result.
func obtain[T any](ctx context.Context, command func(context.Context) (T, error)) (result T, err error) {
	err = persist(ctx, func(ctx context.Context) (err error) {
		result, err = command(ctx)
		return err
	})
	return result, err
}
