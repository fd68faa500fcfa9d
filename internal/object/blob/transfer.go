package blob

import (
	"cmp"
	"context"
	"crypto/rand"

	"strake/internal/partition"
	"strake/internal/wire"
)

// Transfer brings a blob that has too many pieces for one command to a new name. Its parts are stored as the
// segments and the uncommitted blocks that they will be, but no head refers to them until it is committed.
type Transfer struct {
	id    string
	parts int // How many have been stored.
}

// NewTransfer returns one that has sent nothing.
func NewTransfer() *Transfer { return &Transfer{id: rand.Text()} }

func (t *Transfer) code(c *codec) {
	text(c, &t.id)
	number(c, &t.parts)
}

// transferred is a transfer's row, which owns the segments and the blocks that have arrived.
type transferred struct {
	parts  int
	layout layout
	stage  stage
}

func (t *transferred) code(c *codec) {
	number(c, &t.parts)
	number(c, &t.layout.id)
	number(c, &t.layout.tailFrom)
	t.stage.code(c)
}

func (t *Transfer) key(b *rowStore) []byte { return wire.AppendBytes(b.key(transferRow), t.id) }

// load refuses a transfer whose earlier parts are not all there, as when they have expired.
// One that has stored nothing begins here, so that none can lack the IDs that its rows are kept under.
func (t *Transfer) load(b *layouts) (stored transferred, err error) {
	_, found, err := b.get(t.key(b.rowStore), &stored)
	if err == nil && stored.parts != t.parts {
		err = errUploadLost
	}
	if !found {
		stored.layout, stored.stage = b.newLayout(nil, 0), stage{id: b.now}
	}
	return stored, err
}

// take ends a transfer, and returns what it has brought, for the blob that this command makes.
func (t *Transfer) take(b *layouts) (transferred, error) {
	stored, err := t.load(b)
	b.delete(t.key(b.rowStore))
	stored.layout.born = b.now
	return stored, err
}

type partArgs struct {
	transfer Transfer
	of       Type
	copied
}

func (a *partArgs) code(c *codec) {
	a.transfer.code(c)
	number(c, &a.of)
	a.copied.code(c)
}

// Send stores the next part. It changes nothing that can be seen.
func (t *Transfer) Send(ctx context.Context, to Ref, m *Movable) error {
	err := to.call(ctx, receivePartCommand, &partArgs{*t, m.Type, m.copied(to)}, nil, &none{})
	if err == nil {
		t.parts++
	}
	return err
}

// Copy is Send for at most MaxCopiedPieces of a blob's pieces, as Locate returned them. It needs format 9.
func (t *Transfer) Copy(ctx context.Context, to Ref, of Type, pieces []Piece) error {
	return t.Send(ctx, to, &Movable{Content: Content{Status: Status{Properties: Properties{Type: of}}, Pieces: pieces}, committed: len(pieces)})
}

// MaxCopiedPieces bounds a Transfer.Copy.
func MaxCopiedPieces() int { return maxPartPieces }

var receivePartCommand = define(partition.Command{Op: 0x74, Name: "blob.receive-part", Effect: partition.Writes, Bulk: true},
	func(b *rows, a *partArgs) (none, error) { return none{}, b.receivePart(a) })

func (b *rows) receivePart(a *partArgs) error {
	if err := b.adopt(&a.copied); err != nil {
		return err
	}
	b.lock()
	t, err := a.transfer.load(&b.layouts)
	if err != nil {
		return err
	}
	if err := b.settle(&a.copied, a.of); err != nil {
		return err
	}
	if len(a.pieces) > 0 {
		t.layout.tailFrom = sizeOf(a.pieces)
		b.layouts.putSegments(&t.layout, a.pieces, t.layout.tailFrom)
	}
	b.stages.addBlocks(&t.stage, blocksOf(a.staged))
	t.parts++
	b.put(a.transfer.key(&b.rowStore), &t, nil, uploadLife)
	return nil
}

type commitTransferArgs struct {
	Conditions
	transfer   Transfer
	properties Properties
}

func (a *commitTransferArgs) code(c *codec) {
	a.Conditions.code(c)
	a.transfer.code(c)
	a.properties.code(c)
}

// Commit is Ref.Receive for a blob whose parts have all been stored.
func (t *Transfer) Commit(ctx context.Context, to Ref, p Properties, k Conditions) (Receipt, error) {
	return giving(to, p.Tags).write(ctx, commitTransferCommand, &commitTransferArgs{k, *t, p}, nil)
}

var commitTransferCommand = define(partition.Command{Op: 0x75, Name: "blob.commit-transfer", Effect: partition.Writes}, commitTransfer)

func commitTransfer(b *rows, a *commitTransferArgs) (Receipt, error) {
	old, err := b.replaceableByCopy(&a.Conditions, &a.properties)
	if err != nil {
		return Receipt{}, err
	}
	t, err := a.transfer.take(&b.layouts)
	if err != nil {
		return Receipt{}, err
	}
	return completeCopy(b, old, a.properties, t.layout, t.stage)
}

// Abort frees the parts without waiting for them to expire. It leaves a transfer that has been committed alone.
func (t *Transfer) Abort(ctx context.Context, to Ref) error {
	return to.call(ctx, abortTransferCommand, t, nil, &none{})
}

var abortTransferCommand = define(partition.Command{Op: 0x76, Name: "blob.abort-transfer", Effect: partition.Deletes},
	func(b *rows, t *Transfer) (none, error) {
		b.lock()
		return none{}, b.dropTransfer(t.key(&b.rowStore))
	})

func (b *rows) dropTransfer(key []byte) error {
	var t transferred
	if _, found, err := b.get(key, &t); err != nil || !found {
		return err
	}
	b.delete(key)
	return cmp.Or(b.layouts.retireSegments(&t.layout, 0), b.retire(b.stages.blockKeys(t.stage, nil)))
}
