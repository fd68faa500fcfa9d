package ingest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/object/blob"
	"strake/internal/object/loading"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
	"strake/internal/wire"
)

const (
	// A batch ends at any of these, or at partition.MaxBlobBytes of chunks.
	maxBatchRows, maxBatchRowBytes, maxBatchChunks = 2048, 1 << 20, 64

	// So much of one partition key's rows is held back, to see which of their spans overlap.
	maxHeldBytes, heldSpanBytes, heldRowBytes = 16 << 20, 128, 128

	maxAttempts = 20
	retryPause  = 250 * time.Millisecond
)

// SpanReader fills dst with the bytes that a span referred to. A Writer makes many calls at once.
type SpanReader func(ctx context.Context, dst []byte, span stream.Span) error

// Writer sends rows, which it must be given in the order of their partition keys, in batches.
type Writer struct {
	executor partition.Executor
	scope    string
	readSpan SpanReader

	batch               batch
	spans               []stream.Span // Of the batch's chunks.
	rowBytes, bodyBytes int
	chunks              uint64 // How many there have been.

	shared   Shared
	pools    map[stream.ExtentID]Pool
	wanted   map[stream.Span]*stream.Span // The shared unions that the batch needs, and where it finds them. They count as its chunks.
	wantedAt map[place][]stream.Span

	// Of the partition key that is being written.
	boundary  []byte
	numbers   map[stream.Span]uint64
	parked    bool
	leftOut   bool
	held      []heldRow
	heldBytes int
}

type heldRow struct {
	row
	spans []stream.Span
}

// NewWriter makes one that gets the bytes of the rows' spans from readSpan.
func NewWriter(executor partition.Executor, scope string, readSpan SpanReader) *Writer {
	return &Writer{
		executor: executor, scope: scope, readSpan: readSpan, batch: batch{Scope: scope, ParkingID: rand.Text()},
		numbers: map[stream.Span]uint64{}, wanted: map[stream.Span]*stream.Span{}, wantedAt: map[place][]stream.Span{},
	}
}

// Add takes a copy of a row. It is not durable until Close has returned.
func (w *Writer) Add(ctx context.Context, key []byte, stored partition.Row) error {
	if boundary := keys.Boundary(key); !bytes.Equal(boundary, w.boundary) {
		if err := w.endPartition(ctx); err != nil {
			return err
		}
		// A queue that was itself being restored may lack rows. It did not exist yet, as that restore's tables did not.
		w.boundary, w.leftOut = bytes.Clone(boundary), queue.IsLoading(key, stored)
	}
	if w.leftOut {
		return nil
	}
	r := row{Key: bytes.Clone(key), Value: bytes.Clone(stored.Value)}
	if !stored.ExpiresAt.IsZero() {
		r.ExpiresAt = blob.TicksOf(stored.ExpiresAt)
	}
	if len(stored.Spans) == 0 && len(w.held) == 0 {
		return w.addRow(ctx, r)
	}
	w.held = append(w.held, heldRow{r, slices.Clone(stored.Spans)})
	w.heldBytes += len(r.Key) + len(r.Value) + heldRowBytes + len(stored.Spans)*heldSpanBytes
	if w.heldBytes >= maxHeldBytes {
		return w.addHeld(ctx)
	}
	return nil
}

func (w *Writer) addHeld(ctx context.Context) error {
	held := w.held
	w.held, w.heldBytes = nil, 0
	var spans []stream.Span
	for _, h := range held {
		spans = append(spans, h.spans...)
	}
	unions := unionsOf(spans)
	for _, h := range held {
		for _, span := range h.spans {
			p, err := w.addPart(ctx, span, unions[span])
			if err != nil {
				return err
			}
			h.Parts = append(h.Parts, p)
		}
		if err := w.addRow(ctx, h.row); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) addPart(ctx context.Context, span, union stream.Span) (part, error) {
	shared, isShared := w.shared.unionOf(span)
	if pool := w.pools[span.Extent]; pool != nil {
		return w.sharedPart(ctx, span, cmp.Or(shared, union), pool.place(w.scope))
	} else if isShared {
		return w.sharedPart(ctx, span, shared, w.shared.place(w.scope))
	}
	err := w.addChunk(ctx, union)
	return part{Chunk: w.numbers[union], Offset: span.Offset - union.Offset, Length: span.Length}, err
}

func (w *Writer) addRow(ctx context.Context, r row) error {
	w.batch.Rows, w.rowBytes = append(w.batch.Rows, r), w.rowBytes+len(r.Key)+len(r.Value)
	if len(w.batch.Rows) >= maxBatchRows || w.rowBytes >= maxBatchRowBytes {
		return w.send(ctx)
	}
	return nil
}

// Close sends what is left.
func (w *Writer) Close(ctx context.Context) error {
	if err := w.endPartition(ctx); err != nil {
		return err
	}
	return w.send(ctx)
}

func (w *Writer) addChunk(ctx context.Context, span stream.Span) error {
	if _, sent := w.numbers[span]; sent {
		return nil
	}
	if err := w.makeRoom(ctx, span); err != nil {
		return err
	}
	w.chunks++
	w.numbers[span], w.spans, w.bodyBytes = w.chunks, append(w.spans, span), w.bodyBytes+int(span.Length)
	w.batch.Chunks = append(w.batch.Chunks, chunk{Boundary: w.boundary, Number: w.chunks, Bytes: int(span.Length)})
	return nil
}

func (w *Writer) makeRoom(ctx context.Context, chunk stream.Span) error {
	if w.bodyBytes+int(chunk.Length) > partition.MaxBlobBytes || len(w.batch.Chunks)+len(w.wanted) == maxBatchChunks {
		return w.send(ctx)
	}
	return nil
}

// endPartition lets go of parked chunks by a command of its own, so that the batch which uses them last can be repeated.
func (w *Writer) endPartition(ctx context.Context) error {
	if err := w.addHeld(ctx); err != nil {
		return err
	}
	boundary, parked := w.boundary, w.parked
	w.boundary, w.parked = nil, false
	clear(w.numbers)
	if !parked {
		return nil
	}
	if err := w.send(ctx); err != nil {
		return err
	}
	_, err := insist(ctx, w.executor, release, w.request(boundary, []byte(w.batch.ParkingID), nil))
	return err
}

// send writes the batch, to as many ranges as it spans. It parks the chunks of a partition key that goes on.
func (w *Writer) send(ctx context.Context) error {
	if err := w.placeShared(ctx); err != nil {
		return err
	}
	body, err := w.readBody(ctx, w.spans)
	if err != nil {
		return err
	}
	b := w.batch
	w.batch, w.spans, w.rowBytes, w.bodyBytes = batch{Scope: b.Scope, ParkingID: b.ParkingID}, nil, 0, 0
	for i := range b.Chunks {
		if bytes.Equal(b.Chunks[i].Boundary, w.boundary) {
			b.Chunks[i].Parked, w.parked = true, true
		}
	}
	for len(b.Chunks)+len(b.Rows) > 0 {
		end, err := insist(ctx, w.executor, write, w.request(b.firstKey(), wire.Marshal(b), body))
		if err != nil {
			return err
		}
		chunks, rows := b.before(end)
		for _, c := range chunks {
			body = body[c.Bytes:]
		}
		b.Chunks, b.Rows = b.Chunks[len(chunks):], b.Rows[len(rows):]
	}
	return nil
}

func (w *Writer) readBody(ctx context.Context, spans []stream.Span) ([]byte, error) {
	var reading errgroup.Group
	body := make([]byte, 0, lengthOf(spans))
	for _, span := range spans {
		body = body[:len(body)+int(span.Length)]
		part := body[len(body)-int(span.Length):]
		reading.Go(func() error { return w.readSpan(ctx, part, span) })
	}
	return body, reading.Wait()
}

func (b *batch) firstKey() []byte {
	var firsts [][]byte
	if len(b.Chunks) > 0 {
		firsts = append(firsts, b.Chunks[0].Boundary)
	}
	if len(b.Rows) > 0 {
		firsts = append(firsts, b.Rows[0].Key)
	}
	return slices.MinFunc(firsts, bytes.Compare)
}

func (w *Writer) request(key, args, body []byte) partition.Request {
	return partition.Request{Key: key, Guard: loading.Restore(w.scope).Guard(), Args: args, Body: body}
}

// insist repeats a command through failovers and overload.
func insist(ctx context.Context, executor partition.Executor, command *partition.Command, request partition.Request) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		reply, err := executor.Execute(ctx, command, request)
		_, refused := errors.AsType[*partition.Refusal](err)
		passing := !refused && slices.Contains([]rpc.Code{rpc.Busy, rpc.Unavailable, rpc.Unknown}, rpc.CodeOf(err))
		if !passing || attempt == maxAttempts || wait.Sleep(ctx, retryPause) != nil {
			return reply, err
		}
	}
}
