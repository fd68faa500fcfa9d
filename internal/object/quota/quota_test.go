package quota

import (
	"maps"
	"testing"

	"strake/internal/object/account"
	"strake/internal/partition"
)

func TestWhoIsMarked(t *testing.T) {
	const room = 100
	type rows = map[string]account.Limit
	type marks = map[string]bool
	for name, tc := range map[string]struct {
		rows    rows
		weights partition.Weights
		missing Unweighed
		want    marks
	}{
		"a lone account may have all": {nil, partition.Weights{"first": 1e6}, nil, marks{}},
		"unless it has a quota":       {rows{"first": {Quota: 10}}, partition.Weights{"first": 11}, nil, marks{"first": true}},
		"the heavier of two stops":    {rows{"other": {}}, partition.Weights{"first": 901, "other": 900, "$accounts": 1e6}, nil, marks{"first": true}},
		"a quota replaces that rule":  {rows{"other": {Quota: 2000}}, partition.Weights{"other": 1999}, nil, marks{}},
		"it has deleted all":          {rows{"other": {Full: true}}, nil, nil, marks{"other": false}},
		"or a range has not answered": {rows{"other": {Full: true}}, nil, Unweighed{{Start: []byte("other/t")}}, marks{}},
		"but it is another's":         {rows{"other": {Full: true}}, nil, Unweighed{{Start: []byte("others/")}}, marks{"other": false}},
	} {
		_, shared := tc.rows["other"]
		got := limits{tc.rows, shared}.changedMarks(tc.weights, weighing{unweighed: tc.missing}, capacity{bytes: room})
		if !maps.Equal(got, tc.want) {
			t.Errorf("%s: got %v, want %v", name, got, tc.want)
		}
	}
}

func TestRowsCountAgainstTheRoomOnSSDsAlone(t *testing.T) {
	for name, tc := range map[string]struct {
		limit         account.Limit
		rows, ssdRoom int64
		changes       bool
	}{
		"blobs may go on":                   {account.Limit{}, 900, 100, false},
		"rows stop":                         {account.Limit{}, 901, 100, true},
		"a quota replaces that rule":        {account.Limit{Quota: 1e6}, 901, 100, false},
		"full SSDs refuse for themselves":   {account.Limit{}, 901, 0, false},
		"and they do not lift a mark":       {account.Limit{Full: true}, 901, 0, false},
		"which goes once the rows are less": {account.Limit{Full: true}, 900, 100, true},
	} {
		found := weighing{weights: partition.Weights{"other": 5000}, rows: partition.Weights{"other": tc.rows}}
		changed := limits{map[string]account.Limit{"other": tc.limit}, true}.changedMarks(found.weights, found, capacity{tc.ssdRoom + 1e6, 1e6})
		if len(changed) > 0 != tc.changes {
			t.Errorf("%s: got %v", name, changed)
		}
	}
}
