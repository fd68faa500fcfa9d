package client

import (
	"context"
	"time"

	"strake/internal/admission"
	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// A table goes out in pieces of whole blocks, so it reads back as one span.
	// The nodes' schedulers set the pace, by how soon they answer.
	tablePieceBytes = 64 * stream.BlockPayloadBytes
	piecesInFlight  = 8

	// A table is begun again on other nodes once it has waited for its slowest replica this much
	// longer than for the other two.
	tableLagAllowed   = 250 * time.Millisecond
	tableLookInterval = 20 * time.Millisecond
)

// WriteTable stores payload as a Rows extent of its own, to be read as the span
// from offset 0. The extent is sealed by the next commit. See WithClass.
func (s *Set) WriteTable(ctx context.Context, payload []byte) (id stream.ExtentID, err error) {
	for range maxAttempts {
		var extent *location
		if extent, err = s.allocate(ctx, stream.AllocateRequest{Kind: stream.Rows}); err != nil {
			break
		}
		id = extent.id()
		if err = s.client.fill(ctx, extent, payload); err == nil {
			s.seal(id, stream.StoredBytes(int64(len(payload))))
			return id, nil
		}
		s.Drop(id)
	}
	return 0, err
}

// fill sends payload to a new extent, piece by piece, and waits for them all.
func (c *Client) fill(ctx context.Context, extent *location, payload []byte) error {
	var inFlight []*bulkAppend
	var offset int64
	ended := wait.NewSignal()
	for lagAllowed := tableLagAllowed; len(payload) > 0 || len(inFlight) > 0; {
		if len(payload) > 0 && len(inFlight) < piecesInFlight {
			n := min(len(payload), tablePieceBytes)
			piece := c.sendBulk(extent, stream.Span{Offset: offset, Length: int64(n)}, classOf(ctx), asBlocks(payload[:n]), ended)
			inFlight, payload, offset = append(inFlight, piece), payload[n:], piece.end()
			continue
		}
		lost, err := awaitPiece(ctx, inFlight[0], lagAllowed, ended)
		if err != nil {
			return err
		}
		c.counters.tableBytes.Add(inFlight[0].span.Length)
		// Pieces that are in flight together wait together.
		lagAllowed, inFlight = max(0, lagAllowed-lost/time.Duration(len(inFlight))), inFlight[1:]
	}
	return nil
}

// awaitPiece returns once all three replicas have synced a piece. Lost is how much longer it waited
// for the last of them than for the others.
func awaitPiece(ctx context.Context, piece *bulkAppend, lagAllowed time.Duration, ended wait.Signal) (lost time.Duration, err error) {
	if piece.extent.tolerated {
		lagAllowed = bulkTimeout
	}
	for ctx.Err() == nil {
		if classOf(ctx) <= admission.Flush { // Writes will soon be waiting for this table.
			piece.failIfStuck()
		}
		second, _ := piece.times()
		if over, err := piece.outcome(second + lagAllowed); over {
			second, lag := piece.times()
			return lag - second, err
		}
		wait.Within(ctx, ended, tableLookInterval)
	}
	return 0, context.Cause(ctx)
}
