package datalake

import (
	"cmp"
	"errors"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

func (c *call) delete() error {
	options, optionsErr := c.options("d")
	recursive, recursiveErr := c.flag("recursive")
	from, fromErr := c.continuation()
	if err := cmp.Or(optionsErr, recursiveErr, fromErr); err != nil {
		return err
	}
	if recursive && len(from) > 0 {
		return c.continueDelete(from, options.Target.LeaseID)
	}
	var hasContents bool
	err := again(func() (err error) {
		hasContents, err = c.deleteIfAlone(options.Target, recursive)
		return err
	})
	switch {
	case err != nil || !hasContents:
		return err
	case !recursive:
		return rest.Fail("DirectoryNotEmpty", "")
	}
	return c.deleteDirectory(options.Target)
}

// deleteIfAlone deletes a file or an empty directory. It fails with Changed if a directory has taken a file's name.
func (c *call) deleteIfAlone(k blob.Conditions, recursive bool) (hasContents bool, err error) {
	ctx := c.life.Context()
	existing, err := lookUp(ctx, c.path)
	switch {
	case err != nil || existing.implicit:
		return existing.implicit, err
	case existing.kind == absent:
		return false, errNotFound
	case existing.kind == file:
		if recursive {
			if err := checkChildless(ctx, c.path); err != nil {
				return false, err
			}
		}
		return false, c.path.IfSame(&existing.Properties).Delete(ctx, &blob.Deletion{Conditions: k})
	}
	if beneath, err := lookBeneath(ctx, c.path); err != nil || beneath.implicit {
		return beneath.implicit, err
	}
	// A rename makes the marks first. The lock waits for one that is filling this directory, and keeps off the next.
	err = c.withSoleLock(c.path, func(locked *intentLock) error {
		// Nobody sees the directory from here on, so the delete counts as of its last look, and a path made later comes after it.
		if err := asUnapplied(locked.on.IntentLock().Hide(ctx, &existing.Properties)); err != nil {
			return err
		}
		beneath, err := lookBeneath(ctx, c.path)
		hasContents = beneath.implicit
		if err != nil || hasContents {
			return err
		}
		err = locked.on.Delete(ctx, &blob.Deletion{Conditions: k})
		locked.ended = err == nil
		return err
	})
	return hasContents, err
}

// checkDirectory applies a request's conditions to a directory, before anything beneath it is touched.
func (c *call) checkDirectory(path blob.Ref, existing found, k blob.Conditions) error {
	if !existing.implicit {
		_, err := path.Deletable(c.life.Context(), k)
		return err
	}
	return k.AdmitUnleased(existing.Modified)
}

// deleteDirectory locks the directory, so that no rename of it saves some of its files.
func (c *call) deleteDirectory(k blob.Conditions) error {
	if c.grant.OneObject() {
		return errBeyondSignature
	}
	return c.withSoleLock(c.path, func(locked *intentLock) error {
		existing, err := c.lookUpLockedDirectory()
		if err != nil {
			return err
		}
		note := c.partialDelete(existing)
		err = c.checkDirectory(c.path, existing, k)
		if err == nil {
			err = locked.survey(func(blob.Ref, sighting) error { return nil })
		}
		if err != nil {
			return note.classify(err)
		}
		stood, err := note.store()
		if err == nil {
			err = locked.deleteContents(nil, k.LeaseID)
			if !stood && !locked.finished && !locked.ended && !c.progress.changed.Load() {
				note.remove()
			}
		}
		return err
	})
}

func (k *intentLock) deleteContents(from []byte, leaseID string) error {
	err := k.walk(from, leaseID, func(path blob.Ref) error {
		if err := k.checkBlocks(path); err != nil {
			return unlessMissing(err)
		}
		return unlessMissing(k.progress.note(path.Delete(k.life.Context(), &blob.Deletion{})))
	})
	if k.finished {
		k.partialDelete(found{}).remove()
	}
	return err
}

// checkBlocks is isOvertakenBy for a blob's uncommitted blocks, which no listing shows.
func (k *intentLock) checkBlocks(path blob.Ref) error {
	if !k.lapsed {
		return nil
	}
	ctx, release := k.life.Step()
	defer release()
	m, err := path.Movable(ctx, blob.MoveOptions{Until: k.walkEnds})
	if err == nil && m.StagedAt > k.heldAt {
		return errOvertaken
	}
	return err
}

var errOvertaken = errors.New("the walk had lost its lock, and others have changed its paths since")

// continueDelete goes on with a delete. If that has lost its lock, the name may be another directory's by now.
// It then takes a lock of another ID, so that no repeat takes that for the first, and stops at any blob that has been written since.
func (c *call) continueDelete(from []byte, leaseID string) error {
	if c.grant.OneObject() {
		return errBeyondSignature
	}
	id, state, err := c.continuedWalk(c.path)
	if err != nil {
		return err
	}
	goOn := func(locked *intentLock) error {
		locked.walkState = state
		c.progress.changed.Store(true) // By the earlier requests.
		return locked.deleteContents(from, leaseID)
	}
	if err := c.continueLock(c.path, id, goOn); err != errLockLost {
		return err
	}
	state.lapsed = true
	return c.withSoleLock(c.path, func(locked *intentLock) error {
		switch existing, err := lookUp(c.life.Context(), c.path); {
		case err != nil:
			return err
		case existing.kind == absent: // A rename may have taken the rest, and the two must not both succeed.
			return errNotFound
		case existing.hasBlob() && state.isOvertakenBy(&existing.Properties):
			c.progress.changed.Store(true)
			return errOvertaken
		}
		return goOn(locked)
	})
}

// isOvertakenBy reports whether a blob may belong to a later directory than the one that a delete set out to take.
func (s walkState) isOvertakenBy(p *blob.Properties) bool {
	return s.lapsed && p.ChangedAt() > s.heldAt
}

// lookUpLockedDirectory looks the request's path up again, since its lock may have had to wait for a rename.
func (c *call) lookUpLockedDirectory() (found, error) {
	existing, err := lookUp(c.life.Context(), c.path)
	switch {
	case err != nil:
	case existing.kind == absent:
		err = errNotFound
	case existing.kind == file:
		err = errRaced
	}
	return existing, err
}

func unlessMissing(err error) error {
	if isMissing(err) {
		return nil
	}
	return err
}
