package blob

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"strake/internal/partition"
)

// A block list that has too many pieces for one command is assembled as the segments of a Transfer, which its last step makes the blob's.

// chosenBlock is one entry of a list, once its block has been found.
type chosenBlock struct {
	id         []byte
	from       BlockSource
	offset     int64 // In the blob that has it, if it is committed.
	at, length int64 // In the new blob.
}

func (k *chosenBlock) code(c *codec) {
	c.bytes(&k.id)
	number(c, &k.from)
	number(c, &k.offset)
	number(c, &k.at)
	number(c, &k.length)
}

// assembly is what the steps of one attempt have in common.
type assembly struct {
	transfer Transfer
	importID string // As in outlineArgs.
	state    blockState
}

func (a *assembly) code(c *codec) {
	a.transfer.code(c)
	text(c, &a.importID)
	a.state.code(c)
}

// sources refuses an assembly whose blocks have changed since they were chosen.
func (a *assembly) sources(b *rows) (h *head, s stage, err error) {
	h, s, err = blockSources(b, a.importID)
	if err == nil && blockStateOf(h, s) != a.state {
		err = errOvertaken
	}
	return h, s, err
}

func assembleInSteps(ctx context.Context, r Ref, list *putBlockListArgs, importID string) (Receipt, error) {
	return unlessOvertaken(func() (receipt Receipt, err error) {
		o := outliner{ref: r, args: outlineArgs{forCommit: true, importID: importID}}
		chosen, size, err := o.choose(ctx, list.choices)
		if err != nil {
			return receipt, err
		}
		a := assembly{*NewTransfer(), importID, o.first.state}
		for done := (assembled{}); done.bytes < size && err == nil; {
			chosen = chosen[sort.Search(len(chosen), func(i int) bool { return chosen[i].at+chosen[i].length > done.bytes }):]
			err = step(ctx, r, assembleCommand, &assembleArgs{a, chosen[:min(len(chosen), maxStepBlocks)]}, &done)
		}
		last, ended := nextContext(ctx, r)
		if err = cmp.Or(err, ended); err == nil {
			receipt, err = giving(r, list.attributes.Tags).write(last, commitAssemblyCommand, &commitAssemblyArgs{putBlockListArgs{list.Conditions, list.attributes, nil}, a, size}, nil)
		}
		if refusalCode(err) != "" {
			_ = a.transfer.Abort(last, r) // Otherwise it expires, as it does after a failure.
		}
		return receipt, err
	})
}

// choose reads the committed blocks only if the list needs any.
func (o *outliner) choose(ctx context.Context, choices []BlockChoice) (chosen []chosenBlock, size int64, err error) {
	staged, err := o.blocks(ctx, Uncommitted)
	stagedByID := indexBlocks(staged)
	var committed []block
	if err == nil && slices.ContainsFunc(choices, func(k BlockChoice) bool { return k.From == Committed || stagedByID[string(k.ID)] == nil }) {
		committed, err = o.blocks(ctx, Committed)
	}
	if err != nil {
		return nil, 0, err
	}
	err = choose(choices, committed, staged, func(k block, from BlockSource) error {
		length := sizeOf(k) - k[0].Offset
		chosen, size = append(chosen, chosenBlock{k[0].blockID, from, k[0].Offset, size, length}), size+length
		return nil
	})
	return chosen, size, err
}

type assembleArgs struct {
	assembly
	blocks []chosenBlock
}

func (a *assembleArgs) code(c *codec) {
	a.assembly.code(c)
	list(c, &a.blocks, (*chosenBlock).code)
}

// assembled is how much of the new blob has its segments.
type assembled struct{ bytes int64 }

func (a *assembled) code(c *codec) { number(c, &a.bytes) }

var assembleCommand = define(partition.Command{Op: 0xeb, Name: "blob.assemble", Effect: partition.Writes, Bulk: true}, assembleStep)

// assembleStep goes on from where the transfer has got, so it can be repeated.
func assembleStep(b *rows, a *assembleArgs) (assembled, error) {
	b.lock()
	h, s, err := a.sources(b)
	t, transferErr := a.transfer.load(&b.layouts)
	if err := cmp.Or(err, transferErr); err != nil {
		return assembled{}, err
	}
	var pieces []Piece
	reached := t.layout.tailFrom
	for _, k := range a.blocks {
		if len(pieces) >= stepPieces {
			break
		} else if reached < k.at {
			return assembled{}, errOvertaken // Its segments have expired.
		} else if reached >= k.at+k.length {
			continue
		}
		more, err := piecesOfChosen(b, h, s, k, reached-k.at)
		if err != nil || len(more) == 0 {
			return assembled{}, cmp.Or(err, errIncomplete)
		}
		pieces = appendMoved(pieces, more, reached)
		reached = sizeOf(pieces)
	}
	if len(pieces) > 0 {
		t.layout.tailFrom = reached
		b.layouts.putSegments(&t.layout, pieces, reached)
		b.put(a.transfer.key(&b.rowStore), &t, nil, uploadLife)
	}
	return assembled{reached}, nil
}

// piecesOfChosen returns those of a block from so many bytes into it: the rest, or else over stepPieces.
func piecesOfChosen(b *rows, h *head, s stage, k chosenBlock, skip int64) (pieces []Piece, err error) {
	if k.from == Uncommitted {
		pieces, err = b.stages.stagedBlock(s, k.id)
		return pieces, cmp.Or(err, b.reservePieces(len(pieces)))
	}
	pieces, _, err = b.layouts.somePieces(h, k.offset+skip, k.offset+k.length, stepPieces)
	if len(pieces) > 0 && skip == 0 && string(pieces[0].blockID) != string(k.id) { // It has a stand-in.
		pieces[0].blockID, pieces[0].sum = k.id, 0
	}
	return pieces, err
}

type commitAssemblyArgs struct {
	list putBlockListArgs // Without its choices.
	assembly
	size int64
}

func (a *commitAssemblyArgs) code(c *codec) {
	a.list.code(c)
	a.assembly.code(c)
	number(c, &a.size)
}

var commitAssemblyCommand = define(partition.Command{Op: 0xec, Name: "blob.commit-assembly", Effect: partition.Writes}, commitAssembly)

func commitAssembly(b *rows, a *commitAssemblyArgs) (_ Receipt, err error) {
	var old *head
	if a.importID == "" {
		old, _, err = admitBlockList(b, &a.list)
	} else {
		old, err = b.replaceable(&a.list.Conditions)
	}
	if err != nil {
		return Receipt{}, err
	}
	_, _, err = a.sources(b)
	t, transferErr := a.transfer.take(&b.layouts)
	if err = cmp.Or(err, transferErr); err == nil && t.layout.tailFrom != a.size {
		err = errOvertaken
	}
	if err == nil && a.importID != "" {
		err = b.dropTransfer((&Transfer{id: a.importID}).key(&b.rowStore))
	}
	if err != nil {
		return Receipt{}, err
	}
	return replaceByBlocks(b, old, a.list.attributes, t.layout, a.size)
}
