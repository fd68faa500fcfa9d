package virtual_test

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"testing"

	"strake/internal/backup"
	"strake/internal/partition"
	"strake/test/harness"
	"strake/test/must"
)

type countingWrites struct {
	partition.Executor
	writes *atomic.Int32
}

func (c countingWrites) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command.Name == "ingest.write" {
		c.writes.Add(1)
	}
	return c.Executor.Execute(ctx, command, request)
}

func TestARestoreWritesTheRowsOfManyNamesTogether(t *testing.T) {
	const names = 100
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, source *harness.Cluster) {
		ctx, clients := t.Context(), source.Clients()
		name := func(i int) string { return fmt.Sprint("depot", i) }
		for i := range names {
			must.Get(clients.Blobs.CreateContainer(ctx, name(i), nil))
			must.Get(clients.Blobs.UploadBuffer(ctx, name(i), "scan", []byte(name(i)), nil))
			must.Get(clients.Tables.CreateTable(ctx, name(i), nil))
			must.Get(clients.Tables.NewClient(name(i)).AddEntity(ctx, fmt.Appendf(nil, `{"PartitionKey":"p","RowKey":%q}`, name(i)), nil))
		}
		a := must.Get(source.Backups(nil).Create(t))

		var writes atomic.Int32
		target := source.StartAnother(harness.Options{Racks: 3})
		must.Succeed(t, target.Backups(func(e partition.Executor) partition.Executor { return countingWrites{e, &writes} }).Restore(ctx, a, backup.Selection{}))
		if n := writes.Load(); n == 0 || n > names/5 {
			t.Errorf("%d containers and as many tables took %d writes", names, n)
		}
		clients = target.Clients()
		for i := range names {
			if got := must.Get(io.ReadAll(must.Get(clients.Blobs.DownloadStream(ctx, name(i), "scan", nil)).Body)); string(got) != name(i) {
				t.Errorf("the blob of %s holds %q", name(i), got)
			}
			if rows := must.Get(clients.Tables.NewClient(name(i)).NewListEntitiesPager(nil).NextPage(ctx)).Entities; len(rows) != 1 {
				t.Errorf("%s has %d rows", name(i), len(rows))
			}
			must.Get(clients.Tables.NewClient(name(i)).GetEntity(ctx, "p", name(i), nil))
		}
	})
}
