package datalake

import (
	"cmp"
	"maps"
	"slices"

	"strake/internal/object/blob"
)

// Only a client can remove a lease or a snapshot, and none may ever do so. A rename that has waited for maxBlocked is therefore
// suspended: it gives up its claim on the source, and keeps its record. Front-ends watch it without any lock, and go on with it once nothing is in its way.

// suspend removes the claim under the source's lock, since another front-end may have taken the rename meanwhile.
// That on the destination stays. It keeps no request out any more, but keeps rules from the mark, without which the rename would seem never to have begun.
func (n *renaming) suspend() error {
	n.life.Renew()
	return n.withLock(n.source, "", func(source *intentLock) error {
		if err := n.renames.Suspend(n.life.Context(), n.resumed.ID); err != nil {
			return err
		}
		return n.unclaim(n.life.Context(), n.resumed.ID, source.on)
	})
}

// staysSuspended reports whether the rename is suspended, and is seen to have an obstacle still. Otherwise it is worth an attempt.
func (n *renaming) staysSuspended() bool {
	ctx, record := n.life.Context(), n.resumed
	claimed, claimErr := blob.RenameClaims(n.source).Has(ctx, record.ID)
	destination, err := lookUp(ctx, n.path)
	if claimed || cmp.Or(claimErr, err, n.recallLease()) != nil || !hasBegun(&record.Rename, &destination) {
		return false
	}
	if _, err := n.source.Deletable(ctx, n.Source); isObstacle(unlessNoFileSystem(unlessMissing(err))) {
		return true
	}
	listing := &blob.Listing{Prefix: n.source.Name + "/"}
	for progress := blob.Paused; progress != blob.Done && err == nil && record.Kind != blob.FileRename; {
		left := map[string]kind{}
		listing.Limit = maxListResults
		progress, err = n.source.Container.List(ctx, listing, func(e *blob.Entry) {
			if e.ChangedAt() <= record.MovesUpTo {
				left[string(e.Name)] = kindOf(&e.Properties)
			}
		})
		if slices.ContainsFunc(slices.Sorted(maps.Keys(left)), func(name string) bool { return n.isObstructed(name, left[name]) }) {
			return true
		}
	}
	return false
}

// isObstructed reports whether something at either of a blob's names keeps it from being moved.
func (n *renaming) isObstructed(name string, is kind) bool {
	ctx, path := n.life.Context(), blob.Ref{Container: n.source.Container, Name: name}
	if _, err := path.Deletable(ctx, blob.Conditions{}); err != nil {
		return isObstacle(unlessMissing(err))
	}
	existing, err := n.lookUpBeneath(n.placeOf(path), !n.resumed.Clashes)
	if existing.kind == file && existing.ChangedAt() > n.resumed.BeganAtDestination() { // It is the blob's copy, or else is not to be replaced.
		return false
	}
	if err == errConflict || is == file && (existing.kind == directory || existing.Lease.State(existing.Now).Locked()) {
		return true
	}
	blocks, err := n.placeOf(path).BlockList(ctx, 0, blob.Uncommitted, blob.Conditions{})
	return err == nil && len(blocks.Uncommitted) > 0
}

// yieldIfUnclaimed has a rename that lacks its claim wait for those that have begun around it meanwhile, as a new one would.
func (n *renaming) yieldIfUnclaimed(source *intentLock) error {
	if n.begun {
		return nil
	}
	n.movesDirectory = true
	_, err := n.rivals().judgeClaims(n.source, source.passed) // The lock was taken before that was known.
	err = cmp.Or(err, n.rivals().awaitWalksAbove(n.source), n.rivals().awaitWalksAbove(n.path))
	listing := &blob.Listing{Prefix: n.source.Name + "/"}
	for progress := blob.Paused; progress != blob.Done && err == nil; {
		batch := &surveyor{found: map[string]sighting{}, last: listing.Prefix}
		listing.Limit = walkBatch
		if progress, err = source.list(listing, batch.add); err == nil {
			err = cmp.Or(source.heedWalksBeneath(batch), source.goOn())
		}
	}
	return err
}
