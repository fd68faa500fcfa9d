package virtual_test

import (
	"testing"

	"strake/internal/backup"
	"strake/internal/format"
	"strake/test/harness"
	"strake/test/must"
)

func TestABlobOfVeryManyPiecesIsRestoredWithItsSnapshot(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, source *harness.Cluster) {
		ctx := t.Context()
		must.Get(source.Clients().Blobs.CreateContainer(ctx, "scans", nil))
		must.Succeed(t, source.StageLargeBlob("scans", "large")())
		snapshot := *must.Get(source.Clients().Blobs.ServiceClient().NewContainerClient("scans").NewBlobClient("large").CreateSnapshot(ctx, nil)).Snapshot
		a := must.Get(source.Backups(nil).Create(t))

		target := source.StartAnother(harness.Options{Racks: 3})
		must.Succeed(t, target.Backups(nil).Restore(ctx, a, backup.Selection{}))
		harness.ExpectLargeBlob(t, target.Clients(), "scans", "large", "")
		must.Get(target.Clients().Blobs.UploadBuffer(ctx, "scans", "large", []byte("replaced"), nil))
		harness.ExpectLargeBlob(t, target.Clients(), "scans", "large", snapshot)
	})
}

func TestBlocksOfVeryManyPiecesFromBeforeAnUpgradeAreCommittedAfterIt(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3, Format: format.V8}, func(t *testing.T, c *harness.Cluster) {
		must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "scans", nil))
		commit := c.StageLargeBlob("scans", "large")
		wantError(t, "BlobTooFragmented", commit())
		must.Get(c.Admin.Finalize(t.Context()))
		c.Await("the commit", commit)
		harness.ExpectLargeBlob(t, c.Clients(), "scans", "large", "")
	})
}
