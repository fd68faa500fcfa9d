package client

import (
	"context"

	"strake/internal/stream"
)

const (
	// A table goes out in pieces of whole blocks, so it reads back as one span.
	// Log syncs wait behind whatever the disk was given, so the pieces are small,
	// and go one at a time unless somebody is waiting for the table.
	tablePieceBytes       = 64 * stream.BlockPayloadBytes
	hurriedPiecesInFlight = 16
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
	var inFlight []bulkAppend
	var offset int64
	hasRoom := func() bool { return len(inFlight) == 0 || len(inFlight) < hurriedPiecesInFlight && hurried() }
	for len(payload) > 0 || len(inFlight) > 0 {
		if len(payload) > 0 && hasRoom() {
			n := min(len(payload), tablePieceBytes)
			blocks := asBlocks(payload[:n])
			inFlight = append(inFlight, sendBulk(extent, offset, blocks))
			payload, offset = payload[n:], offset+int64(len(blocks))
			continue
		}
		if err := c.awaitBulk(ctx, inFlight[0]); err != nil {
			return err
		}
		inFlight = inFlight[1:]
	}
	return nil
}
