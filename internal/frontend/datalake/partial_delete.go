package datalake

import (
	"cmp"

	"strake/internal/object/blob"
)

// partialDelete is the note that a recursive delete leaves on its directory from before its first change until its end.
// SDKs retry a 500 by themselves, and report only the last answer. So the retry must not be refused as if nothing had happened.
type partialDelete struct {
	blob.PartialDelete
	call *call
}

func (c *call) partialDelete(directory found) partialDelete {
	note := blob.PartialDelete{Directory: c.path}
	if directory.hasBlob() {
		note.Created = directory.Created
	}
	return partialDelete{note, c}
}

// store reports whether an earlier request had left the note.
func (p partialDelete) store() (stood bool, err error) {
	stood, err = p.Note(p.call.life.Context(), true)
	return stood, asUnapplied(err)
}

func (p partialDelete) remove() {
	_, _ = p.Note(p.call.life.Context(), false) // Or else it expires.
}

// classify takes the failure of a request that has changed nothing itself.
func (p partialDelete) classify(failure error) error {
	if !isObstacle(failure) {
		return failure
	}
	stands, err := p.Stands(p.call.life.Context())
	p.call.progress.changed.Store(stands)
	return cmp.Or(err, failure)
}
