package sites_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"

	"strake/internal/admin"
	"strake/test/must"
)

func TestABlobOfSmallBlocksReachesASecondaryWithSlowDisks(t *testing.T) {
	withPair(t, func(p *pair) {
		const blocks, blockBytes = 64, 8 << 10
		content, blob := noise(blocks*blockBytes), p.primary.Clients().Blobs.ServiceClient().NewContainerClient("scans").NewBlockBlobClient("a")
		var ids []string
		for n := range blocks {
			ids = append(ids, base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%03d", n)))
			must.Get(blob.StageBlock(p.Context(), ids[n], streaming.NopCloser(bytes.NewReader(content[n*blockBytes:][:blockBytes])), nil))
		}
		must.Get(blob.CommitBlockList(p.Context(), ids, nil))
		for _, id := range p.secondary.IDs(admin.Extent) {
			p.secondary.Disk(id).SetLatency(120 * time.Millisecond)
		}
		p.link()
		p.expectBlob(secondaryName(p.secondary), "a", content)
	})
}
