package blob_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/service"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

func TestProtection(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	c.JSON(nil, "account", "protect", c.Account, "--versioning", "--keep-blobs", "7d", "--keep-containers", "7d", "--permanent-delete")
	for name, test := range map[string]func(*fixture){
		"Versions":   testAMistakeIsUndoneFromAVersion,
		"Access":     testVersionsNeedPermissionsOfTheirOwn,
		"Purges":     testAPermanentDeleteObeysItsConditions,
		"Archive":    testOnlyTheCurrentVersionLeavesTheArchiveTier,
		"Containers": testADeletedContainerIsRestoredWhole,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newFixture(t, c))
		})
	}
}

func (f *fixture) currentVersion(client *blob.Client) *blob.Client {
	return must.Get(client.WithVersionID(*must.Get(client.GetProperties(f.Context(), nil)).VersionID))
}

func (f *fixture) listAll() []*container.BlobItem {
	include := container.ListBlobsInclude{Versions: true, Deleted: true, Snapshots: true}
	return must.Get(f.container.NewListBlobsFlatPager(&container.ListBlobsFlatOptions{Include: include}).NextPage(f.Context())).Segment.BlobItems
}

func testAMistakeIsUndoneFromAVersion(f *fixture) {
	good := random(5 * mib)
	client := f.put("b", good)
	first := f.currentVersion(client)
	f.put("b", []byte("mistake"))
	f.ok(client.Delete(f.Context(), nil))
	f.ok(first.Delete(f.Context(), nil))
	f.refused(errorOf(first.GetProperties(f.Context(), nil)), bloberror.BlobNotFound)
	if all := f.listAll(); len(all) != 2 || !*all[0].Deleted || *all[0].Properties.RemainingRetentionDays != 6 || all[1].IsCurrentVersion != nil {
		f.Fatalf("listed %d entries, the first %+v", len(all), all[0])
	}

	f.ok(client.Undelete(f.Context(), nil))
	f.ok(client.StartCopyFromURL(f.Context(), first.URL(), nil))
	f.expect(client, good)
	if all := f.listAll(); len(all) != 3 || !*all[2].IsCurrentVersion {
		f.Errorf("listed %d entries", len(all))
	}
}

func testVersionsNeedPermissionsOfTheirOwn(f *fixture) {
	f.ok(f.container.SetAccessPolicy(f.Context(), &container.SetAccessPolicyOptions{Access: new(container.PublicAccessTypeContainer)}))
	version := "/b?" + must.Get(url.Parse(f.currentVersion(f.put("b", []byte("old"))).URL())).RawQuery + "&"
	f.put("b", []byte("new"))
	signed := func(permissions string) string { return f.signature("b", permissions, time.Hour) }
	for _, tc := range []struct {
		method, path string
		want         int
	}{
		{"GET", version, http.StatusNotFound},
		{"GET", "?restype=container&comp=list&include=versions", http.StatusNotFound},
		{"GET", version + signed("r"), http.StatusOK},
		{"PUT", version + "comp=metadata&" + signed("w"), http.StatusBadRequest},
		{"DELETE", version + signed("d"), http.StatusForbidden},
		{"DELETE", "/b?" + signed("x"), http.StatusForbidden},
		{"DELETE", version + "deletetype=permanent&" + signed("y"), http.StatusConflict},
		{"DELETE", version + signed("x"), http.StatusAccepted},
		{"DELETE", version + "deletetype=permanent&" + signed("dx"), http.StatusForbidden},
		{"DELETE", version + "deletetype=permanent&" + signed("y"), http.StatusAccepted},
	} {
		if status, code := f.send(tc.method, tc.path, ""); status != tc.want {
			f.Errorf("%s %s gave %d %s", tc.method, tc.path, status, code)
		}
	}
	if all := f.listAll(); len(all) != 1 {
		f.Errorf("%d entries are left", len(all))
	}
}

func testOnlyTheCurrentVersionLeavesTheArchiveTier(f *fixture) {
	earlier := f.currentVersion(f.put("b", []byte("first")))
	current := f.currentVersion(f.put("b", []byte("second")))
	for _, version := range []*blob.Client{earlier, current} {
		f.ok(version.SetTier(f.Context(), blob.AccessTierArchive, nil))
	}
	_, err := earlier.SetTier(f.Context(), blob.AccessTierHot, nil)
	f.refused(err, bloberror.BlobArchived)
	f.ok(current.SetTier(f.Context(), blob.AccessTierHot, nil))
	copied := f.put("copy", nil)
	_, err = copied.StartCopyFromURL(f.Context(), earlier.URL(), &blob.StartCopyFromURLOptions{Tier: new(blob.AccessTierArchive)})
	f.refused(err, bloberror.BlobArchived)
	f.ok(copied.StartCopyFromURL(f.Context(), earlier.URL(), &blob.StartCopyFromURLOptions{Tier: new(blob.AccessTierHot)}))
	f.expect(copied, []byte("first"))
}

func (f *fixture) deletedContainers() []*service.ContainerItem {
	options := &service.ListContainersOptions{Prefix: &f.name, Include: service.ListContainersInclude{Deleted: true}}
	return must.Get(f.Blobs.NewListContainersPager(options).NextPage(f.Context())).ContainerItems
}

func testADeletedContainerIsRestoredWhole(f *fixture) {
	data := random(mib)
	client := f.put("b", data)
	f.ok(f.container.Delete(f.Context(), nil))
	f.refused(errorOf(client.GetProperties(f.Context(), nil)), bloberror.ContainerNotFound)
	f.ok(f.container.Restore(f.Context(), *f.deletedContainers()[0].Version, nil))
	for _, id := range f.cluster.IDs(admin.Frontend) {
		f.expect(f.cluster.ClientsVia(id, cluster.QuickRetries).Blobs.ServiceClient().NewContainerClient(f.name).NewBlobClient("b"), data)
	}
}

func TestSoftDeleteIsSetThroughTheServiceProperties(t *testing.T) {
	t.Parallel()
	f := newFixture(t, cluster.Start(t, cluster.Options{Racks: 3}))
	policy := &service.RetentionPolicy{Enabled: new(true), Days: new(int32(3))}
	f.ok(f.Blobs.ServiceClient().SetProperties(t.Context(), &service.SetPropertiesOptions{DeleteRetentionPolicy: policy}))
	_, err := f.Blobs.ServiceClient().SetProperties(t.Context(), &service.SetPropertiesOptions{DeleteRetentionPolicy: &service.RetentionPolicy{}})
	f.refused(err, bloberror.InvalidXMLDocument)
	client := f.put("b", []byte("data"))
	f.ok(client.Delete(t.Context(), nil))
	f.ok(client.Undelete(t.Context(), nil))
	f.expect(client, []byte("data"))

	elsewhere := f.cluster.ClientsVia(f.cluster.IDs(admin.Frontend)[1], cluster.QuickRetries)
	shown := must.Get(f.cluster.Run("account", "protect", f.cluster.Account))
	if days := must.Get(elsewhere.Blobs.ServiceClient().GetProperties(t.Context(), nil)).DeleteRetentionPolicy.Days; *days != 3 || !bytes.Contains([]byte(shown), []byte("3d")) {
		t.Errorf("another front-end says %d days, and strake account:\n%s", *days, shown)
	}
}

// A blob goes through every stage here: a rule makes it a previous version and then soft-deletes
// that, and the collector takes it. A container's blob goes with its container.
func TestWhatIsKeptCountsUntilItExpiresAndThenItsSpaceComesBack(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	c.JSON(nil, "account", "protect", c.Account, "--versioning", "--keep-blobs", "1s", "--keep-containers", "1s")
	f, doomed := newFixture(t, c), newFixture(t, c)
	holds := func(least, most int64) func() error {
		return func() error {
			var listed struct {
				Usage map[string]struct{ Bytes int64 }
			}
			if c.JSON(&listed, "account", "list"); listed.Usage[c.Account].Bytes < least || listed.Usage[c.Account].Bytes > most {
				return fmt.Errorf("it holds %d bytes", listed.Usage[c.Account].Bytes)
			}
			return nil
		}
	}
	spared := f.put("spared", []byte("data"))
	for range 3 {
		f.put("logs/b", random(8*mib))
	}
	doomed.put("b", random(8*mib))
	c.Await("versions to count", holds(32*mib, 40*mib))

	f.ok(doomed.container.Delete(t.Context(), nil))
	if _, err := c.Run("account", "expire", c.Account, "absent/logs/", "--blobs-after", "1s"); err == nil || !strings.Contains(err.Error(), "no container absent") {
		t.Errorf("a rule for a missing container: %v", err)
	}
	c.JSON(nil, "account", "expire", c.Account, f.name+"/logs/", "--blobs-after", "1s", "--versions-after", "1s")
	c.Await("everything to expire", func() error {
		if len(f.listAll()) != 1 || len(doomed.deletedContainers()) != 0 {
			return errors.New("something is still listed")
		}
		return nil
	})
	c.Await("the space to come back", holds(0, mib))
	f.expect(spared, []byte("data"))
}

func testAPermanentDeleteObeysItsConditions(f *fixture) {
	old := f.currentVersion(f.put("b", []byte("old")))
	etag := string(*must.Get(old.GetProperties(f.Context(), nil)).ETag)
	f.put("b", []byte("new"))
	f.ok(old.Delete(f.Context(), nil))
	path := "/b?" + must.Get(url.Parse(old.URL())).RawQuery + "&deletetype=permanent&" + f.signature("b", "y", time.Hour)
	if status, _ := f.send("DELETE", path, "", "If-Match", `"0x1"`); status != http.StatusPreconditionFailed {
		f.Errorf("another ETag got %d", status)
	}
	if status, _ := f.send("DELETE", path, "", "If-Match", etag); status != http.StatusAccepted {
		f.Errorf("its own ETag got %d", status)
	}
}
