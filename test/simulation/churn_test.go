package simulation

import (
	"context"
	"testing"

	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wire"
)

// overtaken has something happen between each write's look-up and its arrival, as it would if the write were slow.
type overtaken struct {
	partition.Executor
	meanwhile func()
}

func (o overtaken) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command == writeLedger {
		o.meanwhile()
	}
	return o.Executor.Execute(ctx, command, request)
}

func TestAStreamOfDeletesStarvesNoOtherTable(t *testing.T) {
	simulate(t, shape{Racks: 3, NodesPerRack: 1, Latency: scenarioLatency}, 1, func(c *cluster) {
		others, victim := catalog.New(catalog.Tables, c.operator.executor), "passing"
		tables := catalog.New(catalog.Tables, overtaken{c.operator.executor, func() {
			_, _ = others.Create(c.ctx, account, catalog.Entry{Name: victim}) // The second victim exists already.
			must(0, others.Delete(c.ctx, account, victim))
		}})
		write := func(place *catalog.Place) error {
			_, err := place.Execute(c.ctx, writeLedger, partition.Request{Key: keys.AppendEscaped(place.Prefix, "first"), Args: wire.Marshal(order{})})
			return err
		}
		must(others.Create(c.ctx, account, catalog.Entry{Name: "lasting"}))
		if err := tables.With(c.ctx, account, "lasting", write); err != nil {
			t.Errorf("a write while another table was deleted: %v", err)
		}
		victim = "lasting"
		if err := tables.With(c.ctx, account, "lasting", write); err == nil || err.(*partition.Refusal).Code != catalog.Tables.NotFound {
			t.Errorf("a write while its own table was deleted: %v", err)
		}
	})
}
