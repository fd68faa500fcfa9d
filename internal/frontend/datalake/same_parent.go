package datalake

import (
	"slices"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// A file's rename in steps may outlast the time within which writes take effect. It must then neither bring back a directory
// that has gone since, nor enter a later one of that name. A directory that exists only as a prefix has no identity to compare.
// But however it goes, by its own delete or rename, by one from above, or file by file, all the blobs that it held go too.
// So it is the same directory for as long as one of them remains. No clock takes part, and nothing is stored.

// witness is a blob that cannot outlast a directory: its mark, or one beneath it.
type witness struct {
	path    blob.Ref
	created blob.Ticks
}

// witnesses is nil until a rename has any.
type witnesses []witness

var errLaterParent = rest.Fail(blob.WrittenSince, "")

// followParent comes before each prolongation of the request's life. It chooses the witnesses afresh while one of the last remains,
// so that a directory may turn its files over. Those seen during a walk are not taken, since they may have come behind it.
func (n *renaming) followParent() error {
	parent, nested := parentOf(n.path)
	if !nested {
		return nil
	}
	fresh, err := n.findWitnesses(parent)
	if err != nil {
		return err
	}
	if n.parent != nil {
		walked := n.rivals().checkNoWalkAbove(n.path) // Before the look at the last ones, which any walk that has ended has taken.
		if err := n.checkWitnesses(); err != nil || walked != nil {
			return err
		}
	}
	n.parent = fresh
	return nil
}

func (n *renaming) findWitnesses(directory blob.Ref) (fresh witnesses, _ error) {
	ctx, release := n.life.Step()
	defer release()
	now, err := lookUp(ctx, directory)
	if err == nil && now.hasBlob() {
		return witnesses{{directory, now.Created}}, nil
	}
	listing := &blob.Listing{Prefix: directory.Name + "/", Limit: walkBatch}
	for progress := blob.Paused; err == nil && now.implicit && progress == blob.Paused && len(fresh) < walkBatch; {
		progress, err = directory.Container.List(ctx, listing, func(e *blob.Entry) {
			fresh = append(fresh, witness{blob.Ref{Container: directory.Container, Name: string(e.Name)}, e.Created})
		})
	}
	if err == nil && fresh == nil {
		err = errNoParent
	}
	return fresh, asUnapplied(err)
}

// checkWitnesses begins with the last, since files are more often taken from the front.
func (n *renaming) checkWitnesses() error {
	for _, w := range slices.Backward(n.parent) {
		ctx, release := n.life.Step()
		status, err := w.path.Stat(ctx, 0, blob.Conditions{})
		release()
		if !isMissing(err) && (err != nil || status.Created == w.created) {
			return asUnapplied(err)
		}
	}
	return errLaterParent
}

// withinSameParent surrounds the last step. While it has the directory's lock, no other request can begin to take that away.
func (n *renaming) withinSameParent(commit func() error) error {
	parent, nested := parentOf(n.path)
	if !nested {
		return commit()
	}
	return n.withSoleLock(parent, func(*intentLock) error {
		switch now, err := lookUp(n.life.Context(), parent); {
		case err != nil:
			return asUnapplied(err)
		case now.kind == absent:
			return errNoParent
		case n.parent != nil:
			if err := n.checkWitnesses(); err != nil {
				return err
			}
		}
		return commit()
	})
}
