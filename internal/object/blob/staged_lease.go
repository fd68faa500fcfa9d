package blob

import (
	"context"

	"strake/internal/format"
)

// A blob that has only uncommitted blocks can be leased. It has no head, so its stage keeps the lease until a head takes that
// over. The lease ends with the blocks if those expire.

// leasedStage returns the stage, for a command that goes by any lease that it has.
func (b *stages) leasedStage() (stage, error) {
	s, err := b.stage()
	b.tx.DependOn(s.lease.lapses())
	return s, err
}

// AdmitNew refuses conditions that cannot hold for a blob that has no head. It asks the owner only about a lease that they name.
func (r Ref) AdmitNew(ctx context.Context, k Conditions) error {
	if k.LeaseID != "" {
		if _, err := r.BlockList(ctx, 0, Committed, Conditions{LeaseID: k.LeaseID}); err == nil {
			k.LeaseID = ""
		} else if refusalCode(err) != refusalCode(errNotFound) {
			return err
		}
	}
	return k.admitFirst(Lease{}, 0)
}

// CheckUnleased refuses, as a write without a lease would, a blob that has no head and is leased.
func CheckUnleased(ctx context.Context, r Ref) error {
	_, err := r.BlockList(ctx, 0, Committed, Conditions{LeaseID: "none"}) // Every lease's ID is a UUID.
	switch refusalCode(err) {
	case "":
		return err
	case "LeaseIdMismatchWithBlobOperation":
		return errLeaseMissing
	}
	return nil
}

// leaseUncommitted changes the lease of a blob that has no head.
func leaseUncommitted(b *rows, a *leaseArgs) (Receipt, error) {
	s, err := b.stages.leasedStage()
	switch {
	case err != nil:
		return Receipt{}, err
	case s.blocks == 0 || b.version != 0 || !b.tx.Format().AtLeast(format.V9):
		return Receipt{}, errNotFound
	}
	if err := a.check(s.modified, nil); err != nil {
		return Receipt{}, err
	}
	if s.lease, err = s.lease.apply(a.request, b.run, b.timerStart()); err != nil {
		return Receipt{}, err
	}
	return Receipt{Type: BlockBlob, Modified: s.modified, Lease: s.lease, Now: b.run}, b.stages.rewriteStage(s)
}

// passLease gives a head that has been undeleted the lease that was taken while it was gone.
func (b *stages) passLease(h *head) error {
	s, err := b.stage()
	if err != nil || s.lease == (Lease{}) {
		return err
	}
	h.Lease, s.lease = s.lease, Lease{}
	return b.rewriteStage(s)
}

// rewriteStage is saveStage for a change that does not prolong the blocks' life.
func (b *stages) rewriteStage(s stage) error {
	row, _, err := b.tx.Get(b.key(stageRow))
	b.putUntil(b.key(stageRow), &s, nil, row.ExpiresAt)
	return err
}
