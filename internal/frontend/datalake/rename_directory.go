package datalake

import (
	"cmp"
	"net/http"
	"slices"

	blobapi "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/rpc"
)

// checkDirectories refuses to move a directory into itself, or with a signature for one file.
func (n *renaming) checkDirectories() error {
	switch {
	case n.grant.OneObject() || n.sourceGrant.OneObject():
		return errBeyondSignature
	case liesWithin(n.path, n.source):
		return rest.Fail("InvalidRenameSourcePath", "")
	case liesWithin(n.source, n.path): // One of the source's blobs could be moved onto another.
		return errExists(directory)
	}
	return nil
}

// withTarget locks the destination too, so that no other walk takes half of what arrives, or has its files replaced.
func (n *renaming) withTarget(source *intentLock, work func() error) error {
	return n.withLock(n.path, source.id, n.asTarget(source, work))
}

func (n *renaming) asTarget(source *intentLock, work func() error) func(*intentLock) error {
	return func(target *intentLock) error {
		source.target, n.path, n.pathLocked = target, target.on, true
		return work()
	}
}

func (n *renaming) beginDirectory(locked *intentLock, source found) error {
	if err := n.checkDirectories(); err != nil {
		return err
	}
	if err := n.checkDirectory(n.source, source, n.Source); err != nil {
		return aboutSource(err)
	}
	if source.implicit {
		source.Attributes = attributesOf(blob.Headers{}, bareMark)
	}
	if _, err := n.relabel(&source.Properties); err != nil {
		return err
	}
	if !source.implicit {
		n.plan.move(source.ChangedAt())
	}
	return n.withTarget(locked, func() error {
		if err := n.prepareDestination(locked, source.Attributes); err != nil {
			return err
		}
		return n.walkOn(locked, nil)
	})
}

// continueRename may take its locks anew, since it is the claim that keeps the source.
func (n *renaming) continueRename(from []byte) error {
	id, state, err := n.continuedWalk(n.source)
	if err := cmp.Or(n.checkDirectories(), err); err != nil {
		return err
	}
	n.begun, n.merging = true, n.Target.IfNoneMatch != "*"
	return n.withLock(n.source, id, func(source *intentLock) error {
		source.walkState = state
		n.progress.changed.Store(true) // By the earlier requests.
		goOn := func() error {
			if unfinished, err := n.isUnfinished(source); !unfinished || err != nil {
				return err
			}
			return n.walkOn(source, from)
		}
		if err := n.continueLock(n.path, id, n.asTarget(source, goOn)); err != errLockLost {
			return err
		}
		return n.withTarget(source, func() error {
			if err := n.rivals().awaitLocksAbove(n.path); err != nil {
				return err
			}
			return goOn()
		})
	})
}

// isUnfinished reports whether a continuation's rename still has its source. It fails unless that is so, or the rename is complete.
func (n *renaming) isUnfinished(source *intentLock) (bool, error) {
	ctx := n.life.Context()
	if destination, err := lookUp(ctx, n.path); err != nil || !destination.hasBlob() || destination.Created != source.destination {
		return false, cmp.Or(err, errOvertaken)
	}
	if claimed, err := blob.RenameClaims(n.source).Has(ctx, source.id); claimed || err != nil {
		return claimed, cmp.Or(err, n.checkNeverSuspended(source.id))
	}
	left, err := lookUp(ctx, n.source)
	if err == nil && left.kind != absent { // Whoever has finished it may have had to leave some files.
		err = errOvertaken
	}
	return false, err
}

// walkOn does one request's share of a directory's rename.
func (n *renaming) walkOn(source *intentLock, from []byte) error {
	err := n.moveContents(source, from)
	if source.finished && !source.ended { // There was no blob, whose delete would have done this.
		_ = blob.RenameClaims(source.on).Remove(n.life.Context(), "") // Without its record a claim does not count.
	}
	if source.finished {
		n.dropRecord(source)
	}
	return err
}

// prepareDestination looks the destination up again, since its lock may have had to wait, and makes it if all is clear.
func (n *renaming) prepareDestination(source *intentLock, attributes blob.Attributes) error {
	if err := n.rivals().awaitWalksAbove(n.path); err != nil {
		return err
	}
	existing, err := n.checkDestination(directory)
	n.merging = existing.kind != absent
	if err == nil && n.merging {
		err = cmp.Or(n.checkTargetConditions(existing), n.checkUnchanged(existing.Properties))
	}
	if err == nil && source.hasTime(surveyTime) {
		n.mayBeStaged, err = n.mayHaveStaged()
	}
	if err == nil {
		err = source.survey(n.checkArrival)
	}
	if err != nil {
		return err
	}
	if existing.hasBlob() {
		if err := n.checkRoom(); err != nil {
			return err
		}
		n.plan.mergesInto = existing.Created // By this the record knows it from a later directory of its name.
		err := n.record(source, blob.DirectoryMerge)
		source.destination = existing.Created
		return n.answer(http.StatusCreated, blob.Receipt{Modified: existing.Modified}, err)
	}
	if err := n.record(source, blob.DirectoryRename); err != nil {
		return err
	}
	k, taken := n.Target, errExists(directory)
	if n.merging { // Only a blob tells it from a later directory of its name. The conditions have held.
		attributes, k, taken = attributesOf(blob.Headers{}, bareMark), blob.Conditions{}, errRaced
	}
	receipt, err := mark(n.life.Context(), n.path.Delivering(source.id), attributes, k)
	source.destination = receipt.Modified
	if isTaken(source.noteBeginning(err)) {
		err = taken
	} else if err == nil { // A write past a blob that was soft-deleted ends the lock.
		err = cmp.Or(source.target.take(), n.confirm(directory, receipt, nil))
	}
	return n.answer(http.StatusCreated, receipt, err)
}

// mayHaveStaged spares a rename to a new name a look at each path's new place. Uncommitted blocks make no directory, but may have a lease.
func (n *renaming) mayHaveStaged() (found bool, _ error) {
	if n.merging {
		return true, nil
	}
	ctx, release := n.life.Step()
	defer release()
	progress, err := n.path.Container.List(ctx, &blob.Listing{Prefix: n.path.Name + "/", Uncommitted: true, Limit: 1}, func(*blob.Entry) { found = true })
	return found || progress != blob.Done, err
}

// checkTargetConditions is for a merge, which leaves its destination's blob as it is, so nothing that protects that is in its way.
func (n *renaming) checkTargetConditions(existing found) error {
	err := n.checkDirectory(n.path, existing, n.Target)
	if slices.Contains([]string{"SnapshotsPresent", "BlobImmutableDueToLegalHold", blob.ImmutableByPolicy}, rest.CodeOf(err)) {
		return nil // The conditions come first.
	}
	return err
}

// checkRoom is for a merge, which begins without any write that a quota or a full cluster refuses.
// It sends the destination's blob a write that is refused in any case, since it is meant for a name that has none.
func (n *renaming) checkRoom() error {
	_, err := n.path.IfSame(&blob.Properties{}).SetMetadata(n.life.Context(), nil, blob.Conditions{})
	if rpc.CodeOf(err) == rpc.Full {
		return err
	}
	return nil
}

// placeOf returns where a path beneath the source goes.
func (n *renaming) placeOf(path blob.Ref) blob.Ref {
	to := blob.Ref{Container: n.path.Container, Name: n.path.Name + path.Name[len(n.source.Name):]}
	to.Container.Grouper = path.Container.Grouper
	return to
}

// checkArrival returns the refusal that a path beneath the source would meet in its new place.
func (n *renaming) checkArrival(path blob.Ref, seen sighting) error {
	n.plan.move(seen.writtenAt)
	to := n.placeOf(path)
	if err := blobapi.CheckNames(to); err != nil || !n.mayBeStaged {
		return err
	}
	var existing found
	var err error
	if n.merging {
		existing, err = lookUp(n.life.Context(), to)
	}
	if err == nil && !existing.hasBlob() {
		err = asUnapplied(blob.CheckUnleased(n.life.Context(), to))
	}
	switch {
	case err != nil || existing.kind == absent:
		return err
	case existing.kind != seen.kind:
		return errConflict
	case seen.kind == directory:
		return n.rivals().awaitFree(to)
	case n.Target.CreateOnly:
		return n.checkDelivered(path, to, existing.Delivered())
	case existing.Lease.State(existing.Now).Locked():
		return rest.Fail("LeaseIdMissing", "")
	case existing.Type != seen.blobType:
		return rest.Fail("InvalidBlobType", "")
	}
	n.plan.replace(to, &existing.Properties)
	return n.checkMutable(to, &existing.Properties)
}

// checkMutable refuses to replace a file that is immutable, unless that would stay as a version.
func (n *renaming) checkMutable(path blob.Ref, p *blob.Properties) error {
	ctx := n.life.Context()
	policy, err := path.Container.CachedPolicy(ctx)
	if err != nil || !p.Immutability.Restricts() && policy.Retention == 0 {
		return err
	}
	return asUnapplied(unlessMissing(blob.CheckReplaceable(ctx, path)))
}

// checkDelivered refuses to replace a file, unless an earlier try of the rename, which has no claim now, has copied path there, as it is now.
func (n *renaming) checkDelivered(path, to blob.Ref, delivery string) error {
	if delivery != "" {
		ctx, release := n.life.Step()
		defer release()
		if m, err := path.Movable(ctx, blob.MoveOptions{}); err != nil || n.deliveryOf(m, path, to).Is(delivery) {
			return unlessMissing(err)
		}
	}
	return rest.Fail("UnauthorizedBlobOverwrite", "")
}
