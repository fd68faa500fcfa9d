package client

import (
	"context"
	"slices"
	"time"

	"strake/internal/admission"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

// blobWrite is one or more payloads on their way to the blob stream. Like a log's batch, it is sent to another
// extent as well if a replica is late, and the first extent to have it on all three wins.
type blobWrite struct {
	writer   *BlobWriter
	payloads [][]byte
	class    admission.Class
	restock  func(context.Context) error // Called when there is no extent.
	ended    wait.Signal
	inFlight []blobAttempt // Oldest first.
	attempts int
	failure  error // Of the last attempt that failed.
}

type blobAttempt struct {
	*bulkAppend
	to       *blobExtent
	transfer time.Duration // For its own bytes, and those ahead of it.
}

// WriteForRequest durably appends payload. An attempt that fails or loses leaves only garbage. It does not wait long
// for an extent, since a command that outlasted its request would leave the sender unable to tell that nothing was applied.
func (w *BlobWriter) WriteForRequest(ctx context.Context, payload []byte) (stream.Span, error) {
	start, err := w.requests.write(ctx, payload, func(ctx context.Context, payloads ...[]byte) (stream.Position, error) {
		write := blobWrite{writer: w, payloads: payloads, class: admission.Command, restock: w.awaitExtent, ended: wait.NewSignal()}
		return write.run(ctx)
	})
	if err != nil {
		return stream.Span{}, err
	}
	return w.wrote(start, payload), nil
}

// WriteAllForRequest is WriteForRequest for several payloads, which go as one append.
func (w *BlobWriter) WriteAllForRequest(ctx context.Context, payloads [][]byte) ([]stream.Span, error) {
	write := blobWrite{writer: w, payloads: payloads, class: admission.Command, restock: w.awaitExtent, ended: wait.NewSignal()}
	return write.runForSpans(ctx)
}

// Rewrite durably appends payloads as one, and waits for an extent if it must. It may use the disks' reserves within Set.UseReserve.
func (w *BlobWriter) Rewrite(ctx context.Context, payloads [][]byte, toReserve bool) ([]stream.Span, error) {
	write := blobWrite{writer: w, payloads: payloads, class: admission.Command, restock: w.stockOne, ended: wait.NewSignal()}
	if toReserve {
		write.class = stream.ReserveClass
	}
	return write.runForSpans(ctx)
}

func (b *blobWrite) runForSpans(ctx context.Context) ([]stream.Span, error) {
	at, err := b.run(ctx)
	if err != nil {
		return nil, err
	}
	spans := make([]stream.Span, len(b.payloads))
	for i, payload := range b.payloads {
		spans[i] = b.writer.wrote(at, payload)
		at.Offset = spans[i].End()
	}
	return spans, nil
}

func (w *BlobWriter) stockOne(ctx context.Context) error { return w.stock(ctx, 1) }

func (w *BlobWriter) wrote(at stream.Position, payload []byte) stream.Span {
	w.written.Add(int64(len(payload)))
	return stream.Span{Extent: at.Extent, Offset: at.Offset, Length: int64(len(payload))}
}

// run returns where the first payload begins, once all are durable.
func (b *blobWrite) run(ctx context.Context) (stream.Position, error) {
	c := b.writer.set.client
	defer b.abandon()
	for began := c.uptime(); ctx.Err() == nil; {
		delay := c.blobTime.hedgeDelay()
		if err := b.advance(ctx, delay); err != nil {
			return stream.Position{}, err
		}
		wait.Within(ctx, b.ended, max(delay, (c.uptime()-began)/looksPerDelay))
		if start, ok := b.collect(); ok {
			return start, nil
		}
	}
	return stream.Position{}, context.Cause(ctx)
}

// advance makes an attempt if none is in flight, or if the latest is late and another extent promises better.
func (b *blobWrite) advance(ctx context.Context, delay time.Duration) error {
	if len(b.inFlight) > 0 {
		latest := b.inFlight[len(b.inFlight)-1]
		if latest.isLate(delay, latest.transfer) && b.attempts < maxAttempts && !b.attempt(true) {
			b.writer.seekEscape(latest.to, latest.client.uptime()-latest.sentAt)
		}
		return nil
	}
	if b.attempts == maxAttempts {
		return rpc.Errorf(rpc.Unavailable, "writing a blob: %v", b.failure)
	}
	for !b.attempt(false) {
		if err := b.restock(ctx); err != nil {
			return err
		}
	}
	return nil
}

// attempt reports false if there is no extent to write to.
func (b *blobWrite) attempt(hedging bool) bool {
	if !b.writer.canTake(hedging) { // That spares the making of blocks.
		return false
	}
	a, ok := b.writer.send(b.payloads, b.class, hedging, b.ended)
	if ok {
		b.inFlight, b.attempts = append(b.inFlight, a), b.attempts+1
	}
	return ok
}

// collect settles the attempts that are over, and returns the start of one that succeeded.
func (b *blobWrite) collect() (start stream.Position, ok bool) {
	b.inFlight = slices.DeleteFunc(b.inFlight, func(a blobAttempt) bool {
		over, err := a.outcome(bulkTimeout)
		switch {
		case !over:
		case err != nil:
			b.failure = err
			b.writer.settle(a.to, 0, true)
		default:
			start, ok = a.start, true
			second, _ := a.times()
			a.client.blobTime.note(second)
			b.writer.settle(a.to, a.end(), false)
		}
		return over
	})
	return start, ok
}

// abandon stops waiting for the attempts that are left. Should one of them fail, so will the next
// append to its extent.
func (b *blobWrite) abandon() {
	for _, a := range b.inFlight {
		b.writer.settle(a.to, 0, false)
	}
}
