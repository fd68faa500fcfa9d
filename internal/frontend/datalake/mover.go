package datalake

import (
	"cmp"
	"context"
	"errors"

	blobapi "strake/internal/frontend/blob"
	"strake/internal/object/blob"
)

// errManyParts says that a blob takes several commands to copy, and that its mover has no way to get the time for those.
var errManyParts = errors.New("the blob has too many pieces for one command")

// mover copies one locked blob to its new name, which as a rule moves no bytes.
type mover struct {
	source     *intentLock
	to         blob.Ref
	conditions blob.Conditions // On the source.

	onlyCreates bool // A file in its new place may be one that the same rename has brought.

	// goOn renews the life of the whole rename, between a blob's parts. It is nil while other blobs are being copied.
	goOn func() error

	// aroundCommit, if it is set, is called in place of the last step of a copy in parts.
	aroundCommit func(commit func() error) error

	*blob.Movable               // The only part, or the first without its pieces.
	delivery      blob.Delivery // What that said, before the rename changed its properties.
}

// copyLocked reads the first part of a mover's blob, and has receive do the rest. If there are more parts it lets
// go of the first, since a crowd of renames that each kept one could leave no memory for any to read another.
func (n *renaming) copyLocked(m *mover, receive func(*mover) error) error {
	err := n.withPart(m, blob.Place{}, func(part *blob.Movable) error {
		m.Movable, m.delivery = part, n.deliveryOf(part, m.source.on, m.to)
		if err := n.finishArrival(m); err != nil {
			return err
		}
		if part.Next == nil {
			return receive(m)
		}
		return part.DropPieces()
	})
	if err != nil || m.Next == nil {
		return err
	}
	return receive(m)
}

func (n *renaming) deliveryOf(part *blob.Movable, from, to blob.Ref) blob.Delivery {
	if n.resumed == nil {
		return part.DeliveryTo(from, to, blob.Displacement{})
	}
	return part.DeliveryTo(from, to, n.resumed.Displaced)
}

// withPart keeps a part's memory and its extents for as long as use runs.
func (n *renaming) withPart(m *mover, from blob.Place, use func(*blob.Movable) error) error {
	ctx, release := n.life.Step()
	defer release()
	part, err := m.source.movable(ctx, blob.MoveOptions{Conditions: m.conditions, To: m.to, From: from})
	if err != nil {
		return aboutSource(err)
	}
	defer n.blobs.Hold(&part.Content)()
	return use(part)
}

// receive makes the copy in one command, however many bring its pieces. To is the mover's destination, with any precondition.
func (n *renaming) receive(to blob.Ref, m *mover, k blob.Conditions) (blob.Receipt, error) {
	if m.Next == nil {
		return n.copier.Copy(n.life, n.blobs.Streams, to, m.Pieces, func(to blob.Ref) (blob.Receipt, error) {
			return to.Receive(n.life.Context(), m.Movable, k)
		})
	}
	if m.goOn == nil {
		return blob.Receipt{}, errManyParts
	}
	var receipt blob.Receipt
	transfer := blob.NewTransfer()
	err := n.sendParts(m, transfer)
	commit := func() (err error) {
		receipt, err = transfer.Commit(n.life.Context(), to, m.Properties, k)
		return err
	}
	if err == nil && m.aroundCommit != nil {
		err = m.aroundCommit(commit)
	} else if err == nil {
		err = commit()
	}
	if err != nil {
		blobapi.CleanUp(n.life, func(ctx context.Context) error { return transfer.Abort(ctx, m.to) })
	}
	return receipt, err
}

// sendParts changes nothing that can be seen. It fails if the source does not stay as it was in the first part.
func (n *renaming) sendParts(m *mover, transfer *blob.Transfer) error {
	next := new(blob.Place)
	send := func(part *blob.Movable) error {
		if !n.deliveryOf(part, m.source.on, m.to).Is(m.delivery.Digest) {
			return errRaced
		}
		next = part.Next
		_, err := n.copier.Copy(n.life, n.blobs.Streams, m.to, part.Pieces, func(to blob.Ref) (blob.Receipt, error) {
			return blob.Receipt{}, transfer.Send(n.life.Context(), to, part)
		})
		if err := cmp.Or(asUnapplied(err), n.life.Recheck()); err != nil {
			return err
		}
		return cmp.Or(m.goOn(), asUnapplied(m.source.on.IntentLock().Renew(n.life.Context())))
	}
	for next != nil {
		if err := n.withPart(m, *next, send); err != nil {
			return err
		}
	}
	return nil
}
