package blob

import (
	"cmp"
	"context"
	"errors"

	"strake/internal/partition"
)

// Snapshot keeps the blob as it is, with other metadata if any is given.
func (r Ref) Snapshot(ctx context.Context, metadata []byte, k Conditions) (Receipt, error) {
	return r.write(ctx, snapshotCommand, &metadataArgs{k, metadata}, nil)
}

var snapshotCommand = define(partition.Command{Op: 0x68, Name: "blob.snapshot", Effect: partition.Writes}, snapshot)

func snapshot(b *rows, a *metadataArgs) (Receipt, error) {
	return takeSnapshot(b, &a.Conditions, func(taken *Properties) {
		if len(a.metadata) > 0 {
			taken.Metadata = a.metadata
			b.touch(taken)
		}
	})
}

func takeSnapshot(b *rows, a *Conditions, edit func(taken *Properties)) (Receipt, error) {
	b.lock()
	h, err := b.head(0)
	if err != nil {
		return Receipt{}, err
	}
	if h.Tier == Archive {
		return Receipt{}, errArchived
	}
	if err := a.check(h.Modified, h.Tags); err != nil {
		return Receipt{}, err
	}
	if err := cmp.Or(h.Lease.admit(a.LeaseID, false, onBlob, b.run), b.admitChange(h, duplicating)); err != nil {
		return Receipt{}, err
	}
	taken := &head{Properties: h.Properties, layout: h.layout, key: b.key(snapshotRow, int64(b.now))}
	if err := b.layouts.setApart(taken); err != nil {
		return Receipt{}, err
	}
	taken.Lease, taken.History, taken.Immutability = Lease{}, History{}, Immutability{}
	edit(&taken.Properties)
	b.history().markLive(taken)
	receipt := b.save(taken)
	receipt.Snapshot = b.now
	b.announce(SnapshotCreated, "SnapshotBlob", taken)
	if b.protection.Versioning { // As in Azure, a snapshot also begins a new version.
		err = b.history().branch(h)
		receipt.Version = b.save(h).Version
	}
	return receipt, err
}

// copied is pieces that come from another blob.
type copied struct {
	pieces    []Piece
	staged    []Piece // Of uncommitted blocks.
	carriedID string  // Of the upload that has the pieces' bytes, if they are not to be shared.
}

func (a *copied) code(c *codec) {
	list(c, &a.pieces, (*Piece).code)
	list(c, &a.staged, (*Piece).code)
	text(c, &a.carriedID)
}

type copyArgs struct {
	Conditions
	properties Properties
	copied
}

func (a *copyArgs) code(c *codec) {
	a.Conditions.code(c)
	a.properties.code(c)
	a.copied.code(c)
}

// Copy makes the blob of another's pieces, as Locate returned them. The caller
// holds their extents meanwhile. The times and the lease in p are ignored.
func (r Ref) Copy(ctx context.Context, p Properties, pieces []Piece, k Conditions) (Receipt, error) {
	return giving(r, p.Tags).write(ctx, copyCommand, &copyArgs{k, p, copied{pieces, nil, r.carriedID}}, nil)
}

var copyCommand = define(partition.Command{Op: 0x69, Name: "blob.copy", Effect: partition.Writes, Bulk: true}, copyBlob)

func copyBlob(b *rows, a *copyArgs) (Receipt, error) {
	if err := b.adopt(&a.copied); err != nil {
		return Receipt{}, err
	}
	old, err := b.replaceableByCopy(&a.Conditions, &a.properties)
	if err != nil {
		return Receipt{}, err
	}
	return replaceByCopy(b, old, a)
}

// replaceableByCopy has the rules of Copy Blob. They do not hold for a rename, which names its delivery.
func (b *rows) replaceableByCopy(k *Conditions, p *Properties) (*head, error) {
	if p.Origin.ID == "" || p.Origin.Delivery != "" {
		return b.replaceableBy(k, p.Type)
	}
	old, err := b.overwritable(k, p.Type, &p.Tier)
	lease := b.stagedLease
	if old != nil {
		lease = old.Lease
	}
	if err == nil && lease.Seconds != 0 && lease.State(b.run).Locked() {
		return nil, errFiniteLease
	}
	return old, err
}

var errFiniteLease = refuse("InfiniteLeaseDurationRequired")

func replaceByCopy(b *rows, old *head, a *copyArgs) (Receipt, error) {
	if err := b.settle(&a.copied, a.properties.Type); err != nil {
		return Receipt{}, err
	}
	s := stage{id: b.now}
	b.stages.addBlocks(&s, blocksOf(a.staged))
	return completeCopy(b, old, a.properties, b.layouts.newLayout(a.pieces, b.now), s)
}

// completeCopy is the end of every copy, whether this command has stored its pieces and its uncommitted blocks, or earlier ones have.
func completeCopy(b *rows, old *head, p Properties, l layout, s stage) (Receipt, error) {
	p.Origin.Completed, p.Origin.Size = b.now, p.Size
	receipt, err := b.replaceWith(old, p, l)
	b.stages.saveStage(s) // The old one has just been dropped.
	return receipt, err
}

// adopt lets this range refer to the pieces' spans. It comes before the lock.
func (b *rows) adopt(a *copied) error {
	spans := append(spansOf(a.pieces), spansOf(a.staged)...)
	if len(spans) == 0 || a.carriedID != "" {
		return nil
	}
	err := b.tx.Adopt(spans)
	if errors.Is(err, partition.ErrNoManager) {
		return errCannotShare
	}
	return err
}

// settle makes the pieces fit to be stored here. It comes after the lock.
func (b *rows) settle(a *copied, of Type) error {
	if of == PageBlob {
		for i := range a.pieces {
			a.pieces[i].written = b.now // The source's range has a clock of its own, which may be ahead of ours.
		}
	}
	if a.carriedID == "" {
		return nil
	}
	return b.uploads.takeCarried(a.carriedID, a.pieces, a.staged)
}
