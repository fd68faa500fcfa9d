package datalake

import (
	"cmp"
	"net/http"
	"strings"

	blobapi "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// checkDirectories refuses to move a directory into itself, or with a signature for one file.
func (n *renaming) checkDirectories() error {
	within := func(inner, outer blob.Ref) bool {
		return inner.Container.Name == outer.Container.Name && strings.HasPrefix(inner.Name+"/", outer.Name+"/")
	}
	switch {
	case n.grant.OneObject() || n.sourceGrant.OneObject():
		return errBeyondSignature
	case within(n.path, n.source):
		return rest.Fail("InvalidRenameSourcePath", "")
	case within(n.source, n.path): // One of the source's blobs could be moved onto another.
		return errExists(directory)
	}
	return nil
}

// beginDirectory makes the destination first, so that of two renames that must not replace it only one goes on.
func (n *renaming) beginDirectory(claimed *claim, source, existing found) (err error) {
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
	receipt := blob.Receipt{Modified: existing.Modified}
	if existing.kind == absent {
		if receipt, err = mark(n.r.Context(), n.path, source.Attributes, n.Target); isTaken(n.progress.note(err)) {
			err = errExists(directory)
		} else if err == nil {
			err = n.confirm(directory, receipt, nil)
		}
	} else {
		n.merging, err = true, cmp.Or(n.checkDirectory(n.path, existing, n.Target), n.checkUnchanged(existing.Properties))
	}
	if err := n.answer(http.StatusCreated, receipt, err); err != nil {
		return err
	}
	return n.moveContents(claimed, nil)
}

// moveContents moves what lies beneath the source, and then deletes the source's own blob.
func (n *renaming) moveContents(source *claim, from []byte) error {
	return source.walk(from, n.Source.LeaseID, func(path blob.Ref) error {
		to := blob.Ref{Container: n.path.Container, Name: n.path.Name + path.Name[len(n.source.Name):]}
		if err := blobapi.CheckNames(to); err != nil {
			return err
		}
		err := n.withClaim(path, "", func(child *claim) error {
			return n.move(child, blob.Conditions{}, func(m *blob.Movable) error {
				return again(func() error { return n.receiveBeneath(to, m) })
			})
		})
		if err == errNoSource { // Somebody has deleted it since it was listed.
			return nil
		}
		return err
	})
}

// receiveBeneath puts one of a directory's blobs in its new place. A directory merges with a directory,
// and a file may replace a file.
func (n *renaming) receiveBeneath(to blob.Ref, m *blob.Movable) error {
	is := kindOf(&m.Properties)
	existing, err := n.lookUpBeneath(to)
	switch {
	case err != nil:
		return err
	case existing.kind != absent && existing.kind != is:
		return errConflict
	case existing.hasBlob() && is == directory:
		return nil
	case existing.implicit:
		existing = found{}
	}
	k := blob.Conditions{CreateOnly: is == file && (n.Target.CreateOnly || n.Target.IfNoneMatch == "*")}
	_, err = to.IfSame(&existing.Properties).Receive(n.r.Context(), m, k)
	return n.progress.note(err)
}

// lookUpBeneath looks above and beneath a path only in a merge. A new directory takes the source's
// shape, even if the Blob API has made a name in that both a file and a prefix.
func (n *renaming) lookUpBeneath(path blob.Ref) (found, error) {
	ctx := n.r.Context()
	if !n.merging {
		status, err := path.Stat(ctx, 0, blob.Conditions{})
		if err != nil {
			return found{}, unlessMissing(err)
		}
		return found{kind: kindOf(&status.Properties), Status: status}, nil
	}
	if _, err := unmarkedParents(ctx, path); err != nil {
		return found{}, err
	}
	return lookUp(ctx, path)
}
