package datalake

import (
	"cmp"
	"errors"
	"net/http"

	"strake/internal/object/blob"
)

// A request that meets a begun rename with its own source and destination may be that one's retry. If it judged the destination, it would
// be refused for its own copy. So it first finishes that rename, as any front-end would, and is then judged like a request that came afterwards.

// renameAfterEarlierTries gets 404 if those have left nothing to move, unless the request may take their success for its own.
func (n *renaming) renameAfterEarlierTries() error {
	var earlier *renaming
	err := n.lockSource()
	for range maxAttempts {
		record, findErr := n.earlierTryBehind(err)
		if record == nil {
			err = cmp.Or(findErr, err)
			break
		}
		if earlier, err = n.finishEarlierTry(*record); err != nil {
			n.progress.changed.Store(true)
			return err
		}
		err = n.lockSource()
	}
	switch {
	case earlier == nil || err == nil:
	case err == errNoSource && earlier.progress.changed.Load() && n.asksOnlyFor(earlier.resumed):
		return n.answer(http.StatusCreated, earlier.resumed.receipt(), nil)
	case !isObstacle(err): // A 503 would say that nothing has been done.
		n.progress.changed.Store(true)
	}
	return err
}

// earlierTryBehind returns the begun rename of the same names, if there is one, that may have caused a refusal.
// One that is suspended has no claim, so only the log can tell of it.
func (n *renaming) earlierTryBehind(refusal error) (*blob.Rename, error) {
	if claim, claimed := errors.AsType[claimedBy](refusal); claimed && n.repeats(claim.Rename) {
		return claim.Rename, nil
	}
	if !isObstacle(refusal) || refusal == errNoSource || n.progress.changed.Load() {
		return nil, nil
	}
	ctx, release := n.life.Step()
	defer release()
	destination, err := lookUp(ctx, n.path)
	if err != nil || !destination.hasBlob() {
		return nil, unlessNoFileSystem(err)
	}
	records, err := n.renames.All(ctx)
	for _, r := range records {
		if r.Suspended && r.Account == n.path.Container.Account && n.repeats(&r) && hasBegun(&r, &destination) {
			_ = n.source.IntentLock().AwaitRelease(ctx) // This request's own lock is still being released.
			return &r, nil
		}
	}
	return nil, err
}

func (n *renaming) finishEarlierTry(record blob.Rename) (_ *renaming, err error) {
	if record.Replaces, err = n.renames.Replaces(n.life.Context(), record.ID); err != nil {
		return nil, err
	}
	record.LeaseID = cmp.Or(n.Source.LeaseID, record.LeaseID) // The source may have been leased anew.
	earlier := n.resuming(n.life, &record)
	if err := earlier.resume(); err != nil {
		if record.Suspended && isObstacle(err) {
			_ = earlier.suspend() // Or else the next front-end to take it does.
		}
		return nil, err
	}
	return earlier, n.forget(n.life.Renew(), record.ID, earlier.source, earlier.path)
}

// asksOnlyFor reports whether the request has no conditions, which can no longer be judged, and no properties that the destination lacks.
// So of two exclusive renames, at most one succeeds. A signature that may not replace files is no such condition.
func (n *renaming) asksOnlyFor(done *resumption) bool {
	return n.Target == blob.Conditions{CreateOnly: n.Target.CreateOnly} && n.Source == blob.Conditions{} && n.checkUnchanged(done.destination.Properties) == nil
}

// receipt is what the rename's own request would have answered. The ETag of a later write to a copy would let its client overwrite that unseen.
func (r *resumption) receipt() blob.Receipt {
	if r.Kind == blob.DirectoryMerge {
		return blob.Receipt{Modified: r.destination.Modified}
	}
	return blob.Receipt{Modified: r.destination.Created}
}
