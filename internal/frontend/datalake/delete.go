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
		beneath, err = c.lookBeneathMark()
	}
	switch {
	case err != nil:
		return err
	case !beneath.implicit:
		return c.deleteBlob(existing, options.Target)
	case !recursive:
		return rest.Fail("DirectoryNotEmpty", "")
	}
	return c.deleteDirectory(nil, options.Target)
}

// lookBeneathMark takes a directory for empty only once no rename is filling it. One makes the marks first.
func (c *call) lookBeneathMark() (found, error) {
	ctx := c.r.Context()
	beneath, err := lookBeneath(ctx, c.path)
	if err != nil || beneath.implicit {
		return beneath, err
	}
	if err := cmp.Or(c.awaitWalksAbove(c.path), c.path.AwaitUnclaimed(ctx)); err != nil {
		return found{}, err
	}
	return lookBeneath(ctx, c.path)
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

// deleteDirectory claims the directory, so that no rename of it saves some of its files.
func (c *call) deleteDirectory(from []byte, k blob.Conditions) error {
	if c.grant.OneObject() {
		return errBeyondSignature
	}
	return c.withClaim(c.path, c.continuedClaim(), func(claimed *claim) error {
		if len(from) == 0 {
			if err := c.checkClaimedDirectory(k); err != nil {
				return err
			}
			if err := claimed.survey(func(blob.Ref, sighting) error { return nil }); err != nil {
				return err
			}
		}
		return claimed.walk(from, k.LeaseID, func(path blob.Ref) error {
			return unlessMissing(c.progress.note(path.Delete(c.r.Context(), &blob.Deletion{})))
		})
	})
}

// checkClaimedDirectory looks the request's path up again, since its claim may have had to wait for a rename.
func (c *call) checkClaimedDirectory(k blob.Conditions) error {
	switch existing, err := lookUp(c.r.Context(), c.path); {
	case err != nil:
		return err
	case existing.kind == absent:
		return errNotFound
	case existing.kind == file:
		return errRaced
	default:
		return c.checkDirectory(c.path, existing, k)
	}
}

func unlessMissing(err error) error {
	if isMissing(err) {
		return nil
	}
	return err
}
