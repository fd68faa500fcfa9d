package table

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"strake/internal/object/table/entity"
	"strake/internal/partition"
	"strake/test/must"
)

func TestSmallMergesThatWouldWriteTooMuchAreRefused(t *testing.T) {
	table, _ := newTable(t)
	var large entity.Properties
	for _, name := range []string{"a", "b", "c"} {
		large = large.Append([]byte(name), entity.Value{Type: entity.String, Bytes: bytes.Repeat([]byte("x"), 30_000)})
	}
	merges := make([]Change, MaxChanges)
	for i := range merges {
		row := fmt.Appendf(nil, "%03d", i)
		must.Get(table.Write(t.Context(), []byte("p"), Change{Action: Replace, Condition: Always, RowKey: row, Properties: large}))
		merges[i] = Change{Action: Merge, Condition: IfPresent, RowKey: row, Properties: flags("n")}
	}
	_, err := table.Write(t.Context(), []byte("p"), merges...)
	refusal, refused := errors.AsType[*partition.Refusal](err)
	if !refused || refusal.Code != WriteTooLarge {
		t.Fatalf("got %v", err)
	}
	must.Get(table.Write(t.Context(), []byte("p"), merges[:RefusedChange(refusal)]...))
}

// Each seek makes a key for each of the plan's boxes, so a page must end long before it has made hundreds of seeks.
func TestSeekingToLongKeysCountsAsWork(t *testing.T) {
	table, _ := newTable(t)
	for i := range 400 {
		fill(t, table, fmt.Sprintf("p%03d", i), 1)
	}
	q := query(t, "RowKey ge '"+strings.Repeat("z", 20_000)+"' and ("+strings.Repeat("true or ", 900)+"true)", 1)
	if page := must.Get(table.Query(t.Context(), q)); page.Next == nil || string(page.Next) > "p010" {
		t.Errorf("one command went on to %.10q", page.Next)
	}
}
