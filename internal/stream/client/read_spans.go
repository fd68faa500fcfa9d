package client

import (
	"context"

	"strake/internal/buffer"
	"strake/internal/stream"
)

// One read takes in up to maxRunBytes of neighbouring spans, and the gaps between them. A hard disk reads
// that much in about the time of two seeks.
const maxRunBytes = 2 << 20

// ReadSpans returns the payloads of spans, which are disjoint and in the order in which they lie. It is for background work.
func (c *Client) ReadSpans(ctx context.Context, spans []stream.Span) ([][]byte, error) {
	payloads := make([][]byte, len(spans))
	for done := 0; done < len(spans); {
		n, err := c.readRun(ctx, spans[done:], payloads[done:])
		if err != nil {
			return nil, err
		}
		done += n
	}
	return payloads, nil
}

// readRun fills in as many of the first payloads as one request can bring, and at least one.
func (c *Client) readRun(ctx context.Context, spans []stream.Span, payloads [][]byte) (n int, err error) {
	first := spans[0]
	transfer := c.beginTransfer(ctx, maxRunBytes)
	allowed := c.pieceBytes(transfer, first.Extent, maxRunBytes)
	for n = 1; n < len(spans) && spans[n].Extent == first.Extent && spans[n].End()-first.Offset <= allowed; {
		n++
	}
	if n > 1 {
		request := stream.ReadRequest{Extent: first.Extent, Offset: first.Offset, Length: spans[n-1].End() - first.Offset, Class: classOf(ctx)}
		err = c.readStored(ctx, transfer, request, func(stored stream.BlockReader) (err error) {
			defer buffer.Put(stored.Rest)
			for i := 0; i < n && err == nil; i++ {
				span, blocks := spans[i], stored
				blocks.Rest, blocks.At.Offset = stored.Rest[min(span.Offset-first.Offset, int64(len(stored.Rest))):], span.Offset
				payloads[i], err = blocks.AppendPayload(make([]byte, 0, span.Length), 0, int(span.Length))
			}
			return err
		})
	}
	transfer.End()
	if n > 1 && err == nil {
		return n, nil
	}
	for i, span := range spans[:n] { // Each may have a sound copy, though no replica has them all.
		if payloads[i], err = c.Read(ctx, nil, span, 0, span.Length); err != nil {
			return 0, err
		}
	}
	return n, nil
}
