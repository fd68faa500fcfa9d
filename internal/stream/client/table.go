package client

import (
	"context"
	"time"

	"strake/internal/stream"
	"strake/internal/wait"
)

const (
	// A table goes out in pieces of whole blocks, so it reads back as one span.
	// Log syncs wait behind whatever the disk was given, so the pieces are small,
	// and go one at a time unless somebody is waiting for the table.
	tablePieceBytes       = 64 * stream.BlockPayloadBytes
	hurriedPiecesInFlight = 16

	// A table is begun again on other nodes once it has waited for its slowest replica this much
	// longer than for the other two.
	tableLagAllowed   = 250 * time.Millisecond
	tableLookInterval = 20 * time.Millisecond
)

// WriteTable stores payload as a Rows extent of its own, to be read as the span
// from offset 0. The extent is sealed by the next commit.
func (s *Set) WriteTable(ctx context.Context, payload []byte, hurried func() bool) (id stream.ExtentID, err error) {
	for range maxAttempts {
		var extent *location
		if extent, err = s.allocate(ctx, stream.AllocateRequest{Kind: stream.Rows}); err != nil {
			break
		}
		id = extent.id()
		if err = s.client.fill(ctx, extent, payload, hurried); err == nil {
			s.seal(id, stream.StoredBytes(int64(len(payload))))
			return id, nil
		}
		s.Drop(id)
	}
	return 0, err
}

// fill sends payload to a new extent, piece by piece, and waits for them all.
func (c *Client) fill(ctx context.Context, extent *location, payload []byte, hurried func() bool) error {
	var inFlight []*bulkAppend
	var offset int64
	ended := wait.NewSignal()
	hasRoom := func() bool { return len(inFlight) == 0 || len(inFlight) < hurriedPiecesInFlight && hurried() }
	for lagAllowed := tableLagAllowed; len(payload) > 0 || len(inFlight) > 0; {
		if len(payload) > 0 && hasRoom() {
			n := min(len(payload), tablePieceBytes)
			piece := c.sendBulk(extent, stream.Span{Offset: offset, Length: int64(n)}, asBlocks(payload[:n]), ended)
			inFlight, payload, offset = append(inFlight, piece), payload[n:], piece.end()
			continue
		}
		lost, err := awaitPiece(ctx, inFlight[0], lagAllowed, ended)
		if err != nil {
			return err
		}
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
		second, _ := piece.times()
		if over, err := piece.outcome(second + lagAllowed); over {
			second, lag := piece.times()
			return lag - second, err
		}
		wait.Within(ctx, ended, tableLookInterval)
	}
	return 0, context.Cause(ctx)
}
