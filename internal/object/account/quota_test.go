package account

import (
	"maps"
	"testing"

	"strake/internal/partition"
)

func TestWhoIsMarked(t *testing.T) {
	const room = 100
	type marks = map[string]bool
	for name, tc := range map[string]struct {
		rows    []record
		weights partition.Weights
		exact   bool
		want    marks
	}{
		"a lone account may have all": {nil, partition.Weights{"first": 1e6}, true, marks{}},
		"unless it has a quota":       {[]record{{Name: "first", Amends: true, Quota: 10}}, partition.Weights{"first": 11}, true, marks{"first": true}},
		"the heavier of two stops":    {[]record{{Name: "other"}}, partition.Weights{"first": 901, "other": 900, "$accounts": 1e6}, true, marks{"first": true}},
		"a quota replaces that rule":  {[]record{{Name: "other", Quota: 2000}}, partition.Weights{"other": 1999}, true, marks{}},
		"it has deleted all":          {[]record{{Name: "other", Full: true}}, nil, true, marks{"other": false}},
		"or a range has not answered": {[]record{{Name: "other", Full: true}}, nil, false, marks{}},
	} {
		got := marks{}
		for _, r := range (Snapshot{records: tc.rows}).changedMarks(tc.weights, tc.exact, room) {
			got[r.Name] = r.Full
		}
		if !maps.Equal(got, tc.want) {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}
