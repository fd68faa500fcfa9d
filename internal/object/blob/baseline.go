package blob

import (
	"cmp"
	"context"
	"crypto/sha256"
)

// A write in steps may outlast the time within which writes are promised to take effect, and its client may have given up
// without closing. It must then not undo what has been written since. So before its life is first prolonged, it notes the
// state of the blob that it will replace, and from then on it is refused unless the blob still has that state.

// WrittenSince refuses a write whose blob has left its baseline. Beginning again cannot help within the same request.
const WrittenSince = "BlobWrittenSince"

var errWrittenSince = refuse(WrittenSince)

// baseline is shared by the copies of a Ref. Only the request's own goroutine may change it, and only between commands.
type baseline struct {
	taken bool
	state string // From rows.baselineOf. An owner of release 0.9.0 gives none.
}

// WithBaseline returns a Ref for a write whose life may be prolonged. It costs nothing until ConfirmBaseline is called.
func WithBaseline(r Ref) Ref {
	r.baseline = new(baseline)
	return r
}

// ConfirmBaseline comes before each prolongation of a write's life. The first call takes the baseline.
// Later ones keep the note of a blob's absence from expiring, and spare a write that is doomed its other steps.
func ConfirmBaseline(ctx context.Context, r Ref) error {
	now, err := note(ctx, r)
	switch {
	case err != nil:
		return err
	case r.baseline.taken && r.baseline.state != now.baseline:
		return errWrittenSince
	}
	*r.baseline = baseline{true, now.baseline}
	return nil
}

func (s *baseline) demanded() string {
	if s == nil {
		return ""
	}
	return s.state
}

// baselineOf changes with all that a new blob would take the place of, even if that is changed back: the container, the blob's
// content, properties, tags and tier, and its uncommitted blocks. Leases and snapshots do not count, since a new blob keeps them.
func (b *rows) baselineOf(h *head, absence Absence) (string, error) {
	s, err := b.stages.stage()
	var c codec
	c.bytes(&b.boundary) // It has the container's generation.
	number(&c, &s.id)
	number(&c, &s.modified)
	number(&c, &s.blocks)
	if h != nil {
		number(&c, &h.Modified)
		number(&c, &h.relabelledAfter)
	} else if s.blocks == 0 { // No blob can come and go without taking the blocks with it.
		absence.code(&c)
	}
	digest := sha256.Sum256(c.out)
	return string(digest[:]), err
}

// admitBaseline is for a command that is about to replace a head, which is nil if there is no blob.
func (b *rows) admitBaseline(old *head) error {
	if b.trailer.baseline == "" {
		return nil
	}
	held, _, lockErr := b.loadIntentLock()
	state, err := b.baselineOf(old, held.absence())
	if err := cmp.Or(lockErr, err); err != nil || state == b.trailer.baseline {
		return err
	}
	return errWrittenSince
}
