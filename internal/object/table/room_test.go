package table

import (
	"context"
	"slices"
	"testing"

	"strake/internal/partition"
	"strake/internal/rpc"
)

// shortOfRoom is a front-end in which every command has to wait for memory. One whose request keeps earlier replies cannot.
type shortOfRoom struct{ partition.Executor }

func (e shortOfRoom) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if request.Kept > 0 {
		return nil, rpc.Errorf(rpc.Busy, "there is no memory for the reply")
	}
	return e.Executor.Execute(ctx, command, request)
}

func TestAQueryThatHasFoundNothingYetCanWaitForMemory(t *testing.T) {
	table, store := newTable(t)
	fill(t, table, "c", 1)
	fill(t, table, "d", 1)
	store.Split([]byte(prefix + "b"))
	store.Split([]byte(prefix + "d"))
	table.Executor = shortOfRoom{table.Executor}
	if got, want := pages(t, table, query(t, "", 9)), []string{"c000", "d000"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
