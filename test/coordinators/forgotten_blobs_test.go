package coordinators

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

	"strake/internal/admin"
	"strake/internal/stream"
	"strake/test/cluster"
	"strake/test/must"
)

// recoverFromBehind has c3 miss what meanwhile does, and then recovers the cluster from it.
func recoverFromBehind(c *cluster.Cluster, meanwhile func()) {
	coordinators := c.IDs(admin.Coordinator)
	c.Restart(coordinators...) // So that each has all there is.
	c.AwaitHealthy()
	c.Kill("c3")
	c.AwaitStatus("a leader", (*admin.Status).Serving)
	meanwhile()
	c.Wipe("c1", "c2")
	c.StartNodes(coordinators...)
	c.Await("the recovery", func() error {
		_, err := c.Run("coordinator", "recover", "--accept-data-loss", "--keep-access")
		return err
	})
	forceSealsUntilServing(c)
}

func startWithScans(t *testing.T) (*cluster.Cluster, *azblob.Client) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3, NodesPerRack: 1})
	c.JSON(nil, "balancer", "off")
	blobs := c.Clients().Blobs
	must.Get(blobs.CreateContainer(t.Context(), "scans", nil))
	return c, blobs
}

func randomBytes(length int) []byte {
	content := make([]byte, length)
	rand.Read(content)
	return content
}

func TestARecoveryKeepsNoBlobWithoutItsBytesAndNoWriteAfterOne(t *testing.T) {
	c, blobs := startWithScans(t)
	ctx, names, content := t.Context(), []string{"a", "b", "c", "d", "e", "f"}, randomBytes(24<<20)
	must.Get(blobs.UploadBuffer(ctx, "scans", names[0], content, nil))
	recoverFromBehind(c, func() {
		for _, name := range names[1:] {
			must.Get(blobs.UploadBuffer(ctx, "scans", name, content, nil))
		}
	})
	c.Restart(c.IDs(admin.Extent)...) // A node may remember where a forgotten extent is.
	forceSealsUntilServing(c)
	listed := must.Get(blobs.NewListBlobsFlatPager("scans", nil).NextPage(ctx)).Segment.BlobItems
	for i, item := range listed {
		got := make([]byte, len(content))
		if _, err := blobs.DownloadBuffer(ctx, "scans", *item.Name, got, nil); *item.Name != names[i] || !bytes.Equal(got, content) {
			t.Fatalf("blob %d of %d is %s, and reads with %v", i, len(listed), *item.Name, err)
		}
	}
	if len(listed) == 0 {
		t.Error("a blob that the survivor knew of has gone")
	}
}

func TestACopyThatSurvivesARecoveryKeepsItsExtents(t *testing.T) {
	c, blobs := startWithScans(t)
	ctx, at := t.Context(), c.Locate("blob", "scans", "m")
	c.JSON(nil, "range", "split", at.Range, "--at", at.Key)
	must.Get(blobs.UploadBuffer(ctx, "scans", "source", randomBytes(4<<20), nil))
	must.Get(blobs.UploadBuffer(ctx, "scans", "any", nil, nil))
	set := stream.SetID(must.Get(strconv.ParseUint(c.Locate("blob", "scans", "copy").Range, 10, 64)))
	extentsOfBlobs := func() (ids []stream.ExtentID) {
		for _, e := range must.Get(stream.Preview.Call(ctx, c.Admin.Leader, set)).Extents {
			if e.Kind == stream.Blobs {
				ids = append(ids, e.ID)
			}
		}
		return ids
	}
	scans, own := blobs.ServiceClient().NewContainerClient("scans"), extentsOfBlobs()
	var linked []stream.ExtentID
	recoverFromBehind(c, func() {
		must.Get(scans.NewBlobClient("copy").StartCopyFromURL(ctx, scans.NewBlobClient("source").URL(), nil))
		linked = slices.DeleteFunc(extentsOfBlobs(), func(id stream.ExtentID) bool { return slices.Contains(own, id) })
	})
	_, err := scans.NewBlobClient("copy").GetProperties(ctx, nil)
	if !bloberror.HasCode(err, bloberror.BlobNotFound) && !slices.Contains(extentsOfBlobs(), linked[0]) {
		t.Errorf("the copy is there (%v), and its range does not list extent %d", err, linked[0])
	}
}

func TestOldOwnersCanBeFencedWithoutALeader(t *testing.T) {
	c, blobs := startWithScans(t)
	must.Get(blobs.UploadBuffer(t.Context(), "scans", "before", nil, nil))
	c.Kill(c.IDs(admin.Coordinator)...)
	unfenced := c.Admin.Recovery().FenceOldWriters(t.Context(), 1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := blobs.UploadBuffer(ctx, "scans", "after", nil, nil); err == nil || len(unfenced) > 0 {
		t.Errorf("a write got %v, and %v are not fenced", err, unfenced)
	}
}
