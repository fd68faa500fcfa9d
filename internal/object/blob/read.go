package blob

import (
	"context"
	"encoding/binary"
	"slices"

	"strake/internal/buffer"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

const (
	// The most that an owner reads for its caller. Beyond that it says where to look.
	maxServedBytes  = 1 << 20
	maxServedPieces = 8
	// A busy owner reads no more than this, and so leaves the copying to all the front-ends.
	alwaysServedBytes = 16 << 10
)

// Stat returns the properties of a snapshot, or of the blob if that is zero.
func (r Ref) Stat(ctx context.Context, snapshot Ticks, k Conditions) (status Status, err error) {
	err = r.call(ctx, statCommand, &target{k, snapshot}, nil, &status)
	return status, err
}

var statCommand = define(partition.Command{Op: 0x40, Name: "blob.stat", Effect: partition.Reads},
	func(b *rows, t *target) (Status, error) {
		h, err := b.readable(t)
		if err != nil {
			return Status{}, err
		}
		return Status{h.Properties, b.run}, nil
	})

// Range is the bytes from From up to but excluding To. The zero Range is all of them.
type Range struct{ From, To int64 }

func (r *Range) code(c *codec) {
	number(c, &r.From)
	number(c, &r.To)
}

// Len is the number of bytes.
func (r Range) Len() int64 { return r.To - r.From }

// clip returns the part of r that a blob of size bytes has, if there is any.
func (r Range) clip(size int64) (Range, bool) {
	if r == (Range{}) {
		return Range{0, size}, true
	}
	return Range{r.From, min(r.To, size)}, r.From < size
}

// Content is part of a blob as it was at one instant. Either Data is all of
// Range, or Pieces and Extents say where to find it. Whoever reads those must
// hold the extents, and then no later write can disturb it.
type Content struct {
	Status
	Range   Range
	Pieces  []Piece
	Extents []stream.Extent
	Data    []byte
	Buffer  []byte // All the memory that Data and the rest lie in, for whoever would recycle it.

	// InParts says that it has neither Data nor Pieces. Only ReadAnySize sets it.
	InParts bool
}

// code leaves out Data.
func (t *Content) code(c *codec) {
	t.Status.code(c)
	t.Range.code(c)
	list(c, &t.Pieces, (*Piece).code)
	list(c, &t.Extents, codeExtent)
}

// These are added to the kind of an extent whose Key follows, and of one whose Coding does.
const encryptedKind, codedKind stream.Kind = 1 << 5, 1 << 6

func codeNode(m *rpc.Node, c *codec) {
	text(c, &m.ID)
	text(c, &m.Rack)
	text(c, &m.Addr)
}

func codeExtent(e *stream.Extent, c *codec) {
	kind := e.Kind
	if e.Coding != nil {
		kind |= codedKind
	}
	if len(e.Key) > 0 {
		kind |= encryptedKind
	}
	number(c, &e.ID)
	number(c, &kind)
	e.Kind = kind &^ (encryptedKind | codedKind)
	if kind&encryptedKind != 0 {
		c.bytes((*[]byte)(&e.Key))
		e.Key = slices.Clone(e.Key) // It outlives the reply.
	}
	if kind&codedKind != 0 {
		if c.decoding {
			e.Coding = new(stream.Coding)
		}
		number(c, &e.Coding.Code)
		list(c, &e.Coding.Fragments, codeNode)
	}
	list(c, &e.Replicas, codeNode)
	c.flag(&e.Sealed)
	number(c, &e.Length)
	c.flag(&e.Unconfirmed)
}

// Served reports whether Data holds the content.
func (t *Content) Served() bool { return int64(len(t.Data)) == t.Range.Len() }

type readArgs struct {
	target
	within     Range
	locateOnly bool
}

func (a *readArgs) code(c *codec) {
	a.target.code(c)
	a.within.code(c)
	c.flag(&a.locateOnly)
}

// Read returns part of a snapshot, or of the blob if that is zero.
func (r Ref) Read(ctx context.Context, snapshot Ticks, within Range, k Conditions) (*Content, error) {
	return r.read(ctx, &readArgs{target: target{k, snapshot}, within: within})
}

// Locate is a Read of everything that returns pieces however few they are.
func (r Ref) Locate(ctx context.Context, snapshot Ticks, k Conditions) (*Content, error) {
	return LocatePart(ctx, r, snapshot, Range{}, k)
}

// LocatePart is Locate for a range. Unlike Read, both take an archived blob.
func LocatePart(ctx context.Context, r Ref, snapshot Ticks, within Range, k Conditions) (*Content, error) {
	return r.read(ctx, &readArgs{target: target{k, snapshot}, within: within, locateOnly: true})
}

// The reply to a read is its data, the rest of its Content, and the length of the
// data. In that order it fits in the buffer that Gather made, and saves a copy.
const dataLengthBytes = 4

func (r Ref) read(ctx context.Context, args *readArgs) (*Content, error) {
	reply, err := r.execute(ctx, readCommand, args, nil)
	if err != nil {
		return nil, err
	}
	end := len(reply) - dataLengthBytes
	if end < 0 || int(binary.LittleEndian.Uint32(reply[end:])) > end {
		return nil, wire.ErrMalformed
	}
	content := &Content{Buffer: reply, Data: reply[:binary.LittleEndian.Uint32(reply[end:])]}
	_, err = decode(reply[len(content.Data):end], content)
	return content, err
}

var readCommand = &partition.Command{Op: 0x41, Name: "blob.read", Effect: partition.Reads, Bulk: true, Footprint: readFootprint, Run: read}

func readFootprint(reply []byte) int {
	if len(reply) < dataLengthBytes {
		return 0
	}
	data := int(binary.LittleEndian.Uint32(reply[len(reply)-dataLengthBytes:]))
	return data + pieceGrowth*(len(reply)-data)
}

func read(tx partition.Tx, request partition.Request) ([]byte, error) {
	var args readArgs
	b, err := begin(tx, request, &args)
	if err != nil {
		return nil, err
	}
	h, err := b.readable(&args.target)
	if err != nil {
		return nil, err
	}
	within, ok := args.within.clip(h.Size)
	switch {
	case h.Tier == Archive && !args.locateOnly:
		return nil, errArchived
	case !ok:
		return nil, invalidRange(h.Size)
	}
	pieces, err := b.layouts.pieces(h, within.From, within.To)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(pieces, Piece.isLost) {
		return nil, errIncomplete
	}
	pieces = withoutCleared(pieces)
	content := Content{Status: Status{h.Properties, b.run}, Range: within}
	if args.locateOnly || within.Len() > maxServedBytes || len(pieces) > maxServedPieces || within.Len() > alwaysServedBytes && !tx.MayRelay(firstExtent(pieces), within.Len()) {
		content.Pieces, content.Extents = pieces, tx.Locate(spansOf(pieces))
	} else if needed := int(within.Len()) + pieceGrowth*usualMessageBytes; 0 < request.ReplyLimit && request.ReplyLimit < needed {
		return nil, partition.NeedsReplyLimit(needed) // This spares a read of bytes that would not be sent.
	} else if content.Data, err = Gather(pieces, within, tx.ReadBlob); err != nil {
		return nil, err
	}
	return binary.LittleEndian.AppendUint32(appendEncoded(content.Data, &content), uint32(len(content.Data))), nil
}

// SpanReader appends to dst the length bytes at offset in span.
type SpanReader func(dst []byte, span stream.Span, offset, length int64) ([]byte, error)

// Gather returns the bytes within a range, which contains all the pieces.
func Gather(pieces []Piece, within Range, read SpanReader) (dst []byte, err error) {
	dst = buffer.Get(int(within.Len()) + 2*usualMessageBytes)[:0]
	for _, p := range pieces {
		dst = append(dst, make([]byte, p.Offset-within.From)...)
		if len(p.Inline) > 0 {
			dst = append(dst, p.Inline...)
		} else if dst, err = read(dst, p.Span, p.Skip, p.Length); err != nil {
			return nil, err
		}
		within.From = p.End()
	}
	return append(dst, make([]byte, within.Len())...), nil
}
