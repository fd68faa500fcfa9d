package blob_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/to"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/lease"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/service"
	"golang.org/x/sync/errgroup"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

func testLeases(f *fixture) {
	client := f.put("lock", nil)
	var holders atomic.Int32
	var holder atomic.Pointer[lease.BlobClient]
	var group errgroup.Group
	for range 8 {
		group.Go(func() error {
			contender := must.Get(lease.NewBlobClient(client, nil))
			_, err := contender.AcquireLease(f.Context(), -1, nil)
			if err == nil {
				holders.Add(1)
				holder.Store(contender)
			} else if !bloberror.HasCode(err, bloberror.LeaseAlreadyPresent) {
				return err
			}
			return nil
		})
	}
	f.ok(nil, group.Wait())
	if holders.Load() != 1 {
		f.Fatalf("the lease has %d holders", holders.Load())
	}
	f.refused(errorOf(client.Delete(f.Context(), nil)), bloberror.LeaseIDMissing)
	held := &blob.AccessConditions{LeaseAccessConditions: &blob.LeaseAccessConditions{LeaseID: holder.Load().LeaseID()}}
	f.ok(client.SetMetadata(f.Context(), nil, &blob.SetMetadataOptions{AccessConditions: held}))
	f.ok(holder.Load().BreakLease(f.Context(), nil))
	f.ok(client.Delete(f.Context(), nil))

	onContainer := must.Get(lease.NewContainerClient(f.container, nil))
	f.ok(onContainer.AcquireLease(f.Context(), -1, nil))
	f.refused(errorOf(f.container.Delete(f.Context(), nil)), bloberror.LeaseIDMissing)
	f.ok(onContainer.ReleaseLease(f.Context(), nil))
	f.ok(f.container.Delete(f.Context(), nil))
}

// Another front-end has the old container cached each time.
func testADeletedContainerComesBackEmpty(f *fixture) {
	other := f.cluster.ClientsVia(f.cluster.IDs(admin.Frontend)[1], cluster.QuickRetries).Blobs.ServiceClient().NewContainerClient(f.name)
	f.put("scan", []byte("old"))
	f.expect(other.NewBlobClient("scan"), []byte("old"))
	f.ok(f.container.Delete(f.Context(), nil))
	f.ok(f.container.Create(f.Context(), nil))
	data := random(9 * mib)
	f.ok(other.NewBlockBlobClient("new").Upload(f.Context(), body(data), nil))
	f.refused(errorOf(other.NewBlobClient("scan").GetProperties(f.Context(), nil)), bloberror.BlobNotFound)
	f.expect(f.container.NewBlobClient("new"), data)
	f.ok(f.container.Delete(f.Context(), nil))
	f.refused(errorOf(other.NewBlobClient("new").GetProperties(f.Context(), nil)), bloberror.ContainerNotFound)
}

func testFindingByTags(f *fixture) {
	var want, got []string
	for _, in := range []*fixture{f, newFixture(f.T, f.cluster)} {
		for i := range 6 {
			name := strconv.Itoa(i)
			f.ok(in.put(name, nil).SetTags(f.Context(), map[string]string{"test": f.name, "n": name}, nil))
			if i >= 3 {
				want = append(want, in.name+"/"+name)
			}
		}
	}
	for options := (&service.FilterBlobsOptions{MaxResults: to.Ptr[int32](2)}); options.Marker == nil || *options.Marker != ""; {
		page := must.Get(f.Blobs.ServiceClient().FilterBlobs(f.Context(), `"test" = '`+f.name+`' AND n >= '3'`, options))
		for _, found := range page.Blobs {
			got = append(got, *found.ContainerName+"/"+*found.Name)
		}
		options.Marker = page.NextMarker
	}
	slices.Sort(want)
	if !slices.Equal(got, want) {
		f.Errorf("found %q, want %q", got, want)
	}
}

func testBatch(f *fixture) {
	client := f.put("present", nil)
	builder := must.Get(f.container.NewBatchBuilder())
	f.ok(nil, builder.Delete("absent", nil))
	f.ok(nil, builder.Delete("present", nil))
	results := must.Get(f.container.SubmitBatch(f.Context(), builder, nil)).Responses
	f.refused(results[0].Error, bloberror.BlobNotFound)
	f.ok(nil, results[1].Error)
	f.refused(errorOf(client.GetProperties(f.Context(), nil)), bloberror.BlobNotFound)
}

func testCopySources(f *fixture) {
	data := random(5 * mib)
	source, target := f.put("source", data), f.container.NewBlockBlobClient("target")
	signed := source.URL() + "?" + f.signature("source", "r", time.Hour)
	f.refused(errorOf(target.UploadBlobFromURL(f.Context(), source.URL(), nil)), bloberror.CannotVerifyCopySource)
	f.ok(target.UploadBlobFromURL(f.Context(), signed, nil))
	f.expect(target.BlobClient(), data)

	own, another := f.cluster.With(admin.Frontend)[0].Blob, f.cluster.With(admin.Frontend)[1].Blob
	f.ok(target.StartCopyFromURL(f.Context(), strings.Replace(signed, own, another, 1), nil))
	if shown := *must.Get(target.GetProperties(f.Context(), nil)).CopySource; strings.Contains(shown, "sig=") {
		f.Errorf("readers of the copy are shown %s", shown)
	}

	outside := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { f.Error("an outside URL was fetched") }))
	defer outside.Close()
	address := strings.Replace(signed, own, outside.URL+"/"+f.cluster.Account, 1)
	f.refused(errorOf(target.StartCopyFromURL(f.Context(), address, nil)), bloberror.CannotVerifyCopySource)
	f.refused(errorOf(target.UploadBlobFromURL(f.Context(), address, nil)), bloberror.CannotVerifyCopySource)

	// The right to read and write one blob is no right to read another.
	if _, code := f.send("PUT", "/target?"+f.signature("target", "rw", time.Hour), "", "x-ms-copy-source", source.URL()); code != "CannotVerifyCopySource" {
		f.Errorf("copying with the target's signature gave %q", code)
	}
}

func testUnsupportedFeaturesAreRefused(f *fixture) {
	client, signature := f.put("b", []byte("old")), f.signature("", "racwd", time.Hour)
	if status, code := f.send("POST", "?restype=container&comp=session&"+signature, ""); status != http.StatusBadRequest || code != "FeatureNotEnabled" {
		f.Errorf("Create Session got %d %s", status, code)
	}
	for _, tc := range []struct{ method, query, header string }{
		{"PUT", "comp=expiry", "x-unused"},
		{"POST", "comp=query", "x-unused"},
		{"PUT", "", "x-ms-encryption-scope"},
		{"PUT", "", "x-ms-encryption-key"},
		{"PUT", "comp=metadata", "x-ms-legal-hold"},
		{"PUT", "comp=metadata", "x-ms-immutability-policy-mode"},
	} {
		if _, code := f.send(tc.method, "/b?"+tc.query+"&"+signature, "new", "x-ms-blob-type", "BlockBlob", tc.header, "true"); code != "FeatureNotSupported" {
			f.Errorf("%+v gave %q", tc, code)
		}
	}
	f.expect(client, []byte("old"))
}
