package collector

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/stream"
)

// madeRows are rows of one span each.
type madeRows struct {
	Rows
	count, passes int
	row           func(i int) (key []byte, span stream.Span)
}

func (m *madeRows) Sweep(_ context.Context, visit func([]byte, partition.Row) error, again func() bool) error {
	spans := make([]stream.Span, 1)
	for more := true; more; more = again() {
		m.passes++
		for i := range m.count {
			var key []byte
			key, spans[0] = m.row(i)
			_ = visit(key, partition.Row{Spans: spans})
		}
	}
	return nil
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A range is split for its size only at 64 GiB of blobs. Here it and the server's memory are both a part of their size.
func TestAScanOfALargeRangeOfSmallBlobsFitsTheLeastBudget(t *testing.T) {
	const scale, blobBytes, extents = 16, 8 << 10, 256
	const blobs, serverBytes = 64 << 30 / blobBytes / scale, 64 << 20 / scale
	key, order, stored := []byte("a/blob/c/1/name"), rand.New(rand.NewPCG(1, 0)).Perm(blobs), stream.StoredBytes(blobBytes)
	before, most := heapBytes(), int64(0)
	rows := &madeRows{count: blobs, row: func(i int) ([]byte, stream.Span) {
		if (i+1)%(blobs/8) == 0 {
			most = max(most, heapBytes()-before)
		}
		return key, stream.Span{Extent: stream.ExtentID(1 + order[i]%extents), Offset: int64(order[i]/extents) * stored, Length: blobBytes}
	}}
	memory := ShareOf(serverBytes)
	found := New(Config{Memory: memory}).beginScan()
	if err := found.sweep(t.Context(), rows, func([]byte, partition.Row) {}); err != nil || found.liveBytes() != blobs*stored {
		t.Errorf("counted %d bytes of %d: %v", found.liveBytes(), blobs*stored, err)
	}
	t.Logf("%d passes kept %d KiB", rows.passes, most>>10)
	if most > (serverBytes/scansDivisor+scanStepBytes)*5/4 {
		t.Error("that is more than the scans' share")
	}
	if !memory.scans.TryAcquire(serverBytes / scansDivisor) {
		t.Error("the scan has not given its memory back")
	}
}

func TestAScanInSeveralPassesCountsEachBlockOnce(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		spans := make([]stream.Span, 30_000)
		for i := range spans {
			spans[i] = stream.Span{Extent: stream.ExtentID(1 + random.IntN(8000)), Offset: random.Int64N(4) * stream.BlockBytes, Length: (1 + random.Int64N(2)) * stream.BlockPayloadBytes}
		}
		rows := &madeRows{count: len(spans), row: func(i int) ([]byte, stream.Span) {
			return fmt.Appendf(nil, "t%02d/blob/c%03d/1/name", i/2000, i/500), spans[i]
		}}
		type use struct {
			by    string
			block stream.Span
		}
		seen, want := map[use]bool{}, partition.Weights{}
		for i := range spans {
			key, span := rows.row(i)
			for _, by := range []string{string(keys.Tenant(key)), string(keys.Resource(key)), fmt.Sprint(span.Extent)} {
				for at := span.Offset; at < span.End(); at += stream.BlockBytes {
					if u := (use{by, stream.Span{Extent: span.Extent, Offset: at}}); !seen[u] {
						seen[u] = true
						want[by] += stream.BlockBytes
					}
				}
			}
		}
		found, visits := New(Config{}).beginScan(), 0
		err := found.sweep(t.Context(), rows, func([]byte, partition.Row) { visits++ })
		got := found.tenants.weights()
		maps.Copy(got, found.resources.weights())
		for id, live := range found.live {
			got[fmt.Sprint(id)] = live.bytes
		}
		if err != nil || rows.passes < 3 || visits != len(spans) || !maps.Equal(got, want) {
			t.Errorf("seed %d: %d passes made %d visits. The counts are right: %t. %v", seed, rows.passes, visits, maps.Equal(got, want), err)
		}
	}
}

func TestRoundsOfFewMovesMakeTheSameMovesAsOneOfAll(t *testing.T) {
	planOf := func(spans []stream.Span, limit int) []stream.Span {
		p := plan{limit: limit}
		for _, span := range spans {
			p.add(span)
			if len(p.spans) > 2*limit {
				t.Fatalf("a plan for %d moves holds %d spans", limit, len(p.spans))
			}
		}
		p.merge()
		return p.spans
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var spans, moved []stream.Span
		for id := range stream.ExtentID(8) {
			for _, span := range someSpans(random) {
				span.Extent += id
				spans = append(spans, span)
			}
		}
		random.Shuffle(len(spans), func(i, j int) { spans[i], spans[j] = spans[j], spans[i] })
		want := planOf(spans, minMoves)
		for range want {
			round := planOf(spans, 24) // More than the blocks of any of those appends.
			moved = append(moved, round...)
			planned := (&plan{limit: minMoves, spans: round}).moves(nil, nil)
			spans = slices.DeleteFunc(spans, func(span stream.Span) bool { return planned.covering(span) != nil })
		}
		if !slices.Equal(moved, want) {
			t.Fatalf("seed %d: moved %v, not %v", seed, moved, want)
		}
	}
}
