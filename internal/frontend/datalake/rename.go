package datalake

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	"strake/internal/frontend/auth"
	blobapi "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

const renameSourceHeader, renameOperation = "x-ms-rename-source", "RenameFile"

var (
	errNoSource = rest.Fail("SourcePathNotFound", "")
	errNoParent = rest.Fail("RenameDestinationParentPathNotFound", "")
)

// renaming is a request to move a file or a directory to the request's path.
type renaming struct {
	*call
	blobapi.WriteOptions
	source      blob.Ref
	sourceGrant auth.Grant
	merging     bool // The destination is a directory that may have had blobs beneath it already.
	mayBeStaged bool // There may be blobs beneath the destination that have only uncommitted blocks.
	copier      *blobapi.Copier
	parent      sameParent

	plan     plan
	recorded time.Time // When this request stored the record of a directory.
	marks    markChecks
}

func (c *call) rename() error {
	options, optionsErr := c.options("cwm")
	from, fromErr := c.continuation()
	if err := cmp.Or(optionsErr, fromErr, checkListable(c.path)); err != nil {
		return err
	}
	n := &renaming{call: c, WriteOptions: options, copier: blobapi.NewCopier(), parent: sameParent{call: c}}
	n.Target.CreateOnly = n.Target.CreateOnly && !c.grant.Has('m')
	if err := n.findSource(); err != nil {
		return err
	}
	c.moves, c.w.Status = pathOf(n.source), http.StatusCreated
	if len(from) == 0 {
		return n.renameAfterEarlierTries()
	}
	return n.continueRename(from)
}

// findSource resolves and authorizes x-ms-rename-source. It has a signature of its own, or
// else the request's credentials must cover it too.
func (n *renaming) findSource() error {
	address := n.r.Header(renameSourceHeader)
	if address == "" {
		return rest.MissingHeader(renameSourceHeader)
	}
	r, err := n.r.Source(n.r.Endpoint() + "/" + strings.TrimPrefix(address, "/"))
	if err != nil || r.Account != n.r.Account {
		return rest.Fail("InvalidSourceUri", "")
	}
	// A signature for a snapshot or a version would otherwise pass for one for the file.
	if slices.ContainsFunc(r.Params, func(p rest.Field) bool { return p.Name == "snapshot" || p.Name == "versionid" }) {
		return rest.Fail("InvalidSourceUri", "A snapshot or a version cannot be renamed.")
	}
	if err := n.dropAccount(r); err != nil {
		return err
	}
	n.sourceGrant = n.grant
	if ownToken := n.grant.ByToken() && r.Query("sig") == ""; !ownToken && n.grant.Allow(auth.Need{}, "") != nil {
		if r.Query("sig") == "" {
			r.Params = slices.Clone(n.r.Params)
		}
		if n.sourceGrant, err = n.blobs.Auth.Authenticate(r); err != nil {
			return err
		}
	}
	if n.source, err = n.resolve(r, n.sourceGrant); err != nil {
		return err
	}
	if n.source.Name == "" {
		return rest.Fail("InvalidSourceUri", "A file system's root cannot be renamed.")
	}
	if n.source.Container.Name == blob.FeedContainer {
		return blobapi.ErrFeedIsReadOnly
	}
	n.source.Container.Cause = n.path.Container.Cause
	// Whoever moves a file can read it where it arrives, so deleting alone is not enough.
	allow := func(permission string) error {
		return n.sourceGrant.Allow(auth.ToBlob(permission), n.source.Container.Name)
	}
	if allow("m") == nil {
		return nil
	}
	return cmp.Or(allow("r"), allow("d"))
}

// lockSource comes before any look at the source. So of two renames, the second finds that it has gone.
func (n *renaming) lockSource() error {
	locked := false
	err := n.withYieldingLock(n.source, n.newID, func(source *intentLock) error {
		locked = true
		return n.begin(source)
	})
	if err != nil && n.progress.changed.Load() {
		n.outwaitClocks()
	}
	if !locked && isNoFileSystem(err) {
		return errNoSource
	}
	return err
}

// begin makes every check that it can before it changes anything.
func (n *renaming) begin(locked *intentLock) error {
	ctx := n.life.Context()
	source, err := lookUp(ctx, n.source)
	if err == nil && source.kind == absent || isNoFileSystem(err) {
		return errNoSource
	} else if err := cmp.Or(err, n.checkUnlinked()); err != nil { // No sooner, since an earlier try may have begun before the link.
		return err
	}
	existing, destinationErr := n.checkDestination(source.kind) // First, so that it has seen nothing of a walk that begins later.
	if source.kind == directory {
		n.movesDirectory = true
		_, err = n.rivals().judgeClaims(n.source, locked.passed) // The lock was taken before that was known.
		err = cmp.Or(err, n.rivals().checkNoWalkAbove(n.source))
	} else {
		err = n.checkAboveFile()
	}
	if err := cmp.Or(err, destinationErr); err != nil {
		return err
	}
	if source.kind == directory {
		return n.beginDirectory(locked, source)
	}
	if n.source.Container.Name == n.path.Container.Name && n.source.Name == n.path.Name {
		status, err := n.source.Deletable(ctx, n.Source)
		return n.answer(http.StatusCreated, blob.Receipt{Modified: status.Modified}, cmp.Or(aboutSource(err), n.checkUnchanged(status.Properties)))
	}
	if err := checkChildless(ctx, n.source); err != nil {
		return err
	}
	return n.moveFile(locked, existing)
}

// moveFile moves the locked source to the request's path, in the place of what was found there.
func (n *renaming) moveFile(source *intentLock, existing found) error {
	n.path = blob.WithBaseline(n.path)
	err := n.copyLocked(&mover{source: source, to: n.path, conditions: n.Source, goOn: n.extendForParts, aroundCommit: n.parent.around}, func(m *mover) error {
		if _, err := n.relabel(&m.Properties); err != nil {
			return err
		}
		m.MarkAsFile(true, n.blobs.Format)
		if err := n.record(source, blob.FileRename); err != nil {
			return err
		}
		m.Origin.Delivery = m.delivery.Digest + source.id
		return again(func() error {
			err := n.receiveFile(m, existing)
			if rest.CodeOf(err) != blob.Changed {
				return err
			}
			var lookErr error
			existing, lookErr = n.checkDestination(file)
			return cmp.Or(lookErr, err)
		})
	})
	if err == nil {
		err = source.deleteLocked(n.Source.LeaseID, true)
	}
	if err == nil {
		n.dropRecord(source)
	}
	return err
}

// extendForParts is extend for the rename of one file.
func (n *renaming) extendForParts() (err error) {
	if !n.followsContinuations() && rest.NeedsProlonging(n.r) {
		n.life.Renew()
		if err = n.parent.follow(); err == nil {
			err = blobapi.ProlongWrite(n.r, n.path)
		}
	}
	n.life.Renew()
	return err
}

// receiveFile puts the source at the request's path, in the place of what was found there.
func (n *renaming) receiveFile(m *mover, existing found) error {
	receipt, err := n.receive(n.path.IfSame(&existing.Properties), m, n.Target)
	if m.source.noteBeginning(err) != nil {
		return err
	}
	if !existing.hasBlob() {
		err = n.confirm(file, receipt, nil)
	}
	return n.answer(http.StatusCreated, receipt, err)
}

// checkDestination returns what the source would replace or be merged with.
func (n *renaming) checkDestination(source kind) (found, error) {
	existing, err := lookUp(n.life.Context(), n.path)
	switch {
	case err != nil:
		return existing, err
	case existing.kind != absent && n.Target.IfNoneMatch == "*":
		return existing, errExists(existing.kind)
	case existing.kind != absent && existing.kind != source:
		return existing, rest.Fail("InvalidSourceOrDestinationResourceType", "")
	}
	parent, nested := parentOf(n.path)
	if !nested {
		return existing, nil
	}
	switch above, err := lookUp(n.life.Context(), parent); {
	case err != nil:
		return existing, err
	case above.kind == absent:
		return existing, errNoParent
	case above.kind == file:
		return existing, errConflict
	case n.parent.anchors == nil && above.hasBlob():
		n.parent.anchors = []anchor{{parent, above.Created}}
	}
	_, err = unmarkedParents(n.life.Context(), n.path)
	return existing, err
}

func aboutSource(err error) error {
	switch rest.CodeOf(err) {
	case "BlobNotFound":
		return errNoSource
	case "ConditionNotMet":
		return rest.Fail("SourceConditionNotMet", "")
	}
	return err
}
