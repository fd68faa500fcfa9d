package coordinators

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/known"
	"strake/test/must"
)

func TestABlobIsCopiedIntoAnotherRangeWithoutALeader(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3, Memory: "128MiB"})
	c.JSON(nil, "balancer", "off")
	blobs, content := c.Clients().Blobs, make([]byte, 100<<10)
	must.Get(rand.Read(content))
	must.Get(blobs.CreateContainer(t.Context(), "scans", nil))
	at := c.Locate("blob", "scans", "middle")
	c.JSON(nil, "range", "split", at.Range, "--at", at.Key)
	for _, name := range []string{"early", "other"} {
		must.Get(blobs.UploadBuffer(t.Context(), "scans", name, content, nil))
	}
	c.Kill(c.IDs(admin.Coordinator)...)

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	scans := c.Clients().Blobs.ServiceClient().NewContainerClient("scans")
	_, err := scans.NewBlobClient("recent").StartCopyFromURL(ctx, scans.NewBlobClient("early").URL(), nil)
	if refusal, ok := errors.AsType[*azcore.ResponseError](err); ok && refusal.StatusCode < http.StatusInternalServerError {
		t.Fatal(err)
	}
	known.Bug(t, "small-hangs", err)
}
