// Package ingest writes rows just as they were stored in some cluster, for a restore from a backup.
// The bytes that their spans referred to are stored anew.
//
// Invariants:
//  1. Every command can be repeated, so a Writer repeats those whose outcome is unknown.
//  2. Bytes that one blob's rows shared, as its snapshots do, are still shared, within each maxHeldBytes of its rows.
//     So are those that a Survey found in several blobs, and those of a Pool.
//  3. After Fence, no Writer with that scope changes anything, however long it was stalled.
//  4. A queue stays as it is written until queue.Client.EndLoad, which must follow Fence.
//  5. Nothing of a blob expires until Fence.
package ingest

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"strake/internal/object/blob"
	"strake/internal/object/loading"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// Commands are those that run at an owner.
func Commands() []*partition.Command {
	return []*partition.Command{write, writeDivided, release, fence, share}
}

var (
	write   = &partition.Command{Op: 0x80, Name: "ingest.write", Effect: partition.Writes, Bulk: true, Run: runWrite}
	release = &partition.Command{Op: 0x81, Name: "ingest.release", Effect: partition.Deletes, Run: runRelease}
	fence   = &partition.Command{Op: 0x82, Name: "ingest.fence", Effect: partition.Deletes, Run: runFence}
	share   = &partition.Command{Op: 0x83, Name: "ingest.share", Effect: partition.Writes, Bulk: true, Run: runShare}
)

// ErrFenced is what a command gets once its scope has been fenced.
var ErrFenced = rpc.Errorf(rpc.Invalid, "another run of this restore has loaded everything")

// batch is the arguments of a write. Its body is the chunks' bytes, in order.
type batch struct {
	Scope     string  `cbor:"Scope"` // Its Writer's. The request's guard may be an account's instead.
	ParkingID string  `cbor:"ParkingID"`
	Chunks    []chunk `cbor:"Chunks"`
	Rows      []row   `cbor:"Rows"`
}

// chunk is the bytes of one span, or of several that overlap.
type chunk struct {
	_        struct{} `cbor:",toarray"`
	Boundary []byte   `cbor:"Boundary"`
	Number   uint64   `cbor:"Number"` // By which rows name it. No other chunk of its Writer has it, and none has zero.
	Bytes    int      `cbor:"Bytes"`
	Parked   bool     `cbor:"Parked"` // A later batch may need it.
}

type row struct {
	_         struct{}   `cbor:",toarray"`
	Key       []byte     `cbor:"Key"`
	Value     []byte     `cbor:"Value"`
	ExpiresAt blob.Ticks `cbor:"ExpiresAt"`
	Parts     []part     `cbor:"Parts"`
}

// part is one of a row's spans, as a stretch of a chunk, or of an extent that holds shared bytes.
type part struct {
	_      struct{}        `cbor:",toarray"`
	Chunk  uint64          `cbor:"Chunk"`
	Extent stream.ExtentID `cbor:"Extent"` // If there is no chunk.
	// As in a span, but from the start of any chunk.
	Offset int64 `cbor:"Offset"`
	Length int64 `cbor:"Length"`

	within *stream.Span // Where its Writer found the shared bytes. Offset is from their start until it is sent.
}

// runWrite takes what lies in its range, and replies with where that ends.
func runWrite(tx partition.Tx, request partition.Request) ([]byte, error) {
	var b batch
	if err := wire.Unmarshal(request.Args, &b); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "a batch of rows is malformed")
	}
	b.Chunks, b.Rows = b.before(tx.Bounds().End)
	if err := b.adopt(tx); err != nil {
		return nil, err
	}
	var payloads, boundaries [][]byte
	body := request.Body
	for _, c := range b.Chunks {
		payloads, body, boundaries = append(payloads, body[:c.Bytes]), body[c.Bytes:], append(boundaries, c.Boundary)
	}
	written, err := tx.WriteBlobs(payloads)
	if err != nil {
		return nil, err
	}
	spans := map[uint64]stream.Span{}
	for i, c := range b.Chunks {
		spans[c.Number] = written[i]
	}
	for _, r := range b.Rows {
		boundaries = append(boundaries, keys.Boundary(r.Key))
	}
	tx.Lock(slices.CompactFunc(boundaries, bytes.Equal)...)
	if loading.Restore(b.Scope).In(tx) == loading.Ended { // If the fence comes after this, a queue's EndLoad waits for the lock.
		return nil, ErrFenced
	}
	for _, c := range b.Chunks {
		if c.Parked {
			blob.ParkingOf(tx, c.Boundary, b.ParkingID).Put(spans[c.Number], c.Number)
		}
	}
	return bytes.Clone(tx.Bounds().End), b.putRows(tx, spans)
}

func (b *batch) adopt(tx partition.Tx) error {
	var shared []stream.Span
	for _, r := range b.Rows {
		for _, p := range r.Parts {
			if p.Chunk == 0 {
				shared = append(shared, stream.Span{Extent: p.Extent, Offset: p.Offset, Length: p.Length})
			}
		}
	}
	if len(shared) == 0 {
		return nil
	}
	return tx.Adopt(shared)
}

func (b *batch) putRows(tx partition.Tx, fresh map[uint64]stream.Span) (err error) {
	var boundary []byte
	var dropped bool
	var expiring [][]byte // The boundaries of blobs.
	for _, r := range b.Rows {
		if next := keys.Boundary(r.Key); !bytes.Equal(next, boundary) {
			boundary = next
			dropped, err = queue.WasDropped(tx, boundary, b.Scope)
		}
		if err == nil && !dropped {
			err = r.put(tx, fresh, b.ParkingID, b.Scope)
		}
		if err != nil {
			return err
		}
		if r.isExpiringBlobRow() {
			expiring = append(expiring, boundary)
		}
	}
	blob.MarkLoading(tx, b.Scope, slices.CompactFunc(expiring, bytes.Equal)) // This comes last, to replace any mark that the backup has.
	return nil
}

func (r *row) isExpiringBlobRow() bool { return r.ExpiresAt != 0 && blob.MayHaveSpans(r.Key) }

// before returns the chunks and the rows that lie before end, or all if that is empty.
func (b *batch) before(end []byte) ([]chunk, []row) {
	within := keys.Interval{End: end}
	return b.Chunks[:sort.Search(len(b.Chunks), func(i int) bool { return !within.EndsAfter(b.Chunks[i].Boundary) })],
		b.Rows[:sort.Search(len(b.Rows), func(i int) bool { return !within.EndsAfter(b.Rows[i].Key) })]
}

func (r *row) put(tx partition.Tx, fresh map[uint64]stream.Span, parkingID, scope string) (err error) {
	stored := partition.Row{Value: r.Value, Spans: make([]stream.Span, len(r.Parts))}
	if r.ExpiresAt != 0 {
		stored.ExpiresAt = r.ExpiresAt.Time()
	}
	for i, p := range r.Parts {
		whole, found := fresh[p.Chunk]
		if p.Chunk == 0 {
			whole = stream.Span{Extent: p.Extent}
		} else if !found {
			if whole, err = blob.ParkingOf(tx, keys.Boundary(r.Key), parkingID).Get(p.Chunk); err != nil {
				return err
			}
		}
		stored.Spans[i] = stream.Span{Extent: whole.Extent, Offset: whole.Offset + p.Offset, Length: p.Length}
	}
	if stored, err = queue.AsLoading(tx, r.Key, stored, scope); err == nil {
		tx.Put(r.Key, stored)
	}
	return err
}

func runRelease(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(request.Key)
	return nil, blob.ParkingOf(tx, request.Key, string(request.Args)).Clear()
}

func runFence(tx partition.Tx, request partition.Request) ([]byte, error) {
	tx.Lock(request.Key)
	loading.Restore(request.Args).End(tx)
	return bytes.Clone(tx.Bounds().End), nil
}

// Fence ends the loading.Restore of that scope in every range of an interval.
func Fence(ctx context.Context, executor partition.Executor, scope string, within keys.Interval) (err error) {
	for more := true; more; more = len(within.Start) > 0 && !within.Empty() {
		if within.Start, err = insist(ctx, executor, fence, partition.Request{Key: within.Start, Args: []byte(scope)}); err != nil {
			return err
		}
	}
	return nil
}

// Fenced is an executor whose commands a Fence of the scope refuses too, unless they have a guard of their own.
type Fenced struct {
	partition.Executor
	Scope string
}

// Execute implements partition.Executor.
func (f Fenced) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if request.Guard != (partition.Guard{}) {
		return f.Executor.Execute(ctx, command, request)
	}
	request.Guard = loading.Restore(f.Scope).Guard()
	reply, err := f.Executor.Execute(ctx, command, request)
	if rpc.CodeOf(err) == rpc.Stale {
		return nil, ErrFenced
	}
	return reply, err
}

// writeDivided is how release 0.8.0 sends write for a blob that spans batches. Its answer starts with two numbers, which are zero from format 8 on.
var writeDivided = &partition.Command{Op: 0xcf, Name: "ingest.write-divided", Effect: partition.Writes, Bulk: true,
	Run: func(tx partition.Tx, request partition.Request) ([]byte, error) {
		end, err := runWrite(tx, request)
		return append(wire.AppendUint(wire.AppendUint(nil, 0), 0), end...), err
	}}
