package datalake

import (
	"cmp"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

func (c *call) delete() error {
	options, optionsErr := c.options("d")
	recursive, recursiveErr := c.flag("recursive")
	from, fromErr := c.continuation()
	if err := cmp.Or(optionsErr, recursiveErr, fromErr); err != nil {
		return err
	}
	if recursive && len(from) > 0 {
		return c.deleteDirectory(from, options.Target)
	}
	ctx := c.r.Context()
	existing, err := lookUp(ctx, c.path)
	beneath := existing
	if err == nil && existing.kind == directory && !existing.implicit {
		beneath, err = lookBeneath(ctx, c.path)
	}
	switch {
	case err != nil:
		return err
	case !beneath.implicit:
		return c.deleteBlob(existing, options.Target)
	case !recursive:
		return rest.Fail("DirectoryNotEmpty", "")
	}
	if err := c.checkDirectory(c.path, existing, options.Target); err != nil {
		return err
	}
	return c.deleteDirectory(nil, options.Target)
}

func (c *call) deleteBlob(existing found, k blob.Conditions) error {
	if existing.kind == absent {
		return errNotFound
	}
	return c.path.Delete(c.r.Context(), &blob.Deletion{Conditions: k})
}

// checkDirectory applies a request's conditions to a directory, before anything beneath it is touched.
func (c *call) checkDirectory(path blob.Ref, existing found, k blob.Conditions) error {
	if !existing.implicit {
		_, err := path.Deletable(c.r.Context(), k)
		return err
	}
	return k.AdmitUnleased(existing.Modified)
}

// deleteDirectory deletes the directory's own blob last, so that it is seen until it is empty.
func (c *call) deleteDirectory(from []byte, k blob.Conditions) error {
	if c.grant.OneObject() {
		return errBeyondSignature
	}
	done, err := c.walk(c.path, from, func(path blob.Ref) error {
		return unlessMissing(c.progress.note(path.Delete(c.r.Context(), &blob.Deletion{})))
	})
	if !done {
		return err
	}
	return c.unmark(c.path, k.LeaseID)
}

// unmark deletes a directory's blob, if it has one, but never a file that has taken its name.
func (c *call) unmark(path blob.Ref, leaseID string) error {
	status, err := path.Stat(c.r.Context(), 0, blob.Conditions{})
	if err != nil || kindOf(&status.Properties) != directory {
		return unlessMissing(err)
	}
	return c.deleteVersion(c.afresh(path), status.Modified, leaseID)
}

// deleteVersion deletes a blob only if it is unchanged. One that has gone already is as good as deleted.
func (c *call) deleteVersion(path blob.Ref, modified blob.Ticks, leaseID string) error {
	k := blob.Conditions{IfMatch: string(modified.AppendETag(nil)), LeaseID: leaseID}
	return unlessMissing(c.progress.note(path.Delete(c.r.Context(), &blob.Deletion{Conditions: k})))
}

func unlessMissing(err error) error {
	if isMissing(err) {
		return nil
	}
	return err
}
