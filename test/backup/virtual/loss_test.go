package virtual_test

import (
	"bytes"
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/backup"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/rpc"
	"strake/internal/wire"
	"strake/test/harness"
	"strake/test/must"
)

// forgetful is a cluster that loses the rows that are loaded, until its recovery.
type forgetful struct {
	partition.Executor
	least *atomic.Uint64
}

func (f forgetful) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	switch {
	case command.Name == "site.least-version":
		return wire.AppendUint(nil, f.least.Load()), nil
	case command.Name == "ingest.write" && f.least.CompareAndSwap(0, 1):
		return nil, nil
	}
	return f.Executor.Execute(ctx, command, request)
}

func TestARestoreLoadsAgainWhatARecoveryMayHaveForgotten(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, blobs := t.Context(), c.Clients().Blobs
		backups := c.Backups(func(e partition.Executor) partition.Executor { return forgetful{e, new(atomic.Uint64)} })
		must.Get(blobs.CreateContainer(ctx, "scans", nil))
		must.Get(blobs.UploadBuffer(ctx, "scans", "label", []byte("0123456789"), nil))
		a, only := must.Get(backups.Create(t)), backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "scans", As: "again"}
		wantError(t, "run this again", backups.Restore(ctx, a, only))
		must.Succeed(t, backups.Restore(ctx, a, only))
		must.Get(blobs.DownloadBuffer(ctx, "again", "label", make([]byte, 10), nil))
	})
}

// halfPublishing is a cluster that refuses to publish the container "second" while it is told to.
type halfPublishing struct {
	forgetful
	refuses *atomic.Bool
}

func (h halfPublishing) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command.Name == "catalog.publish" && h.refuses.Load() && bytes.HasSuffix(request.Key, []byte("second")) {
		time.Sleep(time.Second) // The other is published meanwhile, in virtual time.
		return nil, rpc.Errorf(rpc.Invalid, "interrupted")
	}
	return h.forgetful.Execute(ctx, command, request)
}

// withHalfPublished interrupts a whole restore when the container "first" has appeared, and "second" has not.
func withHalfPublished(t *testing.T, test func(t *testing.T, c *harness.Cluster, rebuild func(), resume func() error)) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, blobs, least, refuses := t.Context(), c.Clients().Blobs, new(atomic.Uint64), new(atomic.Bool)
		least.Store(1)
		backups := c.Backups(func(e partition.Executor) partition.Executor { return halfPublishing{forgetful{e, least}, refuses} })
		for _, name := range []string{"first", "second"} {
			must.Get(blobs.CreateContainer(ctx, name, nil))
			must.Get(blobs.UploadBuffer(ctx, name, "label", []byte("0123456789"), nil))
		}
		a := must.Get(backups.Create(t))
		must.Get(blobs.DeleteContainer(ctx, "first", nil))
		must.Get(blobs.DeleteContainer(ctx, "second", nil))
		restore := func() error { return backups.Restore(ctx, a, backup.Selection{}) }
		refuses.Store(true)
		wantError(t, "interrupted", restore())
		refuses.Store(false)
		test(t, c, func() { least.Add(1) }, restore)
		must.Get(blobs.DownloadBuffer(ctx, "second", "label", make([]byte, 10), nil))
	})
}

func TestARestoreThatStartsOverUndoesNothingThatFollowedItsFirstRun(t *testing.T) {
	withHalfPublished(t, func(t *testing.T, c *harness.Cluster, rebuild func(), resume func() error) {
		ctx, blobs, accounts := t.Context(), c.Clients().Blobs, must.Get(c.Admin.Accounts(t.Context()))
		must.Get(blobs.UploadBuffer(ctx, "first", "label", []byte("new"), nil))
		must.Get(accounts.SetQuota(ctx, c.Account, 1<<40))
		rebuild()
		wantError(t, "had appeared before", resume())
		size, quota := must.Get(blobs.DownloadBuffer(ctx, "first", "label", make([]byte, 10), nil)), must.Get(accounts.List(ctx))[0].Quota
		if size != 3 || quota != 1<<40 {
			t.Errorf("the blob has %d bytes, and the quota is %d", size, quota)
		}
	})
}

func TestARestoreEndsThoughANameThatHadAppearedIsDeleted(t *testing.T) {
	withHalfPublished(t, func(t *testing.T, c *harness.Cluster, _ func(), resume func() error) {
		must.Get(c.Clients().Blobs.DeleteContainer(t.Context(), "first", nil))
		wantError(t, "has been restored, but", resume())
	})
}

func TestARestoreThatStartsOverLoadsAQueueOnceThatHasBeenDeleted(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, work, least, refuses := t.Context(), c.Clients().Queues.NewQueueClient("work"), new(atomic.Uint64), new(atomic.Bool)
		least.Store(1)
		backups := c.Backups(func(e partition.Executor) partition.Executor { return halfPublishing{forgetful{e, least}, refuses} })
		must.Get(c.Clients().Blobs.CreateContainer(ctx, "second", nil))
		must.Get(work.Create(ctx, nil))
		must.Get(work.EnqueueMessage(ctx, "job", nil))
		a := must.Get(backups.Create(t))
		must.Get(c.Clients().Blobs.DeleteContainer(ctx, "second", nil))
		must.Get(work.Delete(ctx, nil))
		refuses.Store(true)
		wantError(t, "interrupted", backups.Restore(ctx, a, backup.Selection{}))
		refuses.Store(false)
		least.Add(1)
		wantError(t, "an earlier run has finished it", backups.Restore(ctx, a, backup.Selection{}))
		must.Get(work.Delete(ctx, nil))
		must.Succeed(t, backups.Restore(ctx, a, backup.Selection{}))
		if got := must.Get(work.DequeueMessage(ctx, nil)).Messages; len(got) != 1 {
			t.Errorf("the queue has %d messages", len(got))
		}
	})
}

func wantError(t *testing.T, want string, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error that says %q", err, want)
	}
}
