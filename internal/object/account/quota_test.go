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
		missing Unweighed
		want    marks
	}{
		"a lone account may have all": {nil, partition.Weights{"first": 1e6}, nil, marks{}},
		"unless it has a quota":       {[]record{{Name: "first", Amends: true, Quota: 10}}, partition.Weights{"first": 11}, nil, marks{"first": true}},
		"the heavier of two stops":    {[]record{{Name: "other"}}, partition.Weights{"first": 901, "other": 900, "$accounts": 1e6}, nil, marks{"first": true}},
		"a quota replaces that rule":  {[]record{{Name: "other", Quota: 2000}}, partition.Weights{"other": 1999}, nil, marks{}},
		"it has deleted all":          {[]record{{Name: "other", Full: true}}, nil, nil, marks{"other": false}},
		"or a range has not answered": {[]record{{Name: "other", Full: true}}, nil, Unweighed{{Start: []byte("other/t")}}, marks{}},
		"but it is another's":         {[]record{{Name: "other", Full: true}}, nil, Unweighed{{Start: []byte("others/")}}, marks{"other": false}},
	} {
		got := marks{}
		for _, r := range (Snapshot{records: tc.rows}).changedMarks(tc.weights, tc.missing, room) {
			got[r.Name] = r.Full
		}
		if !maps.Equal(got, tc.want) {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}
