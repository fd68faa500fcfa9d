package blob

import (
	"cmp"
	"context"
	"time"

	"strake/internal/partition"
)

// An import stages a blob's blocks in a Transfer of its own. So neither clients nor other passes can commit them, or replace them.

// importLife is how long such a transfer outlives its latest block. The next may have 4,000 MiB, and come from a slow source.
const importLife = 24 * time.Hour

type importBlockArgs struct {
	transfer Transfer
	id       []byte
	body     Body
}

func (a *importBlockArgs) code(c *codec) {
	a.transfer.code(c)
	c.bytes(&a.id)
	a.body.code(c)
}

// ImportBlock stores one of a transfer's blocks. They may go in any order, and have IDs of any length.
func (t *Transfer) ImportBlock(ctx context.Context, r Ref, id []byte, body Body) error {
	return r.call(ctx, importBlockCommand, &importBlockArgs{*t, id, body}, body.Last, &none{})
}

var importBlockCommand = define(partition.Command{Op: 0xb8, Name: "blob.import-block", Effect: partition.Writes, Bulk: true},
	func(b *rows, a *importBlockArgs) (none, error) { return none{}, b.importBlock(a) })

func (b *rows) importBlock(a *importBlockArgs) error {
	last, err := b.storeBody(&a.body)
	if err != nil {
		return err
	}
	b.lock()
	t, transferErr := a.transfer.load(&b.layouts)
	k, blockErr := b.takeBlock(a.id, &a.body, last)
	if err := cmp.Or(transferErr, blockErr); err != nil {
		return err
	}
	b.stages.addBlocks(&t.stage, []block{k})
	b.put(a.transfer.key(&b.rowStore), &t, nil, importLife)
	return nil
}

type importBlockListArgs struct {
	putBlockListArgs
	transfer Transfer
}

func (a *importBlockListArgs) code(c *codec) {
	a.putBlockListArgs.code(c)
	a.transfer.code(c)
}

// ImportBlockList makes a blob for CompleteImport, of a transfer's blocks.
func (t *Transfer) ImportBlockList(ctx context.Context, r Ref, choices []BlockChoice, attributes Attributes, k Conditions) (Receipt, error) {
	r, a := r.Importing(), &importBlockListArgs{putBlockListArgs{k, attributes, choices}, *t}
	receipt, err := giving(r, attributes.Tags).write(ctx, importBlockListCommand, a, nil)
	if NeedsSteps(r, err) {
		return assembleInSteps(ctx, r, &a.putBlockListArgs, t.id)
	}
	return receipt, err
}

var importBlockListCommand = define(partition.Command{Op: 0xb9, Name: "blob.import-block-list", Effect: partition.Writes, Bulk: true}, importBlockList)

func importBlockList(b *rows, a *importBlockListArgs) (Receipt, error) {
	old, err := b.replaceable(&a.Conditions)
	if err != nil {
		return Receipt{}, err
	}
	t, err := a.transfer.load(&b.layouts)
	if err != nil {
		return Receipt{}, err
	}
	_, staged, err := b.blocks(nil, t.stage, Uncommitted)
	if err := cmp.Or(err, b.dropTransfer(a.transfer.key(&b.rowStore))); err != nil {
		return Receipt{}, err
	}
	return b.commitBlocks(old, &a.putBlockListArgs, nil, staged)
}
