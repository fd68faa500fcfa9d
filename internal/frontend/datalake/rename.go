package datalake

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"strake/internal/frontend/auth"
	blobapi "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

const renameSourceHeader = "x-ms-rename-source"

var errNoSource = rest.Fail("SourcePathNotFound", "")

// renaming is a request to move a file or a directory to the request's path.
type renaming struct {
	*call
	blobapi.WriteOptions
	source      blob.Ref
	sourceGrant auth.Grant
}

func (c *call) rename() error {
	options, optionsErr := c.options("cwm")
	from, fromErr := c.continuation()
	if err := cmp.Or(optionsErr, fromErr); err != nil {
		return err
	}
	n := &renaming{call: c, WriteOptions: options}
	n.Target.CreateOnly = n.Target.CreateOnly && !c.grant.Has('m')
	if err := n.findSource(); err != nil {
		return err
	}
	c.w.Status = http.StatusCreated
	if len(from) == 0 {
		return n.begin()
	}
	if err := n.checkDirectories(); err != nil {
		return err
	}
	return n.moveContents(from)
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
	if r.Query("snapshot")+r.Query("versionid") != "" {
		return rest.Fail("InvalidSourceUri", "A snapshot or a version cannot be renamed.")
	}
	if n.sourceGrant = n.grant; n.grant.Allow(auth.Need{}, "") != nil {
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
	// Whoever moves a file can read it where it arrives, so deleting alone is not enough.
	allow := func(permission string) error { return n.sourceGrant.Allow(toPath(permission), n.source.Container.Name) }
	if allow("m") == nil {
		return nil
	}
	return cmp.Or(allow("r"), allow("d"))
}

// begin makes every check that it can before it changes anything.
func (n *renaming) begin() error {
	ctx := n.r.Context()
	source, err := lookUp(ctx, n.source)
	if err == nil && source.kind == absent || rest.CodeOf(err) == "ContainerNotFound" {
		return errNoSource
	} else if err != nil {
		return err
	}
	existing, err := n.checkDestination(source.kind)
	if err != nil {
		return err
	}
	if source.kind == directory {
		return n.beginDirectory(source, existing)
	}
	if n.source.Container.Name == n.path.Container.Name && n.source.Name == n.path.Name {
		status, err := n.source.Deletable(ctx, n.Source)
		return n.answer(http.StatusCreated, blob.Receipt{Modified: status.Modified}, aboutSource(err))
	}
	receipt, err := n.move(n.source, n.path, n.Source, n.Target)
	return n.answer(http.StatusCreated, receipt, err)
}

// checkDestination returns what the source would replace or be merged with.
func (n *renaming) checkDestination(source kind) (found, error) {
	existing, err := lookUp(n.r.Context(), n.path)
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
	switch above, err := lookUp(n.r.Context(), parent); {
	case err != nil:
		return existing, err
	case above.kind == absent:
		return existing, rest.Fail("RenameDestinationParentPathNotFound", "")
	case above.kind == file:
		return existing, errConflict
	}
	return existing, nil
}

// move copies one blob, which moves no bytes, and then deletes it if it is still the one that was copied.
func (n *renaming) move(from, to blob.Ref, onSource, onTarget blob.Conditions) (blob.Receipt, error) {
	ctx := n.r.Context()
	if err := blobapi.CheckNames(to); err != nil {
		return blob.Receipt{}, err
	}
	status, err := from.Deletable(ctx, onSource)
	if err != nil {
		return blob.Receipt{}, aboutSource(err)
	}
	content, err := from.Locate(ctx, 0, blob.Conditions{IfMatch: string(status.Modified.AppendETag(nil))})
	if rest.CodeOf(err) == "ConditionNotMet" {
		return blob.Receipt{}, rest.Fail("ServerBusy", "The source is being changed.")
	} else if err != nil {
		return blob.Receipt{}, aboutSource(err)
	}
	defer n.blobs.Hold(content)()
	isDirectory := kindOf(&content.Properties) == directory
	onTarget.CreateOnly = onTarget.CreateOnly || isDirectory
	receipt, err := to.Copy(ctx, content.Properties, content.Pieces, onTarget)
	if merged := isTaken(err) && isDirectory; n.progress.note(err) != nil && !merged {
		return receipt, err
	}
	return receipt, n.deleteVersion(from, status.Modified, onSource.LeaseID)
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
func (n *renaming) beginDirectory(source, existing found) (err error) {
	if err := n.checkDirectories(); err != nil {
		return err
	}
	if err := n.checkDirectory(n.source, source, n.Source); err != nil {
		return aboutSource(err)
	}
	if source.implicit {
		source.Attributes = attributesOf(blob.Headers{}, bareMark)
	}
	receipt := blob.Receipt{Modified: existing.Modified}
	if existing.kind == absent {
		if receipt, err = mark(n.r.Context(), n.path, source.Attributes, n.Target); isTaken(n.progress.note(err)) {
			err = errExists(directory)
		}
	} else {
		err = n.checkDirectory(n.path, existing, n.Target)
	}
	if err := n.answer(http.StatusCreated, receipt, err); err != nil {
		return err
	}
	return n.moveContents(nil)
}

// moveContents moves what lies beneath the source, and then deletes the source's own blob.
func (n *renaming) moveContents(from []byte) error {
	onTargets := blob.Conditions{CreateOnly: n.Target.CreateOnly || n.Target.IfNoneMatch == "*"}
	done, err := n.walk(n.source, from, func(path blob.Ref) error {
		to := n.afresh(blob.Ref{Container: n.path.Container, Name: n.path.Name + path.Name[len(n.source.Name):]})
		if _, err := n.move(path, to, blob.Conditions{}, onTargets); err != errNoSource {
			return err
		}
		return nil // Somebody has deleted it since it was listed.
	})
	if !done {
		return err
	}
	return n.unmark(n.source, n.Source.LeaseID)
}
