package lsm

import (
	"slices"
	"testing"
)

func TestPolicy(t *testing.T) {
	const mib = 1 << 20
	sized := func(mebibytes ...int64) (runs []runShape) {
		for _, size := range mebibytes {
			runs = append(runs, runShape{bytes: size * mib})
		}
		return runs
	}
	for name, tc := range map[string]struct {
		runs       []runShape
		mode       Mode
		first, end int
	}{
		"empty":                       {nil, Idle, 0, 0},
		"three alike can wait":        {sized(64, 64, 64, 4096), Needed, 0, 0},
		"four alike merge":            {sized(64, 64, 64, 64, 4096), Needed, 0, 4},
		"two tiers merge at once":     {sized(16, 16, 16, 16, 64, 64, 64, 4096), Needed, 0, 7},
		"six young ones can wait":     {sized(8, 8, 8, 8, 8, 8, 256), Needed, 0, 0},
		"seven merge":                 {sized(8, 8, 8, 8, 8, 8, 8, 256), Needed, 0, 7},
		"too many merge anyway":       {sized(1, 1, 1, 4, 16, 64, 256, 1<<10, 4<<10, 16<<10, 64<<10, 256<<10, 1<<20), Needed, 0, 3},
		"many merge at once":          {sized(slices.Repeat([]int64{8}, crowdedRuns-1)...), Needed, 0, crowdedRuns - 1},
		"a crowd is thinned first":    {sized(slices.Repeat([]int64{8}, crowdedRuns)...), Needed, 0, quickMergeRuns},
		"where that is quickest":      {sized(append(slices.Repeat([]int64{8}, crowdedRuns), 1, 1, 1)...), Needed, crowdedRuns, crowdedRuns + 3},
		"everything":                  {sized(1, 64), Everything, 0, 2},
		"modest garbage waits":        {[]runShape{{bytes: 10 * mib}, {bytes: 90 * mib, deadBytes: 10 * mib}}, Needed, 0, 0},
		"modest garbage goes if idle": {[]runShape{{bytes: 10 * mib}, {bytes: 90 * mib, deadBytes: 10 * mib}}, Idle, 1, 2},
		"garbage in newer runs spares the oldest": {
			[]runShape{{bytes: 30 * mib}, {bytes: 30 * mib, deadBytes: 30 * mib}, {bytes: 60 * mib, deadBytes: mib}}, Needed, 1, 2,
		},
		"garbage in the oldest spares the newer": {
			[]runShape{{bytes: 30 * mib}, {bytes: 30 * mib, deadBytes: mib}, {bytes: 60 * mib, deadBytes: 50 * mib}}, Needed, 2, 3,
		},
		"what cleaning has left is merged where it lies": {sized(4096, 1024, 64, 64, 64, 64), Needed, 2, 6},
		"clipped tables are rewritten in place":          {[]runShape{{bytes: mib}, {bytes: 4 * mib, clippedBytes: 4 * mib}}, Needed, 1, 2},
		"unless it is to be frugal":                      {[]runShape{{bytes: mib}, {bytes: 4 * mib, clippedBytes: 4 * mib}}, Frugal, 0, 0},
		"fragmented ones always are":                     {[]runShape{{bytes: mib}, {bytes: 64 * mib, clippedWindows: 2000}}, Needed, 1, 2},
	} {
		got := defaultPolicy.choose(tc.runs, tc.mode)
		if got.first != tc.first || got.end != tc.end || (got.urgency > 0) != (tc.end > 0) {
			t.Errorf("%s: got %+v, want runs %d up to %d", name, got, tc.first, tc.end)
		}
	}
}
