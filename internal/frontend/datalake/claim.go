package datalake

import (
	"net/http"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// A rename claims its source after it has stored its record, and before it moves anything. So the source stays its own while
// nobody has the lock. A claim counts only for as long as the rename would be finished: its record exists, and it has begun.
//
// A directory's rename claims its destination too, but only against a rename that would take away the part that has arrived.
// That claim counts for as long as the one on the source is there.

var errClaimed = rest.Fail(blob.Claimed, "")

// claimedBy is errClaimed, with the rename whose claim counts.
type claimedBy struct{ *blob.Rename }

func (claimedBy) Error() string { return errClaimed.Error() }
func (claimedBy) Unwrap() error { return errClaimed }

// claim is for the locked source of the rename whose record has that ID.
func (k *intentLock) claim(id string) error {
	if err := blob.RenameClaims(k.on).Add(k.life.Context(), id); err != nil || k.target == nil {
		return err
	}
	return k.target.claim(id)
}

// noteBeginning takes the outcome of the write that begins a rename, and returns it. If that write may yet arrive, the
// locks are left to lapse, since a rival would find no destination, and take the claims for void.
func (k *intentLock) noteBeginning(err error) error {
	for held := k; held != nil && isUnknown(err); held = held.target {
		held.ended = true
	}
	return k.progress.note(err)
}

func (s *Service) locate(account string, path blob.Path) blob.Ref {
	return blob.Ref{Container: s.blobs.Container(account, path.Container), Name: path.Name}
}

// judgeClaims fails if any of a path's claims is a rival's, and counts.
func (c rivals) judgeClaims(path blob.Ref, ids []string) (p blob.Passage, _ error) {
	for _, id := range ids {
		switch claimant, err := c.claimant(path, id); {
		case err != nil:
			return p, err
		case claimant == nil:
			if err := c.judgeIdleClaim(&p, path, id); err != nil {
				return p, err
			}
		case c.mayPass(claimant, path):
			p.Standing = append(p.Standing, id)
		default:
			return p, claimedBy{claimant}
		}
	}
	return p, nil
}

// judgeIdleClaim takes a claim that does not count for void, unless it is that of a suspended rename on its destination.
func (c rivals) judgeIdleClaim(p *blob.Passage, path blob.Ref, id string) error {
	ctx, release := c.life.Step()
	defer release()
	record, err := c.renames.Get(ctx, id)
	if record != nil && record.Suspended && record.Account == path.Container.Account && record.Destination == pathOf(path) {
		p.Standing = append(p.Standing, id)
	} else {
		p.Void = append(p.Void, id)
	}
	return err
}

// claimant returns the rename that has a claim on path, or nil if the claim does not count.
func (c rivals) claimant(path blob.Ref, id string) (*blob.Rename, error) {
	ctx, release := c.life.Step()
	defer release()
	record, err := c.renames.Get(ctx, id)
	if record == nil || err != nil || record.Account != path.Container.Account {
		return nil, err
	}
	switch pathOf(path) {
	case record.Source:
	case record.Destination:
		if unfinished, err := blob.RenameClaims(c.locate(record.Account, record.Source)).Has(ctx, id); !unfinished {
			return nil, unlessNoFileSystem(err)
		}
	default: // A restore has copied the claim.
		return nil, nil
	}
	destination, err := lookUp(ctx, c.locate(record.Account, record.Destination))
	if err != nil || !hasBegun(record, &destination) {
		return nil, unlessNoFileSystem(err)
	}
	return record, nil
}

// mayPass lets a rename that is being continued or finished past the claims of any try of itself. One that
// has begun also locks its destination whoever claims that, since two renames could otherwise wait for each other.
// A delete that takes both of a rename's names need not wait for it.
func (c rivals) mayPass(claimant *blob.Rename, at blob.Ref) bool {
	if pathOf(at) == claimant.Destination {
		return !c.wouldDivide(claimant)
	}
	if c.resumed == nil && c.r.Method == http.MethodDelete {
		takes := func(path blob.Path) bool { return liesWithin(c.locate(claimant.Account, path), c.path) }
		return takes(claimant.Source) && takes(claimant.Destination)
	}
	return (c.begun || c.resumed != nil) && c.repeats(claimant) || c.begun && claimant.Source == pathOf(c.path)
}

// repeats reports whether the call is a rename with a record's source and destination.
func (c *call) repeats(r *blob.Rename) bool {
	return r.Source == c.moves && r.Destination == pathOf(c.path)
}

// wouldDivide reports whether the request renames a directory that a claimant is still bringing files to.
// Of two renames that are being finished only the later waits, so that they cannot wait for each other. None waits for one without claims.
func (c rivals) wouldDivide(claimant *blob.Rename) bool {
	if !c.movesDirectory || c.resumed != nil && c.begun && c.resumed.MovesUpTo <= claimant.MovesUpTo {
		return false
	}
	source, filling := c.locate(claimant.Account, c.moves), c.locate(claimant.Account, claimant.Destination)
	return liesWithin(source, filling) || liesWithin(filling, source)
}
