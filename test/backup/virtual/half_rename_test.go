package virtual_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"strake/internal/backup"
	"strake/internal/format"
	"strake/internal/frontend/rest"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/test/harness"
	"strake/test/must"
)

func beginRename(t *testing.T, source *harness.Cluster, backups harness.Backups) blob.Container {
	return beginRenameInto(t, source, backups, "lake")
}

func beginRenameInto(t *testing.T, source *harness.Cluster, backups harness.Backups, container string) blob.Container {
	ctx := t.Context()
	lake := blob.Container{Catalog: catalog.New(catalog.Containers, backups.Accounts.Executor), Account: source.Account, Name: "lake"}
	must.Get(source.Clients().Blobs.CreateContainer(ctx, "lake", nil))
	directory := blob.Attributes{Metadata: must.Get(rest.NewMetadata([]rest.Field{{Name: "hdi_isfolder", Value: "true"}}))}
	must.Get(blob.Ref{Container: lake, Name: "old"}.Put(ctx, &blob.Creation{Type: blob.BlockBlob, Attributes: directory}))
	must.Get(source.Clients().Blobs.UploadBuffer(ctx, "lake", "old/file", []byte("0123456789"), nil))

	// This is as far as a front-end had got when it died.
	record := blob.Rename{
		ID: "id", Account: source.Account, Kind: blob.DirectoryRename,
		Source: blob.Path{Container: "lake", Name: "old"}, Destination: blob.Path{Container: container, Name: "new"},
	}
	must.Succeed(t, blob.RenameLog{Executor: backups.Accounts.Executor}.Put(ctx, &record))
	destination := lake
	destination.Name = container
	must.Get(blob.Ref{Container: destination, Name: "new"}.Delivering(record.ID).Put(ctx, &blob.Creation{Type: blob.BlockBlob, Attributes: directory}))
	return lake
}

func awaitRenamed(t *testing.T, target *harness.Cluster, container string) {
	target.Await("the end of the rename", func() error { return checkRenamed(t, target, container) })
}

func checkRenamed(t *testing.T, target *harness.Cluster, container string) error {
	return checkNames(t, target, container, "new", "new/file")
}

func checkNames(t *testing.T, target *harness.Cluster, container string, want ...string) error {
	var names []string
	for _, b := range must.Get(target.Clients().Blobs.NewListBlobsFlatPager(container, nil).NextPage(t.Context())).Segment.BlobItems {
		names = append(names, *b.Name)
	}
	if !slices.Equal(names, want) {
		return fmt.Errorf("there are %q", names)
	}
	return nil
}

// copyFile leaves the file under both its names.
func copyFile(t *testing.T, lake blob.Container, into string, version format.Version) {
	from, to := blob.Ref{Container: lake, Name: "old/file"}, blob.Ref{Container: lake, Name: "new/file"}
	to.Container.Name = into
	m := must.Get(from.Movable(t.Context(), blob.MoveOptions{To: to}))
	delivery := m.DeliveryTo(from, to, blob.Displacement{})
	m.Origin.Delivery = map[format.Version]string{7: delivery.Format7, format.V8: delivery.Digest}[version]
	must.Get(to.Receive(t.Context(), m, blob.Conditions{}))
}

func TestARenameThatWasUnderWayIsFinishedAfterARestore(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, source *harness.Cluster) {
		ctx, backups := t.Context(), source.Backups(nil)
		beginRename(t, source, backups)
		a := must.Get(backups.Create(t))

		target := source.StartAnother(harness.Options{Racks: 3})
		must.Succeed(t, target.Backups(nil).Restore(ctx, a, backup.Selection{}))
		time.Sleep(blob.RenameGrace) // The time is virtual.
		awaitRenamed(t, target, "lake")
	})
}

func TestARenameIsFinishedInARestoredCopyOfItsContainerToo(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, backups := t.Context(), c.Backups(nil)
		copyFile(t, beginRename(t, c, backups), "lake", format.V8)

		only := backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "lake", As: "copy"}
		must.Succeed(t, backups.Restore(ctx, must.Get(backups.Create(t)), only))
		time.Sleep(blob.RenameGrace) // The time is virtual.
		awaitRenamed(t, c, "copy")
		awaitRenamed(t, c, "lake")
	})
}

func TestABackupThatSpansTheEndOfAnUpgradeHasTheNewFormat(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		backups, gate := c.Backups(nil), format.NewGate(format.V8)
		beginRename(t, c, backups)
		var listed atomic.Bool
		backups = stall(backups, func(name string) time.Duration {
			listed.CompareAndSwap(false, name == "catalog.list")
			return 0
		})
		backups.Endpoint.SetFormat(gate)
		backups.LearnFormat = func(context.Context) { // The format rises while the snapshots are taken.
			if listed.Load() {
				gate.Hear(format.V9)
			}
		}
		only := backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "lake", As: "copy"}
		a := must.Get(backups.Create(t))
		wantError(t, "the backup has format 9", c.StartAnother(harness.Options{Racks: 3, Format: format.V8}).Backups(nil).Restore(t.Context(), a, only))
		must.Succeed(t, backups.Restore(t.Context(), a, only))
		awaitRenamed(t, c, "copy")
	})
}

// backUpRenameIntoPond returns once the original's rename has been finished.
func backUpRenameIntoPond(t *testing.T, c *harness.Cluster) (restore func(name, as string)) {
	backups := c.Backups(nil)
	must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "pond", nil))
	copyFile(t, beginRenameInto(t, c, backups, "pond"), "pond", 7)
	a := must.Get(backups.Create(t))
	awaitNoRecord(t, c)
	return func(name, as string) {
		must.Succeed(t, backups.Restore(t.Context(), a, backup.Selection{Service: catalog.Containers, Account: c.Account, Name: name, As: as}))
	}
}

func awaitNoRecord(t *testing.T, c *harness.Cluster) {
	time.Sleep(blob.RenameGrace) // The time is virtual.
	log := blob.RenameLog{Executor: c.Admin.Executor(t.Context())}
	c.Await("the end of the records", func() error {
		if left := must.Get(log.All(t.Context())); len(left) > 0 {
			return fmt.Errorf("there are %v", left)
		}
		return nil
	})
}

func TestARenameIsFinishedOnceBothItsContainersHaveBeenRestored(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		restore := backUpRenameIntoPond(t, c)
		for _, name := range []string{"lake", "pond"} {
			must.Get(c.Clients().Blobs.DeleteContainer(t.Context(), name, nil))
			restore(name, name)
		}
		restore("pond", "pond2")
		restore("lake", "lake2")
		restore("lake", "alone")
		time.Sleep(2 * blob.RenameGrace) // The time is virtual.
		for _, suffix := range []string{"", "2"} {
			must.Succeed(t, checkRenamed(t, c, "pond"+suffix))
			must.Succeed(t, checkNames(t, c, "lake"+suffix))
		}
		must.Succeed(t, checkNames(t, c, "alone", "old", "old/file"))
		must.Get(c.Clients().Blobs.DeleteContainer(t.Context(), "alone", nil))
		awaitNoRecord(t, c)
	})
}

func TestARestoredRenameKnowsACopyFromBeforeFormat8(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		backups := c.Backups(nil)
		copyFile(t, beginRename(t, c, backups), "lake", 7)
		only := backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "lake", As: "copy"}
		must.Succeed(t, backups.Restore(t.Context(), must.Get(backups.Create(t)), only))
		time.Sleep(blob.RenameGrace + time.Minute) // The time is virtual.
		must.Succeed(t, errors.Join(checkRenamed(t, c, "lake"), checkRenamed(t, c, "copy")))
		awaitNoRecord(t, c)
		must.Succeed(t, errors.Join(checkRenamed(t, c, "lake"), checkRenamed(t, c, "copy")))
	})
}

// dyingAfter sends no command after the first of a name.
type dyingAfter struct {
	partition.Executor
	name string
	kill func()
}

func (d dyingAfter) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if command.Name == d.name {
		defer d.kill()
	}
	return d.Executor.Execute(ctx, command, request)
}

// The collector removes the note that a copy was deleted after two days, unless its account has the record of an earlier rename.
func TestAStalledRestoreHasARecordForTheNotesOfDeletedCopies(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		backups := c.Backups(nil)
		copyFile(t, beginRename(t, c, backups), "lake", format.V8)
		must.Get(c.Clients().Blobs.DeleteBlob(t.Context(), "lake", "new/file", nil))
		deleted := blob.TicksOf(time.Now())
		a := must.Get(backups.Create(t))
		awaitNoRecord(t, c)

		log := blob.RenameLog{Executor: backups.Accounts.Executor}
		for _, step := range []string{"ingest.fence", "catalog.publish"} {
			running, kill := context.WithCancel(t.Context())
			dying := backups
			dying.Accounts.Executor = dyingAfter{backups.Accounts.Executor, step, kill}
			only := backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "lake", As: "copy"}
			if dying.Restore(running, a, only) == nil {
				t.Fatalf("the restore has not stopped at %s", step)
			}
			time.Sleep(3 * blob.RenameGrace) // The time is virtual.
			if !slices.ContainsFunc(must.Get(log.All(t.Context())), func(r blob.Rename) bool { return r.Account == c.Account && r.MovesUpTo < deleted }) {
				t.Errorf("there is none after %s", step)
			}
		}
		must.Succeed(t, backups.Restore(t.Context(), a, backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "lake", As: "copy"}))
		awaitNoRecord(t, c)
		must.Succeed(t, checkNames(t, c, "copy", "new", "old/file"))
	})
}

func TestARenameThatIsRestoredInPartsWithTwoShiftsRevivesNoFile(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		restore, log := backUpRenameIntoPond(t, c), blob.RenameLog{Executor: c.Admin.Executor(t.Context())}
		restore("lake", "lake2")
		half := must.Get(log.All(t.Context()))[0]
		must.Succeed(t, log.Drop(t.Context(), half.ID))
		must.Succeed(t, log.Restore(t.Context(), half, time.Hour)) // The calendar was so far behind during that restore.
		restore("pond", "pond2")
		must.Get(c.Clients().Blobs.DeleteBlob(t.Context(), "pond2", "new/file", nil))
		awaitNoRecord(t, c)
		must.Succeed(t, checkNames(t, c, "pond2", "new"))
		must.Succeed(t, checkNames(t, c, "lake2", "old/file"))
	})
}
