package coordinators

import (
	"slices"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

// The survivor has missed a split of the catalog's range, so a container is forgotten that a front-end has cached.
func TestNoWriteGoesToAContainerThatARecoveryHasForgotten(t *testing.T) {
	c, _ := startFive(t)
	ctx := t.Context()
	c.Restart(all...) // So that each has all there is.
	c.AwaitHealthy()
	c.Kill("c5")
	at := c.Locate("blob", "ledger", "before")
	c.JSON(nil, "range", "split", at.Range, "--at", at.Key)
	blobs := c.Clients().Blobs
	must.Get(blobs.CreateContainer(ctx, "forgotten", nil))
	must.Get(blobs.UploadBuffer(ctx, "forgotten", "early", nil, nil))
	c.Wipe("c1", "c2", "c3", "c4")
	c.StartNodes(all...)
	checkWaiting(t, c, "c1, c2, c3, c4 have lost their disks")
	c.JSON(nil, "coordinator", "recover", "--accept-data-loss", "--keep-access")
	forceSealsUntilServing(c)
	checkWritesAgreeWithTheCatalog(t, blobs)
}

// Every replica of the catalog's log is lost, while a front-end that has cached a container runs on.
func TestNoWriteGoesToAContainerThatAForcedSealHasForgotten(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 5})
	must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "forgotten", nil))
	at := c.Locate("blob", "forgotten", "early")
	others := slices.DeleteFunc(c.IDs(admin.Frontend), func(id string) bool { return id == at.Owner || slices.Contains(at.LogReplicas, id) })
	blobs := c.ClientsVia(others[0], cluster.QuickRetries).Blobs
	must.Get(blobs.UploadBuffer(t.Context(), "forgotten", "early", nil, nil))
	c.Pause(append(at.LogReplicas, at.Owner)...)
	c.Kill(at.Owner)
	c.Wipe(at.LogReplicas...)
	c.StartNodes(slices.Compact(slices.Sorted(slices.Values(append(at.LogReplicas, at.Owner))))...)
	c.AwaitStatus("the verdict to tell of the wait", causedBy("seal-waiting"))
	began := time.Now()
	c.AwaitStatus("the range to be served", func(s *admin.Status) bool {
		if causedBy("seal-waiting")(s) {
			c.JSON(nil, "extent", "force-seal", "--accept-data-loss", "--keep-access")
		} else if !s.Serving() && time.Since(began) > 10*time.Second { // A hedge has left later records on other nodes.
			_, _ = c.Run("range", "reopen", at.Range, "--accept-data-loss", "--keep-access")
		}
		return s.Serving()
	})
	checkWritesAgreeWithTheCatalog(t, blobs)
}

func checkWritesAgreeWithTheCatalog(t *testing.T, blobs *azblob.Client) {
	ctx := t.Context()
	_, writeErr := blobs.UploadBuffer(ctx, "forgotten", "late", nil, nil)
	_, lookUpErr := blobs.ServiceClient().NewContainerClient("forgotten").GetProperties(ctx, nil)
	t.Logf("the container is forgotten: %t", lookUpErr != nil)
	if bloberror.HasCode(lookUpErr, bloberror.ContainerNotFound) {
		if !bloberror.HasCode(writeErr, bloberror.ContainerNotFound) {
			t.Errorf("a write to a container that does not exist said %v", writeErr)
		}
		must.Get(blobs.CreateContainer(ctx, "forgotten", nil))
	} else {
		must.Succeed(t, writeErr)
	}
	must.Get(blobs.UploadBuffer(ctx, "forgotten", "late", nil, nil))
	must.Get(blobs.DeleteContainer(ctx, "forgotten", nil))
}
