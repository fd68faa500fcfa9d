package sites_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/lease"

	"strake/test/must"
)

func TestTheLeaseOfUncommittedBlocksOutlastsAFailover(t *testing.T) {
	withPair(t, func(p *pair) {
		p.link()
		for name, seconds := range map[string]int32{"for good": -1, "for a minute": 60} {
			staged := own(p.primary).Blobs.ServiceClient().NewContainerClient("scans").NewBlockBlobClient(name)
			must.Get(staged.StageBlock(p.Context(), "AAAA", streaming.NopCloser(strings.NewReader("block")), nil))
			must.Get(must.Get(lease.NewBlobClient(staged, nil)).AcquireLease(p.Context(), seconds, nil))
		}
		must.Succeed(p, p.FailOver(p.Context()))
		p.reverse()
		p.awaitSync()
		p.expectStatus("a write within the minute", http.StatusPreconditionFailed)(nil, p.put(own(p.primary), "for a minute", nil))
		time.Sleep(90 * time.Second) // The time is virtual.
		must.Succeed(p, p.put(own(p.primary), "for a minute", nil))
		p.expectStatus("a write without the lease", http.StatusPreconditionFailed)(nil, p.put(own(p.primary), "for good", nil))
	})
}
