package blob

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"strake/internal/rpc"
)

// A rename that replaces over MaxReplaced files has further records. They are stored just before its own, within
// one life of a write and so within their grace. Whoever takes one drops it if the rename's own record is missing.

// partSeparator comes between a rename's ID and the number of a further record.
const partSeparator = "+"

func (r *Rename) partID(number int) string { return r.ID + partSeparator + strconv.Itoa(number) }

// WholeID is the ID of the rename that a record belongs to.
func (r *Rename) WholeID() string {
	id, _, _ := strings.Cut(r.ID, partSeparator)
	return id
}

// parts returns the rename's own record, and then any others.
func (r *Rename) parts() []Rename {
	parts, own := []Rename{*r}, min(len(r.Replaces), MaxReplaced)
	parts[0].Replaces = r.Replaces[:own]
	for replaces := range slices.Chunk(r.Replaces[own:], MaxReplaced) {
		part := *r
		part.ID, part.Kind, part.Replaces = r.partID(len(parts)), MoreReplaced, replaces
		parts = append(parts, part)
	}
	return parts
}

// failedPut classifies a failure to store a record. A further one begins nothing, even if it has been stored.
func (r *Rename) failedPut(err error) error {
	if r.Kind == MoreReplaced && rpc.CodeOf(err) == rpc.Unknown {
		return rpc.Errorf(rpc.Unavailable, "preparing a rename: %v", err)
	}
	return err
}

// Complete adds the Replaces of any further records to one that has been taken.
func (l RenameLog) Complete(ctx context.Context, r *Rename) error {
	for number := 1; len(r.Replaces) == number*MaxReplaced; number++ {
		part, err := l.Get(ctx, r.partID(number))
		if part == nil || err != nil {
			return err
		}
		r.Replaces = append(r.Replaces, part.Replaces...)
	}
	return nil
}
