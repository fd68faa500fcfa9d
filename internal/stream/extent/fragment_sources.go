package extent

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"strake/internal/admission"
	"strake/internal/buffer"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/stream/erasure"
	"strake/internal/stream/window"
)

// maxRunningProofs bounds memory, since each proof holds a step of every fragment.
const maxRunningProofs = 2

// blockSource returns one or more blocks of what is being copied, starting at offset.
type blockSource func(ctx context.Context, offset int64) ([]byte, error)

// orElse turns to the other source when one fails, and then stays with it.
func (first blockSource) orElse(second blockSource) blockSource {
	return func(ctx context.Context, offset int64) ([]byte, error) {
		if blocks, err := first(ctx, offset); err == nil {
			return blocks, nil
		}
		first, second = second, first
		return first(ctx, offset)
	}
}

// checkWhole refuses a request whose Whole is not what its Extent can be made from.
func checkWhole(request stream.CopyRequest) error {
	made, whole := request.Extent, request.Whole
	code, _, isFragment := made.ID.Fragment()
	switch {
	case whole == nil && !isFragment:
	case whole == nil || whole.ID != made.ID.Whole():
		return rpc.Errorf(rpc.Invalid, "the copy of %d names the wrong extent to make it from", made.ID)
	case !isFragment && (!whole.Coding.Valid() || made.Length != whole.Length),
		isFragment && made.Length != code.FragmentBytes(whole.Length),
		isFragment && whole.Coding != nil && (!whole.Coding.Valid() || whole.Coding.Code != code):
		return rpc.Errorf(rpc.Invalid, "the copy of %d does not fit the code of extent %d", made.ID, whole.ID)
	}
	return nil
}

// sourceFor prefers replicas of the very thing to be made, since decoding reads many times as much.
func (c *copier) sourceFor(request stream.CopyRequest, transfer *window.Transfer) blockSource {
	var paced *repairPace
	if request.Class == admission.Repair { // That of a last copy has a higher class.
		paced = c.repairPace
	}
	replicas := readAhead{sources: sourcesOf(request.Extent, request.Class, transfer, paced, c.self, c.endpoint)}
	asItIs := blockSource(replicas.fetch)
	if request.Whole == nil {
		return asItIs
	}
	code, index, isFragment := request.Extent.ID.Fragment()
	parts := 1
	if isFragment && index < code.DataFragments() && request.Whole.Coding == nil {
		parts = stream.Replicas // Each replica serves its data fragments in turn.
	}
	fragments := newFragmentReader(c.endpoint, request.Class, transfer, newCodingPace(request.Class, parts, c.nodeStats))
	fragments.repairPace = paced
	reader := fragments.open(*request.Whole, code)
	computed := decodedReplica(reader, request.Extent.Length)
	if isFragment {
		computed = computedFragment(reader, index, c.onEncoded)
	}
	if len(request.Extent.Replicas) == 0 {
		return computed
	}
	return asItIs.orElse(computed)
}

func computedFragment(reader *erasure.Reader, index int, onEncoded func([]byte)) blockSource {
	return func(ctx context.Context, offset int64) ([]byte, error) {
		first := offset / stream.BlockBytes
		run := erasure.Run{First: first, Count: min(erasure.StepBlocks, reader.Blocks-first)}
		payload, err := reader.Payload(ctx, index, run)
		if err != nil {
			return nil, err
		}
		defer buffer.Put(payload)
		if onEncoded != nil {
			onEncoded(payload)
		}
		return reader.Frame(nil, index, run, payload), nil
	}
}

func decodedReplica(reader *erasure.Reader, length int64) blockSource {
	return func(ctx context.Context, offset int64) ([]byte, error) {
		stored, err := reader.Stored(ctx, offset, min(chunkBytes, length-offset))
		if err != nil {
			return nil, err
		}
		good, _ := goodPrefix(stored, stream.Position{Extent: reader.Extent, Offset: offset})
		if good == 0 {
			return nil, rpc.Errorf(rpc.Corrupt, "the fragments of extent %d decode to a bad block at %d", reader.Extent, offset)
		}
		return stored[:good], nil
	}
}

// fragmentReader fetches from other nodes what coding, decoding and proofs need.
type fragmentReader struct {
	endpoint *rpc.Endpoint
	class    admission.Class
	transfer *window.Transfer
	pace     *codingPace
	reading  *atomic.Int64 // How many reads share the transfer's allowance at present.

	repairPace *repairPace // Nil unless it is a repair.
}

func newFragmentReader(endpoint *rpc.Endpoint, class admission.Class, transfer *window.Transfer, pace *codingPace) fragmentReader {
	return fragmentReader{endpoint: endpoint, class: class, transfer: transfer, pace: pace, reading: new(atomic.Int64)}
}

// open reads an extent's fragments or, if it is described without any, cuts those of the given code from its replicas.
func (f fragmentReader) open(whole stream.Extent, code stream.Code) *erasure.Reader {
	if whole.Coding == nil {
		return f.fromReplicas(whole, code)
	}
	return f.fromFragments(erasure.LayoutOf(whole.ID, whole.Coding.Code, whole.Length), whole.Coding.Fragments)
}

func (f fragmentReader) fromFragments(layout erasure.Layout, holders []rpc.Node) *erasure.Reader {
	reader := &erasure.Reader{Layout: layout}
	for _, index := range rand.Perm(len(holders)) { // Every holder takes its share of a repair.
		if holders[index] != (rpc.Node{}) {
			reader.Sources = append(reader.Sources, index)
		}
	}
	reader.Fetch = func(ctx context.Context, index int, run erasure.Run) ([]byte, error) {
		request := layout.Request(index, run)
		stored, err := f.read(ctx, holders[index], request)
		if err != nil {
			return nil, err
		}
		payload, err := layout.Unframe(stored, index, run)
		if err != nil {
			stream.Suspect.Send(holders[index].Peer(f.endpoint), request.Extent, func(error) {}) // Its scrub would find the damage too.
		}
		return payload, err
	}
	return reader
}

// fromReplicas keeps to one replica until that fails.
func (f fragmentReader) fromReplicas(whole stream.Extent, code stream.Code) *erasure.Reader {
	var preferred atomic.Int32
	return erasure.NewEncoder(whole.ID, code, whole.Length, func(ctx context.Context, offset, length int64) (stored []byte, err error) {
		err = rpc.Errorf(rpc.Unavailable, "extent %d has no replica", whole.ID)
		first := int(preferred.Load())
		for tried := 0; tried < len(whole.Replicas) && err != nil; tried++ {
			slot := (first + tried) % len(whole.Replicas)
			preferred.Store(int32(slot))
			stored, err = f.read(ctx, whole.Replicas[slot], stream.ReadRequest{Extent: whole.ID, Offset: offset, Length: length})
		}
		return stored, err
	})
}

// read fetches the bytes in as many pieces as its pace or the node's window calls for.
func (f fragmentReader) read(ctx context.Context, from rpc.Node, request stream.ReadRequest) (stored []byte, err error) {
	f.reading.Add(1)
	defer f.reading.Add(-1)
	peer, piece := from.Peer(f.endpoint), request
	for left := request.Length; left > 0; left, piece.Offset = left-piece.Length, piece.Offset+piece.Length {
		transfer := f.transfer
		if f.repairPace.isInForce() {
			piece.Length, transfer = f.repairPace.admit(ctx, peer, left), nil
		} else {
			piece.Length = f.pace.admit(ctx, min(left, max(stream.BlockBytes, transfer.Allowance()/f.reading.Load())))
		}
		fetched, err := f.readPiece(ctx, transfer, peer, piece)
		if err != nil || piece.Length == request.Length {
			return fetched, err
		}
		if stored == nil {
			stored = buffer.Get(int(request.Length))[:0]
		}
		stored = append(stored, fetched...)
		buffer.Put(fetched)
	}
	return stored, nil
}

func (f fragmentReader) readPiece(ctx context.Context, transfer *window.Transfer, peer *rpc.Peer, request stream.ReadRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	request.Class = f.class
	piece := transfer.Send(request.Length, peer)
	stored, err := peer.Call(ctx, stream.ReadBulk, request.AppendTo(nil), nil)
	piece.Done(err)
	if err == nil && int64(len(stored)) != request.Length {
		return nil, stream.ErrBadBlock
	}
	return stored, err
}

func (n *Node) prove(request stream.ProveRequest) (stream.Proof, error) {
	layout := erasure.Layout{Extent: request.Extent, Code: request.Coding.Code, Blocks: request.FragmentBytes / stream.BlockBytes}
	if !request.Coding.Valid() || layout.Blocks <= 0 || request.Extent >= stream.CodableBelow || request.Class >= admission.Classes {
		return stream.Proof{}, rpc.Errorf(rpc.Invalid, "the fragments of extent %d are described wrongly", request.Extent)
	}
	if n.proving.Acquire(n.ctx) != nil {
		return stream.Proof{}, errClosed
	}
	defer n.proving.Release()
	transfer := n.config.Window.Begin(request.Class)
	defer transfer.End()
	return newFragmentReader(n.config.Endpoint, request.Class, transfer, newCodingPace(request.Class, 1, n.Stats)).fromFragments(layout, request.Coding.Fragments).Prove(n.ctx)
}
