package client

import (
	"context"

	"strake/internal/buffer"
	"strake/internal/stream"
)

// ReadStored appends to dst some of a sealed extent as it would be stored without encryption: whole blocks that have been
// checked, from the one at offset on, and at least that one.
func (c *Client) ReadStored(ctx context.Context, dst []byte, extent stream.Extent, offset int64) ([]byte, error) {
	const mostBytes = 256 * stream.BlockBytes
	transfer := c.beginTransfer(ctx, extent.Length-offset)
	defer transfer.End()
	length := c.pieceBytes(transfer, extent.ID, min(mostBytes, extent.Length-offset))
	request := stream.ReadRequest{Extent: extent.ID, Offset: offset, Length: length, Class: classOf(ctx)}
	err := c.readStored(ctx, transfer, request, func(stored stream.BlockReader) error {
		defer buffer.Put(stored.Rest)
		good, err := stream.CheckBlocks(stored.Rest, stored.At, offset+request.Length == extent.Length)
		if err == nil {
			stored.Key.Decrypt(stored.Rest[:good], stored.At)
			dst = append(dst, stored.Rest[:good]...)
		}
		return err
	})
	return dst, err
}
