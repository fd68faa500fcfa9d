package blob

import (
	"cmp"
	"context"

	"strake/internal/partition"
)

// maxInlineBytes is the largest blob that is kept in its head, which saves it
// a round of writes to an extent, and each read a trip there.
const maxInlineBytes = 4 << 10

// Creation describes a new blob.
type Creation struct {
	Conditions Conditions
	Attributes Attributes
	Type       Type
	Body       Body  // Of a block blob.
	Size       int64 // Of a page blob.
	Sequence   int64 // Of a page blob.
}

func (a *Creation) code(c *codec) {
	a.Conditions.code(c)
	a.Attributes.code(c)
	number(c, &a.Type)
	a.Body.code(c)
	number(c, &a.Size)
	number(c, &a.Sequence)
}

// Put creates the blob, or replaces one of the same type.
func (r Ref) Put(ctx context.Context, creation *Creation) (Receipt, error) {
	return giving(r, creation.Attributes.Tags).write(ctx, putCommand, creation, creation.Body.Last)
}

var putCommand = define(partition.Command{Op: 0x43, Name: "blob.put", Effect: partition.Writes, Bulk: true}, put)

func put(b *rows, a *Creation) (_ Receipt, err error) {
	var pieces []Piece
	if n := len(b.body); a.Body.Uploaded == 0 && 0 < n && n <= maxInlineBytes {
		pieces = []Piece{{Length: int64(n), Inline: b.body}}
	} else if pieces, err = b.storeBody(&a.Body); err != nil {
		return Receipt{}, err
	}
	old, err := b.overwritable(&a.Conditions, a.Type, &a.Attributes.Tier)
	if err != nil {
		return Receipt{}, err
	}
	if pieces, err = b.uploads.takeBody(&a.Body, pieces); err != nil {
		return Receipt{}, err
	}
	p := Properties{Attributes: a.Attributes, Type: a.Type, Size: max(a.Size, sizeOf(pieces)), Sequence: a.Sequence}
	p.Origin.Delivery, b.creation = b.trailer.delivery, "PutBlob"
	p.MarkAsFile(p.Size == 0 && len(p.ContentMD5) == 0, b.tx.Format()) // Put Blob always stores an MD5, and a file is created empty, with none.
	return b.replace(old, p, pieces)
}

// Sweep says what deleting a blob does about its snapshots.
type Sweep uint8

// Sweeps.
const (
	BlobAlone     Sweep = iota // Refused if there are snapshots.
	WithSnapshots              // Deletes all.
	OnlySnapshots              // Leaves the blob.
)

// Deletion picks a snapshot or, if that is zero and the Ref names no version, what Sweep says.
type Deletion struct {
	Conditions
	Snapshot Ticks
	Sweep    Sweep

	// OnTier holds conditions on when the tier, rather than the blob, last changed.
	OnTier Conditions

	Moved bool // The blob has been copied to another name. A backup must not miss both.

	// The command says this, and not its arguments.
	ifIdle bool // It is a rule's. The blob must have no uncommitted blocks, and be no directory that a rename has claimed.
}

func (a *Deletion) code(c *codec) {
	a.Conditions.code(c)
	number(c, &a.Snapshot)
	number(c, &a.Sweep)
	a.OnTier.code(c)
	c.flag(&a.Moved)
}

// Delete removes the blob, or snapshots of it.
func (r Ref) Delete(ctx context.Context, deletion *Deletion) error {
	_, err := r.DeleteAndTell(ctx, deletion)
	return err
}

// DeleteAndTell is Delete, and reports whether what it deleted is kept: softly, or as a version.
func (r Ref) DeleteAndTell(ctx context.Context, deletion *Deletion) (kept bool, err error) {
	var reply deleted
	r.Container.remedy = deletion.remedy(r.Name)
	err = callPastSweep(ctx, r, deleteCommand, deletion, &reply)
	if err == nil && reply.pending {
		_ = finishSweep(ctx, r) // Or else the collector does.
	}
	return reply.kept, err
}

type deleted struct {
	kept    bool
	pending bool // There is a pendingSweep.
}

func (d *deleted) code(c *codec) {
	c.flag(&d.kept)
	if d.pending || c.decoding && c.in.Len() > 0 {
		c.flag(&d.pending)
	}
}

var deleteCommand = define(partition.Command{Op: 0x46, Name: "blob.delete", Effect: partition.Deletes},
	func(b *rows, a *Deletion) (reply deleted, err error) {
		reply.kept = b.protection.KeepBlobs > 0
		if err = b.deleteBlob(a, &reply); err == nil && a.Moved {
			partition.NoteMove(b.tx, b.boundary)
			err = b.endClaims()
		}
		return reply, err
	})

func (b *rows) deleteBlob(a *Deletion, reply *deleted) error {
	b.lock()
	h, err := b.findHead(a.Snapshot)
	switch {
	case err != nil:
		return err
	case h == nil:
		reply.kept = false
		return b.deleteUncommitted(a)
	}
	if err := cmp.Or(a.admitWrite(&h.Properties, b.run), b.precondition.check(&h.Properties)); err != nil {
		return err
	}
	if a.OnTier.check(cmp.Or(h.TierChanged, h.Created), nil) != nil {
		return errTierCondition
	}
	if a.ifIdle {
		if s, err := b.stages.stage(); err != nil || s.blocks > 0 {
			return cmp.Or(err, errCondition)
		}
	}
	if a.ifIdle && h.Size == 0 { // It may be a rename's destination, without which that would seem never to have begun.
		if ids, err := b.loadClaims(); err != nil || len(ids) > 0 {
			return cmp.Or(err, errCondition)
		}
	}
	switch immutable := b.admitChange(h, removing); {
	case b.version != 0 && h.Superseded == 0:
		return errCurrentVersion
	case immutable != nil && (a.Sweep != OnlySnapshots || b.version != 0 || a.Snapshot != 0):
		return immutable
	case b.version != 0 || a.Snapshot != 0:
		b.announce(HistoryDeleted, "DeleteBlob", h)
		return b.history().remove(h)
	}
	reply.pending, err = b.sweepSnapshots(a.Sweep)
	if err != nil || a.Sweep == OnlySnapshots {
		return err
	}
	b.announce(Deleted, "DeleteBlob", h)
	if _, err := b.stages.dropStage(); err != nil {
		return err
	}
	if !a.ifIdle { // A rule's delete is no client's wish that a rename leave the name empty.
		b.noteDeparture(h)
	}
	if !b.history().keepsVersionOf(h) {
		return b.history().remove(h)
	}
	b.delete(h.key)
	b.history().keepVersion(*h)
	reply.kept = true
	return nil
}

// deleteUncommitted deletes a blob that has nothing but uncommitted blocks. It was last modified when one of those was put.
func (b *rows) deleteUncommitted(a *Deletion) error {
	s, err := b.stages.leasedStage()
	if err != nil || s.blocks == 0 || a.Snapshot != 0 || b.version != 0 || a.Sweep == OnlySnapshots || a.IfMatch != "" || a.IfTags != "" {
		return cmp.Or(err, errNotFound)
	}
	dates := Conditions{IfModifiedSince: a.IfModifiedSince, IfUnmodifiedSince: a.IfUnmodifiedSince}
	if err := cmp.Or(dates.check(s.modified, nil), s.lease.admit(a.LeaseID, true, onBlob, b.run)); err != nil {
		return err
	}
	_, err = b.stages.dropStage()
	return cmp.Or(err, endAbsence(&b.rowStore))
}
