package harness_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/admin/usage"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/test/harness"
	"strake/test/must"
)

// An index names the block that begins a table by the shortest key that sets it apart.
func TestUsageNamesOnlyWhatExists(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, tables, random := t.Context(), c.Clients().Tables, rand.NewChaCha8([32]byte{})
		names, text := []string{"customs", "invoices", "manifests", "permits", "scans", "waybills"}, make([]byte, 10_000)
		for _, name := range names {
			must.Get(tables.CreateTable(ctx, name, nil))
			for row := range 3 {
				must.Get(random.Read(text))
				must.Get(tables.NewClient(name).AddEntity(ctx, fmt.Appendf(nil, `{"PartitionKey":"p","RowKey":"%d","A":"%x"}`, row, text), nil))
			}
		}
		time.Sleep(time.Minute) // An idle range is flushed.
		var listed []string
		c.Await("the tables' sizes", func() error {
			ranges := must.Get(partition.Status.Call(ctx, c.Admin.Leader, rpc.None{})).Ranges
			listed = nil
			for _, found := range usage.FindLargest(ctx, c.Admin.Endpoint, ranges, c.Account, 100).Resources {
				listed = append(listed, found.Resource)
			}
			if len(listed) < len(names) {
				return fmt.Errorf("there are only %q", listed)
			}
			return nil
		})
		if slices.Sort(listed); !slices.Equal(listed, names) {
			t.Errorf("the list has %q", listed)
		}
	})
}
