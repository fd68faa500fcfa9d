package collector

import (
	"maps"
	"slices"
	"testing"
	"time"

	"strake/internal/stream"
)

func TestChooseSparse(t *testing.T) {
	const mib = 1 << 20
	for name, tc := range map[string]struct {
		used []extentUse
		want []stream.ExtentID
	}{
		"a little garbage is left alone":    {[]extentUse{{1, 100 * mib, 90 * mib, 1, stream.NoCode}, {2, 100 * mib, 85 * mib, 1, stream.NoCode}}, nil},
		"the emptiest goes first":           {[]extentUse{{1, 100 * mib, 80 * mib, 1, stream.NoCode}, {2, 100 * mib, 10 * mib, 1, stream.NoCode}, {3, 100 * mib, 95 * mib, 1, stream.NoCode}}, []stream.ExtentID{2}},
		"even garbage takes several":        {[]extentUse{{1, 100 * mib, 50 * mib, 1, stream.NoCode}, {2, 100 * mib, 51 * mib, 1, stream.NoCode}}, []stream.ExtentID{1, 2}},
		"tiny extents are not worth it":     {[]extentUse{{1, 500, 1, 1, stream.NoCode}}, nil},
		"copies count for more than it has": {[]extentUse{{1, 100 * mib, 900 * mib, 1, stream.NoCode}, {2, 100 * mib, 1 * mib, 1, stream.NoCode}}, []stream.ExtentID{2}},
	} {
		sparse, _ := chooseSparse(tc.used, nil, recentWrites{})
		if got := slices.Sorted(maps.Keys(sparse)); !slices.Equal(got, tc.want) {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}

func TestOnlyExtentsOfFewBlobsAreLeftToEmptyByThemselves(t *testing.T) {
	const mib = 1 << 20
	halfEmpty := func(spans int) []extentUse {
		return []extentUse{{1, 32 * mib, 16 * mib, spans, stream.NoCode}, {2, 32 * mib, 32 * mib, spans, stream.NoCode}}
	}
	for name, tc := range map[string]struct {
		used        []extentUse
		recentBytes int64
		putOff      bool
	}{
		"few, and being overwritten": {halfEmpty(fewSpans / 2), 100 * mib, true},
		"many":                       {halfEmpty(fewSpans/2 + 1), 100 * mib, false},
		"the writes have ended":      {halfEmpty(1), mib, false},
		"the last few of many":       {[]extentUse{{1, 32 * mib, mib, 4, stream.NoCode}, {2, 64 * mib, 64 * mib, 256, stream.NoCode}}, 100 * mib, false},
		"too much waste":             {[]extentUse{{1, 32 * mib, 4 * mib, 1, stream.NoCode}}, 100 * mib, false},
	} {
		if sparse, putOff := chooseSparse(tc.used, nil, recentWrites{recentBytes: tc.recentBytes}); putOff != tc.putOff || sparse[1] == putOff {
			t.Errorf("%s: chose %v, and put off %t", name, sparse, putOff)
		}
	}
}

func TestBlobsThatAreReplacedWithinSecondsAreNotCopied(t *testing.T) {
	const mib = 1 << 20
	used := []extentUse{{1, 16 * mib, mib, 16, stream.NoCode}, {2, 16 * mib, 4 * mib, 64, stream.NoCode}, {3, 16 * mib, 12 * mib, 192, stream.NoCode}}
	after := func(bytesPerSecond int64, pause time.Duration) recentWrites {
		var meter uploadMeter
		for second := range int64(20) {
			meter.update(second*bytesPerSecond, time.Unix(second, 0))
		}
		return meter.update(meter.total, meter.asOf.Add(pause))
	}
	for name, tc := range map[string]struct {
		written recentWrites
		want    []stream.ExtentID
		putOff  bool
	}{
		"replaced every second": {after(17*mib, 0), nil, true},
		"every two seconds":     {after(8*mib, 0), []stream.ExtentID{1}, true},
		"every minute":          {after(17*mib/60, 0), []stream.ExtentID{1, 2}, false},
		"the writes have ended": {after(17*mib, minRest), []stream.ExtentID{1, 2}, false},
	} {
		sparse, putOff := chooseSparse(used, nil, tc.written)
		if got := slices.Sorted(maps.Keys(sparse)); !slices.Equal(got, tc.want) || putOff != tc.putOff {
			t.Errorf("%s: chose %v, and put off %t", name, got, putOff)
		}
	}
}

func TestAFullClusterEmptiesACodedExtentOnlyIfThatFreesRoom(t *testing.T) {
	chosen := chooseWithin([]extentUse{
		{id: 1, length: 100 << 20, live: 40 << 20, code: stream.Code12Plus4},
		{id: 2, length: 100 << 20, live: 50 << 20, code: stream.Code12Plus4},
		{id: 3, length: 100 << 20, live: 60 << 20, code: stream.Code3Plus3},
		{id: 4, length: 100 << 20, live: 70 << 20, code: stream.Code3Plus3},
		{id: 5, length: 100 << 20, live: 90 << 20},
	}, 1<<40)
	if len(chosen) != 3 || !chosen[1] || !chosen[3] || !chosen[5] {
		t.Errorf("it chose %v", chosen)
	}
}
