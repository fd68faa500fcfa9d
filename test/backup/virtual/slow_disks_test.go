package virtual_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"strake/internal/admin"
	"strake/internal/backup"
	"strake/internal/object/catalog"
	"strake/test/harness"
	"strake/test/must"
)

func TestSmallBlobsAreRestoredOnSlowDisks(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		const count = 70 // More than one batch has.
		ctx, blobs, backups := t.Context(), c.Clients().Blobs, c.Backups(nil)
		content := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, 8<<10+n) }
		must.Get(blobs.CreateContainer(ctx, "scans", nil))
		for n := range count {
			must.Get(blobs.UploadBuffer(ctx, "scans", fmt.Sprint(n), content(n), nil))
		}
		a := must.Get(backups.Create(t))
		for _, id := range c.IDs(admin.Extent) {
			c.Disk(id).SetLatency(120 * time.Millisecond)
		}
		must.Succeed(t, backups.Restore(ctx, a, backup.Selection{Service: catalog.Containers, Account: c.Account, Name: "scans", As: "again"}))
		for n := range count {
			body := must.Get(blobs.DownloadStream(ctx, "again", fmt.Sprint(n), nil)).Body
			if got, err := io.ReadAll(body); !bytes.Equal(got, content(n)) {
				t.Errorf("blob %d reads as %d bytes, %.10q: %v", n, len(got), got, err)
			}
			must.Succeed(t, body.Close())
		}
	})
}
