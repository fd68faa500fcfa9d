package blob_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/to"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/lease"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/service"

	"strake/test/must"
)

// These tests send and read as Microsoft's .NET SDKs do.

// textOf returns the body of an answer as it was sent.
func (f *fixture) textOf(method, address, content string) string {
	request := must.Get(http.NewRequestWithContext(f.Context(), method, address, strings.NewReader(content)))
	request.Header.Set("Content-Type", "multipart/mixed; boundary=b")
	answer := must.Get(f.HTTP.Do(request))
	defer answer.Body.Close()
	return string(must.Get(io.ReadAll(answer.Body)))
}

func testTheLastPageHasAMarkerWithoutAnEndTag(f *fixture) {
	f.put("a", nil)
	f.put("b", nil)
	blobs := f.container.URL() + "?restype=container&comp=list&" + f.signature("", "l", time.Hour)
	containers := must.Get(f.Blobs.ServiceClient().GetSASURL(sas.AccountResourceTypes{Service: true}, sas.AccountPermissions{List: true}, time.Now().Add(time.Hour), nil))
	for address, ending := range map[string]string{
		blobs: "<NextMarker />", blobs + "&maxresults=1": "</NextMarker>", containers + "&comp=list&prefix=" + f.name: "<NextMarker />",
	} {
		if got := f.textOf("GET", address, ""); !strings.HasSuffix(got, ending+"</EnumerationResults>") {
			f.Errorf("a page that should end in %s is %s", ending, got)
		}
	}
}

func (f *fixture) batchOf(requests ...string) string {
	var parts strings.Builder
	for _, request := range requests {
		parts.WriteString("--b\r\nContent-Type: application/http\r\n\r\n" + request + "\r\n\r\n\r\n")
	}
	return f.textOf("POST", f.container.URL()+"?restype=container&comp=batch&"+f.accountSignature(), parts.String()+"--b--\r\n")
}

func testARefusalInABatchCanBeReadByCharacters(f *fixture) {
	absent := fmt.Sprintf("DELETE /%s/absent?%s HTTP/1.1", f.name, f.accountSignature())
	text := f.batchOf(absent, absent+"\r\nx-ms-delete-snapshots: größer") // The second refusal quotes that.
	heads := regexp.MustCompile(`Content-Length: (\d+)\r\n\r\n`).FindAllStringSubmatchIndex(text, -1)
	if len(heads) != 2 || !strings.Contains(text, "gr&#246;&#223;er") {
		f.Fatalf("the answer is %s", text)
	}
	for _, at := range heads {
		if next := string([]rune(text[at[1]:])[must.Get(strconv.Atoi(text[at[2]:at[3]])):]); !strings.HasPrefix(next, "--batchresponse_") {
			f.Errorf("a refusal is followed by %q", next)
		}
	}
}

func testABatchsPathsNeedNoFirstSlash(f *fixture) {
	for _, start := range []string{f.cluster.Account + "/", ""} {
		client := f.put("old", nil)
		f.batchOf(fmt.Sprintf("DELETE %s%s/old?%s HTTP/1.1", start, f.name, f.accountSignature()))
		f.refused(errorOf(client.GetProperties(f.Context(), nil)), bloberror.BlobNotFound)
	}
}

func testABlobTriggerIsToldToScan(f *fixture) {
	logging := &service.Logging{Version: to.Ptr("1.0"), Read: to.Ptr(false), Write: to.Ptr(true), Delete: to.Ptr(false), RetentionPolicy: &service.RetentionPolicy{Enabled: to.Ptr(false)}}
	f.refused(errorOf(f.Blobs.ServiceClient().SetProperties(f.Context(), &service.SetPropertiesOptions{Logging: logging})), bloberror.InsufficientAccountPermissions)
}

func testUncommittedBlocksCanBeLeased(f *fixture) {
	ctx, client := f.Context(), f.container.NewBlockBlobClient("b")
	f.ok(client.StageBlock(ctx, "AAAA", body([]byte("pears")), nil))
	id := must.Get(must.Get(lease.NewBlobClient(client, nil)).AcquireLease(ctx, -1, nil)).LeaseID
	listed := must.Get(f.container.NewListBlobsFlatPager(&container.ListBlobsFlatOptions{Include: container.ListBlobsInclude{UncommittedBlobs: true}}).NextPage(ctx))
	if state := listed.Segment.BlobItems[0].Properties.LeaseState; state == nil || *state != lease.StateTypeLeased {
		f.Error("the blob is not listed as leased")
	}
	f.refused(errorOf(client.CommitBlockList(ctx, []string{"AAAA"}, nil)), bloberror.LeaseIDMissing)
	f.ok(client.CommitBlockList(ctx, []string{"AAAA"}, &blockblob.CommitBlockListOptions{
		AccessConditions: &blob.AccessConditions{LeaseAccessConditions: &blob.LeaseAccessConditions{LeaseID: id}},
	}))
	f.expect(client.BlobClient(), []byte("pears"))
	f.refused(errorOf(client.Delete(ctx, nil)), bloberror.LeaseIDMissing)
}
