package erasure

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"strake/internal/buffer"
	"strake/internal/rpc"
	"strake/internal/stream"
)

// Prove shows that the Sources are fragments of the extent, and finds its length and the digest of every fragment,
// those that are no source included. It fails with Corrupt only if fragments with good checksums have the wrong content.
//
// It reads the data fragments twice. Blocks can be checked only in order, since their boundaries are not known,
// and parities only stripe by stripe. The digests tie the two passes together.
func (r *Reader) Prove(ctx context.Context) (stream.Proof, error) {
	if len(r.Sources) < r.Code.DataFragments() {
		return stream.Proof{}, rpc.Errorf(rpc.Invalid, "%d fragments of code %v are too few", len(r.Sources), r.Code)
	}
	digests, err := r.checkStripes(ctx)
	if err != nil {
		return stream.Proof{}, err
	}
	length, err := r.checkBlocks(ctx, digests)
	return stream.Proof{Length: length, Digests: digests}, err
}

// digester adds payloads to the digests that their fragments have when stored.
type digester struct {
	layout  Layout
	digests []uint32
	framed  []byte
}

func newDigester(l Layout) *digester {
	return &digester{layout: l, digests: make([]uint32, l.Code.Width())}
}

func (d *digester) add(index int, run Run, payload []byte) {
	d.framed = d.layout.Frame(d.framed[:0], index, run, payload)
	d.digests[index] = stream.UpdateDigest(d.digests[index], d.framed)
}

// checkStripes decodes from the last fragments, which take in every parity, and compares the result with the first.
// Then all are one code word, and any others would decode to the same.
func (r *Reader) checkStripes(ctx context.Context) ([]uint32, error) {
	sources := slices.Sorted(slices.Values(r.Sources))
	stored, basis, digester := NewStripe(r.Code), NewStripe(r.Code), newDigester(r.Layout)
	for run := range r.Runs(StepBlocks) {
		if failures := r.fetchAll(ctx, stored, sources, run); len(failures) > 0 {
			return nil, rpc.Errorf(rpc.Unavailable, "reading the fragments of extent %d: %v", r.Extent, errors.Join(failures...))
		}
		for _, index := range sources[len(sources)-r.Code.DataFragments():] {
			basis[index] = stored[index]
			digester.add(index, run, stored[index])
		}
		for index := range stored {
			if basis[index] != nil {
				continue
			}
			decoded := basis.Rebuild(r.Code, index)
			if stored[index] != nil && !bytes.Equal(decoded, stored[index]) {
				return nil, rpc.Errorf(rpc.Corrupt, "the fragments of extent %d disagree, from their block %d on", r.Extent, run.First)
			}
			digester.add(index, run, decoded)
			buffer.Put(decoded)
		}
		stored.Recycle()
	}
	return digester.digests, nil
}

// checkBlocks reads the data fragments in order, and returns the length of the extent that they hold.
func (r *Reader) checkBlocks(ctx context.Context, digests []uint32) (int64, error) {
	blocks, digester := blockChecker{at: stream.Position{Extent: r.Extent}}, newDigester(r.Layout)
	for index := range r.Code.DataFragments() {
		for run := range r.Runs(StepBlocks) {
			payload, err := r.Payload(ctx, index, run)
			if err != nil {
				return 0, err
			}
			digester.add(index, run, payload)
			blocks.take(payload, stream.BlockBytes)
			buffer.Put(payload)
		}
		if digester.digests[index] != digests[index] {
			return 0, rpc.Errorf(rpc.Corrupt, "fragment %d of extent %d read differently the second time", index, r.Extent)
		}
	}
	blocks.take(nil, 1)
	if length := blocks.at.Offset; blocks.bad || !blocks.endsPayload || LayoutOf(r.Extent, r.Code, length) != r.Layout {
		return 0, rpc.Errorf(rpc.Corrupt, "the fragments of extent %d decode to a bad block at %d", r.Extent, length)
	}
	return blocks.at.Offset, nil
}

// blockChecker is given bytes that should be good blocks, followed by nothing but zeros.
type blockChecker struct {
	at          stream.Position // The end of the good blocks.
	pending     []byte
	endsPayload bool // The last good block ends a payload.
	inPadding   bool
	bad         bool
}

// take leaves fewer than leastBytes pending, since the rest of a block may be yet to come.
func (c *blockChecker) take(more []byte, leastBytes int) {
	c.pending = append(c.pending, more...)
	blocks := stream.BlockReader{Rest: c.pending, At: c.at}
	for !c.inPadding && len(blocks.Rest) >= leastBytes {
		if last, err := blocks.Skip(); err == nil {
			c.endsPayload = last
		} else {
			c.inPadding = true
		}
	}
	if c.inPadding {
		c.bad = c.bad || len(bytes.TrimLeft(blocks.Rest, "\x00")) > 0
		blocks.Rest = nil
	}
	c.at, c.pending = blocks.At, append(c.pending[:0], blocks.Rest...)
}
