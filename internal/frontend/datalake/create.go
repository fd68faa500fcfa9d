package datalake

import (
	"cmp"
	"net/http"
	"slices"

	blobapi "strake/internal/frontend/blob"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

func (c *call) createFile() error {
	return c.create(file, func(options blobapi.WriteOptions, existing found) (blob.Receipt, error) {
		creation := &blob.Creation{Conditions: options.Target, Attributes: attributesOf(options.Headers, options.Metadata), Type: blob.BlockBlob}
		return c.path.IfSame(&existing.Properties).Put(c.life.Context(), creation)
	})
}

func (c *call) createDirectory() error {
	if _, err := c.directoryMetadata(); err != nil { // Before any parent is marked.
		return cmp.Or(c.allow("cw"), err)
	}
	return c.create(directory, c.writeDirectory)
}

// creating is a request to make a path, or to replace one of the same kind.
type creating struct {
	*call
	options blobapi.WriteOptions
	wanted  kind
	write   func(blobapi.WriteOptions, found) (blob.Receipt, error)
	marks   []addition
}

func (c *call) create(wanted kind, write func(blobapi.WriteOptions, found) (blob.Receipt, error)) error {
	options, err := c.options("cw")
	if err := cmp.Or(err, checkListable(c.path)); err != nil {
		return err
	}
	if c.r.ContentLength != 0 {
		return rest.Fail("InvalidInput", "A path is created empty. Its content is appended afterwards.")
	}
	n := &creating{call: c, options: options, wanted: wanted, write: write}
	if err = again(n.attempt); len(n.marks) > 0 {
		c.progress.changed.Store(true)
	}
	return err
}

func (n *creating) attempt() error {
	ctx := n.life.Context()
	existing, err := lookUp(ctx, n.path)
	switch {
	case err != nil:
		return err
	case existing.kind != absent && n.options.Target.IfNoneMatch == "*":
		return errExists(existing.kind)
	case existing.kind != absent && existing.kind != n.wanted:
		return errConflict
	}
	parents, err := unmarkedParents(ctx, n.path)
	if err != nil {
		return err
	}
	if !existing.hasBlob() {
		return n.add(existing, parents)
	}
	receipt, err := n.write(n.options, existing)
	if err != nil {
		return err
	}
	if len(parents) > 0 {
		n.markAgain()
	}
	return n.answer(http.StatusCreated, receipt, nil)
}

// add makes the directories above a path that has no blob, and then the path.
func (n *creating) add(existing found, parents []blob.Ref) error {
	if err := n.path.AdmitNew(n.life.Context(), n.options.Target); err != nil {
		return err
	}
	if n.grant.OneObject() { // It may write no other blob. The directories exist by the file's name, for as long as that does.
		parents = nil
	}
	if err := n.checkLeases(parents); err != nil {
		return err
	}
	marks, err := markParents(n.life.Context(), parents)
	n.marks = append(n.marks, marks...)
	if err != nil {
		return err
	}
	receipt, err := n.write(n.options, existing)
	if n.progress.note(err) != nil {
		return err
	}
	return n.answer(http.StatusCreated, receipt, n.confirm(n.wanted, receipt, n.marks))
}

// checkLeases refuses now what a write after the first would be refused for: a name that has no blob may have uncommitted blocks that are leased.
func (n *creating) checkLeases(parents []blob.Ref) error {
	names := slices.Clip(parents)
	if n.options.Target.LeaseID == "" { // AdmitNew has checked any other.
		names = append(names, n.path)
	}
	for i := 1; i < len(names); i++ {
		if err := blob.CheckUnleased(n.life.Context(), names[i]); err != nil {
			return asUnapplied(err)
		}
	}
	return nil
}

// writeDirectory gives a directory the request's properties, and a blob if it has none.
func (c *call) writeDirectory(options blobapi.WriteOptions, existing found) (blob.Receipt, error) {
	metadata, err := c.directoryMetadata()
	switch {
	case err != nil:
		return blob.Receipt{}, err
	case !existing.hasBlob():
		// A rename that found no blob would leave these properties behind, and delete them.
		receipt, err := mark(c.life.Context(), c.path.IfUnlocked(), attributesOf(options.Headers, metadata), options.Target)
		if isTaken(err) {
			err = errRaced
		}
		return receipt, err
	case options.Target.IfNoneMatch == "*":
		return blob.Receipt{}, errExists(existing.kind)
	case options.Target.CreateOnly:
		return blob.Receipt{}, rest.Fail("UnauthorizedBlobOverwrite", "")
	}
	receipt, err := c.path.IfSame(&existing.Properties).Describe(c.life.Context(), metadata, options.Headers, options.Target)
	if isMissing(err) {
		err = errRaced
	}
	return receipt, err
}

func (c *call) setProperties() error {
	options, err := c.options("w")
	if err != nil {
		return err
	}
	var receipt blob.Receipt
	err = again(func() error {
		existing, err := lookUp(c.life.Context(), c.path)
		switch {
		case err != nil:
		case existing.kind == directory:
			receipt, err = c.writeDirectory(options, existing)
		default:
			receipt, err = c.path.IfSame(&existing.Properties).Describe(c.life.Context(), options.Metadata, options.Headers, options.Target)
		}
		return err
	})
	return c.answer(http.StatusOK, receipt, err)
}
