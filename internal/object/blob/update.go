package blob

import (
	"bytes"
	"context"
	"math"

	"strake/internal/partition"
)

// SequenceAction is a way to change a page blob's sequence number.
type SequenceAction string

// Sequence actions. The empty one leaves it alone.
const (
	SequenceMax       SequenceAction = "max"
	SequenceUpdate    SequenceAction = "update"
	SequenceIncrement SequenceAction = "increment"
)

// Revision is a change to a blob's system properties.
type Revision struct {
	Conditions Conditions
	SetHeaders bool
	Headers    Headers

	// For page blobs only.
	Size           Optional
	SequenceAction SequenceAction
	Sequence       int64
}

func (a *Revision) code(c *codec) {
	a.Conditions.code(c)
	c.flag(&a.SetHeaders)
	a.Headers.code(c)
	a.Size.code(c)
	text(c, &a.SequenceAction)
	number(c, &a.Sequence)
}

// Revise changes the blob's system properties.
func (r Ref) Revise(ctx context.Context, revision *Revision) (Receipt, error) {
	return r.write(ctx, reviseCommand, revision, nil)
}

var reviseCommand = define(partition.Command{Op: 0x47, Name: "blob.revise", Effect: partition.Writes}, revise)

func revise(b *rows, a *Revision) (Receipt, error) {
	h, err := b.writable(&a.Conditions, anyType)
	if err != nil {
		return Receipt{}, err
	}
	if h.Type != PageBlob && (a.Size.Set || a.SequenceAction != "") {
		return Receipt{}, errNotPageBlob
	}
	if h.Sequence, err = nextSequence(h.Sequence, a.SequenceAction, a.Sequence); err != nil {
		return Receipt{}, err
	}
	if a.Size.Set {
		if err := b.layouts.splice(&h.layout, a.Size.Value, endless, nil); err != nil {
			return Receipt{}, err
		}
		h.Size = a.Size.Value
	}
	if a.SetHeaders {
		h.Headers = a.Headers
	}
	h.Origin.forgetCopy()
	return b.saveAndAnnounce(PropertiesUpdated, "SetBlobProperties", h), nil
}

func nextSequence(current int64, action SequenceAction, given int64) (int64, error) {
	switch action {
	case SequenceMax:
		return max(current, given), nil
	case SequenceUpdate:
		return given, nil
	case SequenceIncrement:
		if current == math.MaxInt64 {
			return 0, errSequenceTooHigh
		}
		return current + 1, nil
	}
	return current, nil
}

type metadataArgs struct {
	Conditions
	metadata []byte
}

func (a *metadataArgs) code(c *codec) {
	a.Conditions.code(c)
	c.bytes(&a.metadata)
}

// SetMetadata replaces the blob's metadata, but for the mark of a directory.
func (r Ref) SetMetadata(ctx context.Context, metadata []byte, k Conditions) (Receipt, error) {
	return r.write(ctx, setMetadataCommand, &metadataArgs{k, metadata}, nil)
}

var setMetadataCommand = define(partition.Command{Op: 0x48, Name: "blob.set-metadata", Effect: partition.Writes},
	func(b *rows, a *metadataArgs) (Receipt, error) {
		h, err := b.writable(&a.Conditions, anyType)
		if err == nil {
			err = b.history().branch(h)
		}
		if err != nil {
			return Receipt{}, err
		}
		h.Metadata = keepingMark(&h.Properties, a.metadata)
		return b.saveAndAnnounce(PropertiesUpdated, "SetBlobMetadata", h), nil
	})

// labelArgs carries tags or a tier, which even snapshots and archived blobs let
// change, and whose change leaves the ETag alone.
type labelArgs struct {
	target
	tags []Tag
	tier Tier
}

func (a *labelArgs) code(c *codec) {
	a.target.code(c)
	list(c, &a.tags, (*Tag).code)
	text(c, &a.tier)
}

// SetTags replaces the tags of a snapshot, or of the blob if that is zero.
func (r Ref) SetTags(ctx context.Context, snapshot Ticks, tags []Tag, k Conditions) error {
	if snapshot == 0 && r.Version == 0 { // Only the blob itself is indexed.
		r = giving(r, tags)
	}
	_, err := r.write(ctx, setTagsCommand, &labelArgs{target: target{k, snapshot}, tags: tags}, nil)
	return err
}

var setTagsCommand = define(partition.Command{Op: 0x49, Name: "blob.set-tags", Effect: partition.Writes},
	func(b *rows, a *labelArgs) (Receipt, error) {
		h, err := b.labelable(&a.target)
		if err != nil {
			return Receipt{}, err
		}
		h.Tags = a.tags
		b.noteRelabelled(&h.Properties)
		return b.save(h), nil
	})

// SetTier sets the tier of a snapshot, or of the blob if that is zero, and
// returns the one that it had.
func (r Ref) SetTier(ctx context.Context, snapshot Ticks, tier Tier, k Conditions) (previous Tier, err error) {
	err = r.call(ctx, setTierCommand, &labelArgs{target: target{k, snapshot}, tier: tier}, nil, &previous)
	return previous, err
}

func (t *Tier) code(c *codec) { text(c, t) }

var setTierCommand = define(partition.Command{Op: 0x4a, Name: "blob.set-tier", Effect: partition.Writes},
	func(b *rows, a *labelArgs) (Tier, error) {
		h, err := b.labelable(&a.target)
		if err != nil {
			return "", err
		}
		if h.Type != BlockBlob {
			return "", errWrongTier
		}
		if h.Tier == Archive && a.tier != Archive && !bytes.Equal(h.key, b.key(headRow)) { // An earlier state must be copied out.
			return "", errArchived
		}
		previous := h.Tier
		b.noteRelabelled(&h.Properties)
		return previous, changeTier(b, h, a.tier)
	})

func changeTier(b *rows, h *head, tier Tier) (err error) {
	h.Tier, h.TierChanged = tier, b.now
	b.save(h)
	b.announce(TierChanged, "SetBlobTier", h)
	if tier.isCool() && h.tailFrom > 0 { // The collector looks at a range only after a write that has read spans, and this head may have none.
		_, _, err = b.layouts.storedPieces(h, 0, 1, 1)
	}
	return err
}

func (b *rows) labelable(t *target) (*head, error) {
	b.lock()
	h, err := b.head(t.snapshot)
	if err != nil {
		return nil, err
	}
	return h, t.admitWrite(&h.Properties, b.run)
}

type leaseArgs struct {
	Conditions
	request LeaseRequest
}

func (a *leaseArgs) code(c *codec) {
	a.Conditions.code(c)
	a.request.code(c)
}

// Lease changes the blob's lease, and not its ETag.
func (r Ref) Lease(ctx context.Context, request LeaseRequest, k Conditions) (Receipt, error) {
	return r.write(ctx, leaseCommand, &leaseArgs{k, request}, nil)
}

// A lease counts among the deletes so that, on a full cluster, one can still
// be broken to make room.
var leaseCommand = define(partition.Command{Op: 0x4b, Name: "blob.lease", Effect: partition.Deletes},
	func(b *rows, a *leaseArgs) (Receipt, error) {
		b.lock()
		h, err := b.findHead(0)
		if err != nil {
			return Receipt{}, err
		} else if h == nil {
			return leaseUncommitted(b, a)
		}
		if err := a.check(h.Modified, h.Tags); err != nil {
			return Receipt{}, err
		}
		if h.Lease, err = h.Lease.apply(a.request, b.run, b.timerStart()); err != nil {
			return Receipt{}, err
		}
		return b.save(h), nil
	})
