package collector

import (
	"maps"
	"math/rand/v2"
	"testing"

	"strake/internal/partition"
	"strake/internal/stream"
)

// someSpans returns parts of a few appends that lie end to end in extent 1.
func someSpans(random *rand.Rand) (spans []stream.Span) {
	for next := (stream.Span{Extent: 1}); len(spans) < 30; next.Offset = next.End() {
		next.Length = []int64{1 + random.Int64N(20*stream.BlockBytes), 3 * stream.BlockPayloadBytes}[random.IntN(2)]
		for range random.IntN(6) {
			offset := random.Int64N(next.Length)
			part, _ := next.Narrow(offset, 1+random.Int64N(next.Length-offset))
			spans = append(spans, part)
		}
	}
	random.Shuffle(len(spans), func(i, j int) { spans[i], spans[j] = spans[j], spans[i] })
	return spans
}

func TestEachBlockIsCountedOnceAndMovedOnce(t *testing.T) {
	for seed := range uint64(200) {
		spans, live, blocks := someSpans(rand.New(rand.NewPCG(seed, 0))), coverage{}, map[int64]int64{}
		round := plan{limit: minMoves}
		for _, span := range spans {
			live.add(span)
			round.add(span)
			for at := span.Offset; at < span.End(); at += stream.BlockBytes {
				blocks[at] = min(stream.BlockBytes, span.End()-at)
			}
		}
		var want int64
		for _, bytes := range blocks {
			want += bytes
		}
		planned, end := round.moves(nil, nil), int64(0)
		for _, m := range planned[1] {
			m.to.Store(&stream.Span{Extent: 2, Offset: end, Length: m.from.Length})
			end = m.to.Load().End()
		}
		moved := coverage{}
		for _, span := range spans {
			to, _ := planned.forward(span)
			moved.add(to)
		}
		if live.of(1).bytes != want || end != want || moved.of(2).bytes != want || len(moved.extents) != 1 {
			t.Fatalf("seed %d: of %d bytes, counted %d, copied %d and then counted %d", seed, want, live.of(1).bytes, end, moved.of(2).bytes)
		}
	}
}

func TestASpanThatAnEvacuationMissedGoesToTheSameCopy(t *testing.T) {
	whole := stream.Span{Extent: 1, Offset: 100, Length: 5 * stream.BlockPayloadBytes}
	copied := stream.Span{Extent: 2, Offset: 7, Length: whole.Length}
	first := moves{1: {{from: whole}}}
	first[1][0].to.Store(&copied)
	missed, _ := whole.Narrow(10_000, 100)
	want, _ := copied.Narrow(10_000, 100)
	live := coverage{}
	live.add(missed)
	sparse, _ := chooseSparse([]extentUse{{id: 1, length: whole.End(), live: live.of(1).bytes}}, first, recentWrites{})

	for _, listed := range []bool{true, false} {
		round := plan{limit: minMoves}
		if sparse[missed.Extent] {
			round.add(missed)
		}
		second := round.moves(first, func(stream.ExtentID) bool { return listed })
		if got, ok := second.forward(missed); ok != listed || ok && got != want {
			t.Errorf("with the copy's extent listed %t: got %v, %t", listed, got, ok)
		}
	}
}

func TestASharedSpanCountsOnceForEachTenant(t *testing.T) {
	span := stream.Span{Extent: 1, Length: 100_000}
	found, bytes := New(Config{}).beginScan(), stream.StoredBytes(span.Length)
	for _, key := range []string{"a/1", "a/2", "b/1"} {
		found.count([]byte(key), partition.Row{Spans: []stream.Span{span, span}})
	}
	found.endPass()
	if found.liveBytes() != bytes || !maps.Equal(found.tenants.weights(), partition.Weights{"a": bytes, "b": bytes}) {
		t.Errorf("a span of %d bytes came to %d, and by tenant to %v", bytes, found.liveBytes(), found.tenants.weights())
	}
}
