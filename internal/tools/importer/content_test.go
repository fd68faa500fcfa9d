package importer

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/object/blob"
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wait"
)

func TestABlobOfVeryManyBlocksIsReadBackOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		want := make([]byte, blob.MaxBlocks)
		for i := range want {
			want[i] = byte(i % 251)
		}
		locate := func(_ context.Context, within blob.Range) (*blob.Content, error) {
			content := &blob.Content{Range: within}
			for at := within.From; at < within.To; at++ {
				content.Pieces = append(content.Pieces, blob.Piece{Offset: at, Length: 1, Span: stream.Span{Offset: at, Length: 1}})
			}
			return content, nil
		}
		var lost int64 = -1
		read := func(ctx context.Context, dst []byte, span stream.Span, _, _ int64) ([]byte, error) {
			if span.Offset == lost {
				return nil, rpc.Errorf(rpc.Corrupt, "lost")
			}
			return append(dst, want[span.Offset]), wait.Sleep(ctx, 30*time.Millisecond)
		}
		if got, err := readSteadily(t.Context(), blob.Range{From: 7, To: blob.MaxBlocks}, locate, read); err != nil || !bytes.Equal(got, want[7:]) {
			t.Errorf("got %d bytes, and %v", len(got), err)
		}
		lost = 100
		if _, err := readSteadily(t.Context(), blob.Range{To: 200}, locate, read); rpc.CodeOf(err) != rpc.Corrupt {
			t.Errorf("a lost byte gave %v", err)
		}
		synctest.Wait()
	})
}
