package datalake

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/partition/keys"
)

// followsContinuations reports whether the client is known to ask again when an answer has one.
// Others take a 2xx for the end. Hadoop needs them: it gives up on a silent request after 30 s, and
// its second try of a rename is refused, since the destination exists by then.
func (c *call) followsContinuations() bool {
	return c.resumed == nil && strings.Contains(c.r.Header("User-Agent"), "Azure Blob FS/")
}

// hasTime reports whether a walk may start on more, of work that should take that long if it can be continued.
func (k *intentLock) hasTime(limit time.Duration) bool {
	return time.Since(k.began) < limit || !k.followsContinuations()
}

// walk visits the blobs beneath a locked directory, from a place in their listing on, for as long as it makes
// progress and the client waits. It deletes the directory's own blob last, so that it is seen until it is empty.
//
// A rename within the directory that was under way when the walk began may put a file behind it. The walk cannot pass
// the old name until that rename has ended, and no other begins, so a second pass finds all such files. Any other comes after the walk.
func (k *intentLock) walk(from []byte, leaseID string, visit func(blob.Ref) error) error {
	listing := &blob.Listing{Prefix: k.on.Name + "/", From: from}
	if k.followsContinuations() {
		k.walkEnds = k.began.Add(workTime)
	}
	defer k.stride.narrow()
	for first := true; first || k.hasTime(workTime); first = false {
		from = listing.From
		began := time.Now()
		done, err := k.walkOneBatch(listing, leaseID, visit)
		k.stride.adjust(time.Since(began), k.wideWalks)
		if errors.Is(err, blob.ErrPaused) { // The client's next request lists what is left of this batch.
			listing.From = from
			if len(from) == 0 {
				listing.From = keys.AppendEscaped(nil, listing.Prefix)
			}
			if listing.From, err = k.copied.pause(listing.From, k.id); err != nil { // First, since the request has little life left.
				return err
			}
			if err = k.goOn(); err == nil {
				k.renewEarlierLocks(listing.From)
				break
			}
		}
		if done || err != nil {
			return err
		}
	}
	from, err := k.copied.pause(listing.From, k.id)
	if err == nil {
		k.pause(from)
	}
	return err
}

func (k *intentLock) walkOneBatch(listing *blob.Listing, leaseID string, visit func(blob.Ref) error) (done bool, err error) {
	waves, progress, err := k.nextBatch(listing)
	if err != nil {
		return false, err
	}
	for _, depth := range slices.Sorted(maps.Keys(waves)) {
		if err := k.visitAll(waves[depth], visit); err != nil {
			return false, err
		}
	}
	if err := k.deleteCopied(waves, progress); err != nil || progress != blob.Done {
		return false, err
	}
	if !k.secondPass && k.resumed == nil { // Whoever finishes a rename leaves such files alone.
		k.secondPass, listing.From = true, keys.AppendEscaped(nil, listing.Prefix)
		return false, nil
	}
	err = k.outwaitBackup(func() error { return k.unmark(leaseID) })
	k.finished = err == nil
	return err == nil, err
}

// outwaitBackup repeats work for as long as a backup has paused renames, so that a directory is not
// left half moved. If the client follows continuations it returns blob.ErrPaused instead.
func (k *intentLock) outwaitBackup(work func() error) error {
	for {
		if err := work(); !errors.Is(err, blob.ErrPaused) || k.followsContinuations() {
			return err
		}
		if err := cmp.Or(k.life.Recheck(), k.goOn()); err != nil {
			return err
		}
	}
}

// movable waits for a backup only until a continuation is due. The rest of the request's life is for its last batch.
func (k *intentLock) movable(ctx context.Context, options blob.MoveOptions) (*blob.Movable, error) {
	options.Until = k.walkEnds
	return k.on.Movable(ctx, options)
}

// pause leaves the walk, and its locks, to the client's next request.
func (k *intentLock) pause(from []byte) {
	k.ended = true
	if k.target != nil {
		k.target.ended = true
	}
	k.w.SetHeader(continuationHeader, k.walkState.continuation(from, walkLabel(k.on, k.path), k.id))
}

// nextBatch groups directories by their depth, and puts files last. In that order nothing
// is moved beneath a directory that turns out to clash with a file.
func (k *intentLock) nextBatch(listing *blob.Listing) (waves map[int][]blob.Ref, progress blob.Progress, err error) {
	container, start := k.on.Container, *listing
	batch := &surveyor{found: map[string]sighting{}, last: listing.Prefix}
	if k.copied != nil { // The locks that it may leave to a continuation must be few.
		k.stride.narrow()
	}
	listing.Limit, _ = k.stride.sizes()
	container.Grouper = k.stride.grouper
	waves = map[int][]blob.Ref{math.MaxInt: nil}
	var overtaken bool
	progress, err = k.list(listing, func(e *blob.Entry) {
		overtaken = overtaken || k.isOvertakenBy(&e.Properties)
		if k.secondPass && !wasRenamedWithin(&e.Properties, k.on) {
			return
		}
		path, depth := blob.Ref{Container: container, Name: string(e.Name)}, math.MaxInt
		if kindOf(&e.Properties) == directory || k.copied != nil {
			depth = strings.Count(path.Name, "/")
		}
		waves[depth] = append(waves[depth], path)
		batch.add(e)
	})
	if err != nil {
		return nil, progress, err
	}
	if overtaken {
		return nil, progress, errOvertaken
	}
	switch found, err := k.findLateClash(batch, progress); {
	case err != nil:
		return nil, progress, err
	case !found:
		return waves, progress, k.heedWalksBeneath(batch)
	}
	*listing = start
	return k.nextBatch(listing)
}

// list keeps no memory for its reply. What follows may have to wait for some, and walks would then wait for each other.
func (k *intentLock) list(listing *blob.Listing, visit func(*blob.Entry)) (blob.Progress, error) {
	ctx, release := k.life.Step()
	defer release()
	return k.on.Container.List(ctx, listing, func(e *blob.Entry) {
		if !k.lapsed {
			k.heldAt = e.Now
		}
		visit(e)
	})
}

// visitAll gives the request and its lock a new life if all the visits succeed.
func (k *intentLock) visitAll(paths []blob.Ref, visit func(blob.Ref) error) error {
	if err := k.life.Recheck(); err != nil {
		return err
	}
	_, concurrency := k.stride.sizes()
	err := k.outwaitBackup(func() (err error) {
		paths, err = untilPaused(k.life.Context(), paths, concurrency, visit)
		return err
	})
	if err != nil {
		return err
	}
	return k.goOn()
}

// untilPaused begins no visit once one has met a backup's pause, since each would wait as long. It returns those that are left.
func untilPaused(ctx context.Context, paths []blob.Ref, concurrency int, visit func(blob.Ref) error) (left []blob.Ref, err error) {
	var mu sync.Mutex
	var paused atomic.Bool
	err = visitEach(ctx, paths, concurrency, func(path blob.Ref) error {
		if !paused.Load() {
			if err := visit(path); !errors.Is(err, blob.ErrPaused) {
				return err
			}
		}
		paused.Store(true)
		mu.Lock()
		defer mu.Unlock()
		left = append(left, path)
		return nil
	})
	if err == nil && len(left) > 0 {
		err = blob.ErrPaused
	}
	return left, err
}

// goOn follows progress, and renews the request's life and the walk's locks.
func (k *intentLock) goOn() error {
	k.extend()
	return cmp.Or(k.renew(), k.target.renew(), k.copied.renew())
}

// extend renews the request's life. One that can end with a continuation keeps the life that any other has.
func (c *call) extend() {
	if !c.followsContinuations() {
		c.life.Prolong()
	}
	c.life.Renew()
}

// inParallel visits every path, and returns the first failure.
func inParallel(ctx context.Context, paths []blob.Ref, visit func(blob.Ref) error) error {
	return visitEach(ctx, paths, walkConcurrency, visit)
}

// visitEach is inParallel with up to so many visits at once. It has enough goroutines to end in time even if
// the front-end can spare none, and a wide walk has a permit for all of its own.
func visitEach(ctx context.Context, paths []blob.Ref, concurrency int, visit func(blob.Ref) error) error {
	least := len(paths) / maxVisitsInTurn
	if concurrency == wideConcurrency {
		least = concurrency
	}
	return rest.Spread(ctx, len(paths), least, concurrency, func(i int) error { return visit(paths[i]) })
}
