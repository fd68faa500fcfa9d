package datalake

import (
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/partition"
)

// rivals looks for the locks and the claims of other requests, on behalf of one.
type rivals struct{ *call }

func (c *call) rivals() rivals { return rivals{c} }

// awaitFree fails if another request keeps its lock on path, or another rename has a claim on it.
func (c rivals) awaitFree(path blob.Ref) error {
	err := path.IntentLock().AwaitRelease(c.life.Context())
	if ids := blob.ClaimsIn(err); ids != nil {
		_, err = c.judgeClaims(path, ids)
	}
	return err
}

// awaitWalksAbove fails if another request keeps its lock on a directory above path, or another rename has a claim on one.
func (c rivals) awaitWalksAbove(path blob.Ref) error {
	return inParallel(c.life.Context(), parentsOf(path), c.awaitFree)
}

var errWalkAbove error = &partition.Refusal{Code: blob.IntentLocked}

// checkNoWalkAbove is awaitWalksAbove, but fails with errWalkAbove where that would wait.
func (c rivals) checkNoWalkAbove(path blob.Ref) error {
	return inParallel(c.life.Context(), parentsOf(path), c.checkNoWalkAt)
}

func (c rivals) checkNoWalkAt(directory blob.Ref) error {
	err := c.awaitFree(directory.WithoutWaiting())
	if rest.CodeOf(err) == blob.IntentLocked {
		return errWalkAbove
	}
	return err
}

// checkNotAbandoned fails if another rename has a claim on a directory, and nobody is at work on it.
func (c rivals) checkNotAbandoned(directory blob.Ref) error {
	if err := c.checkNoWalkAt(directory); err != errWalkAbove {
		return err
	}
	return nil
}

// checkAboveFile lets a file leave a directory during a walk, but not move within it, where the walk could miss it.
// Nor may it leave an interrupted rename, which may have copied it already.
func (n *renaming) checkAboveFile() error {
	return inParallel(n.life.Context(), parentsOf(n.source), func(parent blob.Ref) error {
		if liesWithin(n.path, parent) {
			return n.rivals().checkNoWalkAt(parent)
		}
		return n.rivals().checkNotAbandoned(parent)
	})
}

// awaitLocksAbove is awaitWalksAbove for a rename that has begun. One above it that has begun too waits for it, so claims do not count.
func (c rivals) awaitLocksAbove(path blob.Ref) error {
	return inParallel(c.life.Context(), parentsOf(path), func(parent blob.Ref) error {
		if err := parent.IntentLock().AwaitRelease(c.life.Context()); rest.CodeOf(err) != blob.Claimed {
			return err
		}
		return nil
	})
}
