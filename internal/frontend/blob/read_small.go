package blob

import (
	"errors"
	"time"

	"strake/internal/buffer"
	"strake/internal/object/blob"
	"strake/internal/stream"
	"strake/internal/trace"
)

// maxLoopBytes is the most that a request copies and checks on a loop, whose other requests wait meanwhile.
const maxLoopBytes = 256 << 10

var errNotCached = errors.New("this node does not have the bytes in memory")

// readSmall reads all of a content that isSmall, and claims memory for the result. It leaves the loops if it may have to wait.
func readSmall(c *call, content *blob.Content) ([]byte, error) {
	if len(content.Pieces) > windowPieces {
		c.r.LeaveLoops()
		return readWhole(c, content, content.Range.Len())
	}
	if data, ok := readOwnReplica(c, content); ok {
		return data, nil
	}
	c.r.LeaveLoops()
	defer c.Hold(content)()
	if err := c.r.ReserveToRead(content.Range.Len()); err != nil {
		return nil, err
	}
	defer trace.RequestOf(c.r.Context()).AddSince(trace.Disk, time.Now())
	return blob.Gather(content.Pieces, content.Range, func(dst []byte, span stream.Span, offset, length int64) ([]byte, error) {
		return c.Streams.Read(c.r.Context(), dst, span, offset, length)
	})
}

// readOwnReplica reports false unless this node has all of the content in its page cache, and memory to spare.
// It needs no hold on the extents: it never waits, and a replica that has been deleted meanwhile is only a miss.
func readOwnReplica(c *call, content *blob.Content) (data []byte, ok bool) {
	if length := content.Range.Len(); length > maxLoopBytes || !c.r.ReserveIfFree(length) {
		return nil, false
	}
	data, err := blob.Gather(content.Pieces, content.Range, func(dst []byte, span stream.Span, offset, length int64) ([]byte, error) {
		if longer, cached := c.Streams.ReadIfCached(dst, span, offset, length); cached {
			return longer, nil
		}
		buffer.Put(dst)
		return nil, errNotCached
	})
	return data, err == nil
}
