package collector

import (
	"maps"
	"slices"
	"testing"

	"strake/internal/stream"
)

func TestChooseSparse(t *testing.T) {
	const mib = 1 << 20
	for name, tc := range map[string]struct {
		used []extentUse
		want []stream.ExtentID
	}{
		"a little garbage is left alone":    {[]extentUse{{1, 100 * mib, 90 * mib}, {2, 100 * mib, 85 * mib}}, nil},
		"the emptiest goes first":           {[]extentUse{{1, 100 * mib, 80 * mib}, {2, 100 * mib, 10 * mib}, {3, 100 * mib, 95 * mib}}, []stream.ExtentID{2}},
		"even garbage takes several":        {[]extentUse{{1, 100 * mib, 50 * mib}, {2, 100 * mib, 51 * mib}}, []stream.ExtentID{1, 2}},
		"tiny extents are not worth it":     {[]extentUse{{1, 500, 1}}, nil},
		"copies count for more than it has": {[]extentUse{{1, 100 * mib, 900 * mib}, {2, 100 * mib, 1 * mib}}, []stream.ExtentID{2}},
	} {
		sparse, _ := chooseSparse(tc.used, nil, 0)
		if got := slices.Sorted(maps.Keys(sparse)); !slices.Equal(got, tc.want) {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}
