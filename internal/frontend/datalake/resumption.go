package datalake

import (
	"slices"
	"strings"
	"sync/atomic"

	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
)

// resumption decides, from a rename's record, what is left to do. It sends no commands.
type resumption struct {
	blob.Rename
	destination found // As it was once both paths had been locked.

	blocked atomic.Pointer[error] // The first obstacle for which a blob has been passed over, and is worth another try.
	early   atomic.Bool           // One has been kept until its copy reaches the other site.
}

// hasBegun reports whether the rename has made its destination, and that is still there. Otherwise
// its client may have been told that nothing was applied, or may have cleared away what was.
func hasBegun(r *blob.Rename, destination *found) bool {
	if r.Kind == blob.DirectoryMerge {
		return destination.kind == directory && !destination.implicit && destination.Created == r.MergesInto
	}
	return strings.HasSuffix(destination.Origin.Delivery, r.FirstID())
}

// isNew reports whether a file in a blob's new place is any other than one that the rename set out to replace.
func (r *resumption) isNew(m *mover, existing *found) bool {
	fingerprints := existing.Fingerprints(m.to.Name)
	return existing.kind == file && !slices.ContainsFunc(fingerprints[:], func(fingerprint uint64) bool {
		_, listed := slices.BinarySearch(r.Replaces, fingerprint)
		return listed
	})
}

// hasDelivered reports whether the rename has copied the blob as it is now, whatever has been done to the copy since.
func (r *resumption) hasDelivered(m *mover, existing *found) bool {
	return r.isNew(m, existing) && m.delivery.Is(existing.Origin.Delivery)
}

// spares reports whether a blob stays in the source, so that no later write is moved away or replaced.
func (r *resumption) spares(m *mover, existing *found) bool {
	return max(m.ChangedAt(), m.StagedAt) > r.MovesUpTo || r.isNew(m, existing)
}

// passesOver reports whether the walk goes on after one blob has failed with err.
func (r *resumption) passesOver(err error) bool {
	if err == errWrittenSince || rest.CodeOf(err) == blob.Departed {
		return true
	}
	if err == errNotCrossed {
		r.early.Store(true)
		return true
	}
	blocked := isObstacle(err) && !isNoFileSystem(err)
	if blocked {
		r.blocked.CompareAndSwap(nil, &err)
	}
	return blocked
}

// keepsMark reports whether the source's own blob stays, at the end of the walk.
func (r *resumption) keepsMark(mark *blob.Properties) bool {
	return r.blocked.Load() != nil || r.early.Load() || mark.ChangedAt() > r.MovesUpTo
}
