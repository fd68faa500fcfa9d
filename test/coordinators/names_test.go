package coordinators

import (
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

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
	c.JSON(nil, "coordinator", "recover", "--accept-data-loss")
	forceSealsUntilServing(c)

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
