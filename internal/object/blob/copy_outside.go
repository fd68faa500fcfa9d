package blob

import (
	"context"
	"sort"

	"strake/internal/partition"
)

// Part is a committed block of a blob outside the cluster, or else a run of its written pages.
type Part struct {
	Range
	BlockID []byte
}

func (p *Part) code(c *codec) {
	p.Range.code(c)
	c.bytes(&p.BlockID)
}

type putCopyArgs struct {
	Conditions
	properties Properties
	body       Body
}

func (a *putCopyArgs) code(c *codec) {
	a.Conditions.code(c)
	a.properties.code(c)
	a.body.code(c)
}

type putPartedCopyArgs struct {
	putCopyArgs
	parts []Part
}

func (a *putPartedCopyArgs) code(c *codec) {
	a.putCopyArgs.code(c)
	list(c, &a.parts, (*Part).code)
}

// PutCopy is Copy for a source outside the cluster, whose bytes come as a body.
func (r Ref) PutCopy(ctx context.Context, p Properties, body Body, k Conditions) (Receipt, error) {
	return giving(r, p.Tags).write(ctx, putCopyCommand, &putCopyArgs{k, p, body}, body.Last)
}

// PutPartedCopy is PutCopy for a blob of those parts of the body, which are in order.
func PutPartedCopy(ctx context.Context, r Ref, p Properties, body Body, parts []Part, k Conditions) (Receipt, error) {
	return giving(r, p.Tags).write(ctx, putPartedCopyCommand, &putPartedCopyArgs{putCopyArgs{k, p, body}, parts}, body.Last)
}

var putCopyCommand = define(partition.Command{Op: 0x7c, Name: "blob.put-copy", Effect: partition.Writes, Bulk: true},
	func(b *rows, a *putCopyArgs) (Receipt, error) {
		return putCopy(b, a, func(whole []Piece) []Piece { return whole })
	})

var putPartedCopyCommand = define(partition.Command{Op: 0xba, Name: "blob.put-parted-copy", Effect: partition.Writes, Bulk: true},
	func(b *rows, a *putPartedCopyArgs) (Receipt, error) {
		return putCopy(b, &a.putCopyArgs, func(whole []Piece) []Piece { return cutInto(a.parts, whole) })
	})

func putCopy(b *rows, a *putCopyArgs, cut func([]Piece) []Piece) (Receipt, error) {
	last, err := b.storeBody(&a.body)
	if err != nil {
		return Receipt{}, err
	}
	old, err := b.replaceableByCopy(&a.Conditions, &a.properties)
	if err != nil {
		return Receipt{}, err
	}
	pieces, err := b.uploads.takeBody(&a.body, last)
	if err != nil {
		return Receipt{}, err
	}
	a.properties.Size = sizeOf(pieces)
	if a.properties.Type == AppendBlob {
		a.properties.Blocks = int64(len(pieces))
	}
	return replaceByCopy(b, old, &copyArgs{properties: a.properties, copied: copied{pieces: cut(pieces)}})
}

func cutInto(parts []Part, whole []Piece) (pieces []Piece) {
	for _, part := range parts {
		first := sort.Search(len(whole), func(i int) bool { return whole[i].End() > part.From })
		end := sort.Search(len(whole), func(i int) bool { return whole[i].Offset >= part.To })
		had := len(pieces)
		pieces = appendWithin(pieces, whole[first:max(first, end)], part.From, part.To)
		if len(pieces) > had {
			pieces[had].blockID = part.BlockID
		}
	}
	return pieces
}
