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

// sameParent follows the directory of a request's path.
type sameParent struct {
	*call
	anchors []anchor // It is nil until the request has any.
}

// anchor is a blob that cannot outlast a directory: its mark, or one beneath it.
type anchor struct {
	path    blob.Ref
	created blob.Ticks
}

// follow comes before each prolongation of the request's life. It chooses the anchors afresh while one of the last remains,
// so that a directory may turn its files over. Those seen during a walk are not taken, since they may have come behind it.
func (p *sameParent) follow() error {
	parent, nested := parentOf(p.path)
	if !nested {
		return nil
	}
	fresh, err := p.findAnchors(parent)
	if err != nil {
		return err
	}
	if p.anchors != nil {
		walked := p.rivals().checkNoWalkAbove(p.path) // Before the look at the last ones, which any walk that has ended has taken.
		if err := p.checkAnchors(); err != nil || walked != nil {
			return err
		}
	}
	p.anchors = fresh
	return nil
}

func (p *sameParent) findAnchors(directory blob.Ref) (fresh []anchor, _ error) {
	ctx, release := p.life.Step()
	defer release()
	now, err := lookUp(ctx, directory)
	if err == nil && now.hasBlob() {
		return []anchor{{directory, now.Created}}, nil
	}
	listing := &blob.Listing{Prefix: directory.Name + "/", Limit: walkBatch}
	for progress := blob.Paused; err == nil && now.implicit && progress == blob.Paused && len(fresh) < walkBatch; {
		progress, err = directory.Container.List(ctx, listing, func(e *blob.Entry) {
			fresh = append(fresh, anchor{blob.Ref{Container: directory.Container, Name: string(e.Name)}, e.Created})
		})
	}
	if err == nil && fresh == nil {
		err = errNoParent
	}
	return fresh, asUnapplied(err)
}

// checkAnchors begins with the last, since files are more often taken from the front.
func (p *sameParent) checkAnchors() error {
	for _, a := range slices.Backward(p.anchors) {
		ctx, release := p.life.Step()
		status, err := a.path.Stat(ctx, 0, blob.Conditions{})
		release()
		if !isMissing(err) && (err != nil || status.Created == a.created) {
			return asUnapplied(err)
		}
	}
	return rest.Fail(blob.WrittenSince, "")
}

// around is for the last step. While it has the directory's lock, no other request can begin to take that away.
func (p *sameParent) around(commit func() error) error {
	parent, nested := parentOf(p.path)
	if !nested {
		return commit()
	}
	return p.withSoleLock(parent, func(*intentLock) error {
		switch now, err := lookUp(p.life.Context(), parent); {
		case err != nil:
			return asUnapplied(err)
		case now.kind == absent:
			return errNoParent
		case p.anchors != nil:
			if err := p.checkAnchors(); err != nil {
				return err
			}
		}
		return commit()
	})
}
