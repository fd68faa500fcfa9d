package sites_test

import (
	"testing"

	"strake/test/harness"
	"strake/test/must"
)

func TestABlobOfVeryManyPiecesReachesTheSecondaryWithItsSnapshot(t *testing.T) {
	withPair(t, func(p *pair) {
		p.link()
		must.Succeed(p, p.primary.StageLargeBlob("scans", "large")())
		blobs := p.primary.Clients().Blobs
		snapshot := *must.Get(blobs.ServiceClient().NewContainerClient("scans").NewBlobClient("large").CreateSnapshot(p.Context(), nil)).Snapshot
		p.awaitSync()
		harness.ExpectLargeBlob(p.T, secondaryName(p.secondary), "scans", "large", "")
		must.Get(blobs.UploadBuffer(p.Context(), "scans", "large", []byte("replaced"), nil))
		p.awaitSync()
		harness.ExpectLargeBlob(p.T, secondaryName(p.secondary), "scans", "large", snapshot)
	})
}
