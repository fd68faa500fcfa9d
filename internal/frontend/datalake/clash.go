package datalake

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"sync"

	"strake/internal/object/blob"
	"strake/internal/partition/keys"
)

// A source may have both a file a and a path a/b. If its rename stopped with just one of them moved, the retry would
// look like a merge in which a file meets a directory, and be refused. So such a rename copies from the top down,
// and deletes from the bottom up: a is at the destination before anything beneath it, and stays in the source for longer.

// findLateClash is for a rename whose survey may have been cut short. It looks at a batch before any of it is moved,
// and beneath those of its files under which the listing may yet find more.
func (k *intentLock) findLateClash(batch *surveyor, progress blob.Progress) (found bool, err error) {
	if k.target == nil || k.clashes || !k.followsContinuations() && k.resumed == nil {
		return false, nil
	}
	found = batch.clashes
	for _, name := range batch.files {
		if !found && err == nil && progress != blob.Done && batch.last < name+"/" {
			found, err = k.hasPathsBeneath(name)
		}
	}
	if found {
		k.clashes, k.copied = true, new(copiedFiles)
	}
	return found, err
}

func (k *intentLock) hasPathsBeneath(name string) (bool, error) {
	ctx, release := k.life.Step()
	defer release()
	beneath, err := lookBeneath(ctx, blob.Ref{Container: k.on.Container, Name: name})
	return beneath.implicit, err
}

// copiedFiles are the locks on blobs that have been copied, and have yet to be deleted.
type copiedFiles struct {
	mu    sync.Mutex
	locks []*intentLock
}

// add takes a lock over from withLock.
func (c *copiedFiles) add(k *intentLock) {
	kept := *k
	k.ended = true
	c.mu.Lock()
	defer c.mu.Unlock()
	c.locks = append(c.locks, &kept)
}

// each visits the locks whose names are wanted, side by side.
func (c *copiedFiles) each(wanted func(name string) bool, visit func(*intentLock) error) error {
	if len(c.locks) == 0 {
		return nil
	}
	var paths []blob.Ref
	byName := map[string]*intentLock{}
	for _, k := range c.locks {
		if wanted(k.on.Name) {
			paths, byName[k.on.Name] = append(paths, k.on), k
		}
	}
	err := inParallel(c.locks[0].life.Context(), paths, func(path blob.Ref) error { return visit(byName[path.Name]) })
	c.locks = slices.DeleteFunc(c.locks, func(k *intentLock) bool { return k.ended })
	return err
}

func (c *copiedFiles) renew() error {
	if c == nil {
		return nil
	}
	return c.each(func(string) bool { return true }, (*intentLock).renew)
}

// park leaves a lock to whichever request of the walk comes for it first. A continuation may be sent twice, so
// nothing is copied or deleted under the ID that they share: each takes the lock over under one of its own.
func (k *intentLock) park(walkID string) error {
	err := k.on.WithLockID(walkID).TakingOver(k.id).WithoutWaiting().IntentLock().Take(k.life.Context())
	k.ended = err == nil
	return err
}

// pause leaves the locks to a continuation, and moves its place in the listing back to the first of their blobs.
func (c *copiedFiles) pause(from []byte, walkID string) ([]byte, error) {
	if c == nil || len(c.locks) == 0 {
		return from, nil
	}
	first := slices.MinFunc(c.locks, func(a, b *intentLock) int { return strings.Compare(a.on.Name, b.on.Name) })
	err := c.each(func(string) bool { return true }, func(k *intentLock) error { return k.park(walkID) })
	// A batch that has met a backup's pause may have earlier blobs that have yet to be copied.
	return slices.MinFunc([][]byte{from, keys.AppendEscaped(nil, first.on.Name)}, bytes.Compare), err
}

// renewEarlierLocks renews, if it can, those that earlier requests have left and a backup's pause has kept this one from
// taking over. They lie in one batch, or on the few blobs ahead of it whose names are prefixes of its own.
func (k *intentLock) renewEarlierLocks(from []byte) {
	listing := &blob.Listing{Prefix: k.on.Name + "/", From: from}
	for seen, more := 0, k.copied != nil; more && seen < 2*walkBatch; {
		waves, progress, err := k.nextBatch(listing)
		paths := slices.Concat(slices.Collect(maps.Values(waves))...)
		_ = inParallel(k.life.Context(), paths, func(path blob.Ref) error { return path.WithLockID(k.id).IntentLock().Renew(k.life.Context()) })
		seen, more = seen+len(paths), err == nil && progress != blob.Done
	}
}

func (c *copiedFiles) release() {
	if c == nil {
		return
	}
	for _, k := range c.locks {
		k.release()
	}
}

// deleteCopied follows a batch. It leaves the blobs beneath which the listing may yet find more.
func (k *intentLock) deleteCopied(batch map[int][]blob.Ref, progress blob.Progress) error {
	if k.copied == nil {
		return nil
	}
	last, depths := "", map[int]bool{}
	for _, path := range slices.Concat(slices.Collect(maps.Values(batch))...) {
		last = max(last, path.Name)
	}
	if progress == blob.Done {
		last = ""
	} else if last == "" {
		return nil
	}
	for _, child := range k.copied.locks {
		depths[strings.Count(child.on.Name, "/")] = true
	}
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(depths))) {
		due := func(name string) bool { return strings.Count(name, "/") == depth && !strings.HasPrefix(last, name) }
		if err := k.copied.each(due, func(child *intentLock) error { return child.deleteLocked("", true) }); err != nil {
			return err
		}
		if err := k.goOn(); err != nil {
			return err
		}
	}
	return nil
}
