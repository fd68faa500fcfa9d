package table

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"strake/internal/object/table/entity"
	"strake/test/must"
)

func TestALoadStoresEachRangesEntitiesByOneCommand(t *testing.T) {
	table, store := newTable(t)
	fill(t, table, "b", 1)
	old := must.Get(table.Get(t.Context(), []byte("b"), []byte("000"), nil)).Timestamp
	store.Split([]byte(prefix + "c"))
	var entities []entity.Entity
	for _, name := range strings.Fields("a000 b000 b1 c000 d000") {
		entities = append(entities, entity.Entity{PartitionKey: []byte(name[:1]), RowKey: []byte(name[1:]), Properties: flags(name)})
	}
	var counts []int
	for left := entities; len(left) > 0; {
		stored := must.Get(table.Load(t.Context(), left))
		counts, left = append(counts, stored), left[stored:]
	}
	if !slices.Equal(counts, []int{3, 2}) {
		t.Errorf("the commands stored %v entities", counts)
	}
	for _, want := range entities {
		got := must.Get(table.Get(t.Context(), want.PartitionKey, want.RowKey, nil))
		if !bytes.Equal(got.Properties, want.Properties) || got.Timestamp <= old {
			t.Errorf("%s%s reads as %+v", want.PartitionKey, want.RowKey, got)
		}
	}
}
