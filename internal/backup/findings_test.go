package backup_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"

	"strake/internal/backup"
	"strake/internal/object/catalog"
	"strake/test/cluster"
	"strake/test/harness"
	"strake/test/must"
)

// The backup is as it would be after a forced seal, at a secondary that has a hold and not yet its container's guard.
func TestARestoreNamesHollowBlobsAndKeepsTheRest(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, blobs, backups, content := t.Context(), c.ClientsVia("n2", cluster.NoRetries).Blobs, c.Backups(nil), make([]byte, 100_000)
		must.Get(blobs.CreateContainer(ctx, "scans", nil))
		for _, name := range []string{"sound", "unlucky"} {
			must.Get(blobs.UploadBuffer(ctx, "scans", name, content, nil))
		}
		must.Get(blobs.ServiceClient().NewContainerClient("scans").NewBlobClient("sound").SetLegalHold(ctx, true, nil))
		a := must.Get(backups.Create(t))
		must.Get(backup.Verify(ctx, backups.Workers, a, ""))
		must.Succeed(t, a.EditLatest(ctx, func(length int64) int64 { return length - 50_000 }, func(e *catalog.Entry) { e.Policy = nil }))
		if _, err := backup.Verify(ctx, backups.Workers, a, ""); err == nil || !strings.HasSuffix(err.Error(), `["`+c.Account+`/scans/unlucky"]`) {
			t.Errorf("verifying gives %v", err)
		}

		err := backups.Restore(ctx, a, backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "scans", As: "again"})
		if err == nil || !strings.HasSuffix(err.Error(), `["`+c.Account+`/scans/unlucky"]`) {
			t.Fatalf("the restore gives %v", err)
		}
		must.Get(blobs.DownloadBuffer(ctx, "again", "sound", content, nil))
		if _, err := blobs.DownloadBuffer(ctx, "again", "unlucky", content, nil); err == nil {
			t.Error("the lost bytes can be read")
		}
		if _, err := backup.Verify(ctx, backups.Workers, must.Get(backups.Create(t)), ""); err == nil || !strings.HasSuffix(err.Error(), `["`+c.Account+`/again/unlucky"]`) {
			t.Errorf("verifying the next backup gives %v", err)
		}
		if _, err := blobs.DeleteContainer(ctx, "again", nil); err == nil {
			t.Error("a blob under a hold has been deleted with its container")
		}
	})
}

func TestOnlyTheLostPagesOfARestoredPageBlobFailToRead(t *testing.T) {
	const size = 128 << 10
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, blobs, backups, content := t.Context(), c.ClientsVia("n2", cluster.NoRetries).Blobs, c.Backups(nil), bytes.Repeat([]byte("p"), size)
		write := func(container string, offset int64) {
			disk := blobs.ServiceClient().NewContainerClient(container).NewPageBlobClient("disk")
			must.Get(disk.UploadPages(ctx, streaming.NopCloser(bytes.NewReader(content)), azblob.HTTPRange{Offset: offset, Count: size}, nil))
		}
		read := func(offset int64) error {
			got := make([]byte, size)
			_, err := blobs.DownloadBuffer(ctx, "again", "disk", got, &azblob.DownloadBufferOptions{Range: azblob.HTTPRange{Offset: offset, Count: size}})
			if err == nil && !bytes.Equal(got, content) {
				t.Errorf("the pages at %d have other bytes", offset)
			}
			return err
		}
		must.Get(blobs.CreateContainer(ctx, "scans", nil))
		must.Get(blobs.ServiceClient().NewContainerClient("scans").NewPageBlobClient("disk").Create(ctx, 2*size, nil))
		write("scans", 0)
		write("scans", size)
		a := must.Get(backups.Create(t))
		must.Succeed(t, a.EditLatest(ctx, func(length int64) int64 { return length - size/2 }, func(*catalog.Entry) {}))

		err := backups.Restore(ctx, a, backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "scans", As: "again"})
		if err == nil || !strings.Contains(err.Error(), "/scans/disk") {
			t.Fatalf("the restore gives %v", err)
		}
		must.Succeed(t, read(0))
		if read(size) == nil {
			t.Error("the lost pages can be read")
		}
		listed := must.Get(blobs.ServiceClient().NewContainerClient("again").NewPageBlobClient("disk").NewGetPageRangesPager(nil).NextPage(ctx))
		if n := len(listed.PageRange); n == 0 || *listed.PageRange[n-1].End != 2*size-1 || len(listed.ClearRange) > 0 {
			t.Errorf("the lost pages are not listed as written, among %d ranges", n)
		}
		write("again", size)
		must.Succeed(t, read(size))
	})
}

func TestARestoredBlobThatLacksBytesCanBeUploadedAgainInBlocks(t *testing.T) {
	const size = 128 << 10
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, blobs, backups, content := t.Context(), c.ClientsVia("n2", cluster.NoRetries).Blobs, c.Backups(nil), bytes.Repeat([]byte("p"), size)
		upload := func(container string, ids ...string) {
			scan := blobs.ServiceClient().NewContainerClient(container).NewBlockBlobClient("scan")
			for _, id := range ids {
				must.Get(scan.StageBlock(ctx, id, streaming.NopCloser(bytes.NewReader(content)), nil))
			}
			must.Get(scan.CommitBlockList(ctx, []string{"AAAA", "AAAB"}, nil))
		}
		must.Get(blobs.CreateContainer(ctx, "scans", nil))
		upload("scans", "AAAA", "AAAB")
		a := must.Get(backups.Create(t))
		must.Succeed(t, a.EditLatest(ctx, func(length int64) int64 { return length - size/2 }, func(*catalog.Entry) {}))

		err := backups.Restore(ctx, a, backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "scans", As: "again"})
		if err == nil || !strings.Contains(err.Error(), "/scans/scan") {
			t.Fatalf("the restore gives %v", err)
		}
		got := make([]byte, 2*size)
		if _, err := blobs.DownloadBuffer(ctx, "again", "scan", got, nil); err == nil {
			t.Error("the lost block can be read")
		}
		upload("again", "AAAA", "AAAB")
		if must.Get(blobs.DownloadBuffer(ctx, "again", "scan", got, nil)); !bytes.Equal(got, bytes.Repeat(content, 2)) {
			t.Error("the blob has other bytes")
		}
	})
}

func TestAPruneLeavesTheLastBackupFromBeforeEachLoss(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, blobs, backups := t.Context(), c.Clients().Blobs, c.Backups(nil)
		must.Get(blobs.CreateContainer(ctx, "scans", nil))
		must.Get(blobs.UploadBuffer(ctx, "scans", "unlucky", make([]byte, 100_000), nil))
		a := must.Get(backups.Create(t))
		backUp := func() backup.ID {
			time.Sleep(time.Second) // The time is virtual.
			must.Get(backup.Create(ctx, backups.Cluster, a))
			all := must.Get(a.List(ctx))
			return all[len(all)-1].ID
		}
		lose := func(a *backup.Archive) {
			must.Succeed(t, a.EditLatest(ctx, func(length int64) int64 { return min(length, 50_000) }, func(*catalog.Entry) {}))
		}
		prune := func(removed int, beforeLoss ...backup.ID) {
			t.Helper()
			if pruned := must.Get(a.Prune(ctx, 1, nil)); len(pruned.Backups) != removed || !slices.Equal(pruned.BeforeLoss, beforeLoss) {
				t.Fatalf("the prune says %+v, want %d removed and %v left", pruned, removed, beforeLoss)
			}
			must.Get(backup.Verify(ctx, backups.Workers, a, beforeLoss[0]))
		}
		whole := backUp()
		for range 2 {
			backUp()
			lose(a)
			prune(1, whole)
		}

		// A restore marks the bytes as lost.
		whole = backUp()
		hollow := must.Get(backups.Create(t))
		lose(hollow)
		if backups.Restore(ctx, hollow, backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "scans", As: "again"}) == nil {
			t.Fatal("the restore names no loss")
		}
		backUp()
		prune(2, whole)
		backUp()
		prune(1, whole)
	})
}

// Each new cluster gives the container the same generation, as one does whose catalog has been put back.
func TestAPruneTellsApartTheLossesThatRestoresHaveMarkedInOneBlob(t *testing.T) {
	const size = 128 << 10
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		ctx, blobs := t.Context(), c.Clients().Blobs
		must.Get(blobs.CreateContainer(ctx, "scans", nil))
		log := blobs.ServiceClient().NewContainerClient("scans").NewAppendBlobClient("log")
		must.Get(log.Create(ctx, nil))
		for range 3 {
			must.Get(log.AppendBlock(ctx, streaming.NopCloser(bytes.NewReader(make([]byte, size))), nil))
		}
		hollow := must.Get(c.Backups(nil).Create(t))
		loseBlock := func() *backup.Archive {
			must.Succeed(t, hollow.EditLatest(ctx, func(length int64) int64 { return length - size }, func(*catalog.Entry) {}))
			backups := c.StartAnother(harness.Options{Racks: 3}).Backups(nil)
			if err := backups.Restore(ctx, hollow, backup.Selection{}); err == nil || !strings.Contains(err.Error(), "/scans/log") {
				t.Fatalf("the restore gives %v", err)
			}
			return must.Get(backups.Create(t))
		}
		first, second := loseBlock(), loseBlock()
		if !must.Get(second.HasLostMoreThan(ctx, first)) {
			t.Error("a backup that lacks two blocks stands in for one that lacks one")
		}
	})
}
