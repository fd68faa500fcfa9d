package ingest

import (
	"maps"
	"testing"

	"strake/internal/stream"
)

func TestUnionsOf(t *testing.T) {
	blocks := func(extent stream.ExtentID, first, count int64) stream.Span {
		return stream.Span{Extent: extent, Offset: first * stream.BlockBytes, Length: count * stream.BlockPayloadBytes}
	}
	want := map[stream.Span]stream.Span{
		blocks(1, 0, 3): blocks(1, 0, 6), blocks(1, 1, 1): blocks(1, 0, 6), blocks(1, 2, 4): blocks(1, 0, 6),
		blocks(1, 6, 2): blocks(1, 6, 2), // It only touches them.
		blocks(2, 6, 1): blocks(2, 6, 1),
	}
	var spans []stream.Span
	for span := range want {
		spans = append(spans, span, span)
	}
	if got := unionsOf(spans); !maps.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
