package blob_test

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"strake/test/must"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/pageblob"
)

// These are small things that Azure does, and that clients or their own tests depend on.

func testErrorCodesAreAzures(f *fixture) {
	f.put("b", []byte("old"))
	f.ok(f.container.NewPageBlobClient("disk").Create(f.Context(), pageBytes, nil))
	future := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
	for _, tc := range []struct {
		method, path string
		headers      []string
		want         string
	}{
		{"GET", "?restype=container&comp=list&endBefore=m", nil, "OperationNotSupportedWithFeatureMissing"},
		{"PUT", "/b?comp=copy&copyid=none", []string{"x-ms-copy-action", "abort"}, "InvalidQueryParameterValue"},
		{"PUT", "/b?comp=snapshot&snapshot=2020-01-01T00:00:00Z", nil, "InvalidQueryParameterValue"},
		{"DELETE", "/b?", []string{"x-ms-access-tier-if-modified-since", future}, "AccessTierChangeTimeConditionNotMet"},
		{"PUT", "/disk?comp=page", []string{"x-ms-page-write", "clear", "x-ms-range", "bytes=0-511", "x-ms-if-sequence-number-le", "-1"}, "InvalidInput"},
		{"PUT", "/disk?comp=page", []string{"x-ms-page-write", "clear", "x-ms-range", "bytes=-512"}, "InvalidHeaderValue"},
		{"GET", "/b?", []string{"x-ms-range", "bytes=0--1"}, ""}, // The Java SDK asks this of an empty blob.
	} {
		if _, code := f.send(tc.method, tc.path+"&"+f.signature("", "racwdl", time.Hour), "", tc.headers...); code != tc.want {
			f.Errorf("%+v gave %q", tc, code)
		}
	}
}

func testPageRangesAreWholePages(f *fixture) {
	client := f.container.NewPageBlobClient("disk")
	f.ok(client.Create(f.Context(), 4*pageBytes, nil))
	f.ok(client.UploadPages(f.Context(), body(random(4*pageBytes)), blob.HTTPRange{Count: 4 * pageBytes}, nil))
	pager := client.NewGetPageRangesPager(&pageblob.GetPageRangesOptions{Range: blob.HTTPRange{Offset: pageBytes + 1, Count: pageBytes}})
	if got := must.Get(pager.NextPage(f.Context())).PageRange[0]; *got.Start != pageBytes || *got.End != 3*pageBytes-1 {
		f.Errorf("got %d to %d", *got.Start, *got.End)
	}
}

func testTagsComeBackInOrder(f *fixture) {
	if status, code := f.send("PUT", "/b?"+f.signature("", "wt", time.Hour), "", "x-ms-blob-type", "BlockBlob", "x-ms-tags", "b=1&a=1&C=1"); code != "" {
		f.Fatal(status, code)
	}
	var names []string
	for _, tag := range must.Get(f.container.NewBlobClient("b").GetTags(f.Context(), nil)).BlobTagSet {
		names = append(names, *tag.Key)
	}
	if !slices.Equal(names, []string{"C", "a", "b"}) {
		f.Errorf("got %q", names)
	}
}

func testUncommittedBlocksHaveADate(f *fixture) {
	const id = "AAAA"
	client := f.container.NewBlockBlobClient("b")
	f.ok(client.StageBlock(f.Context(), id, body(random(1)), nil))
	commitIfModifiedSince := func(since time.Time) error {
		conditions := &blob.AccessConditions{ModifiedAccessConditions: &blob.ModifiedAccessConditions{IfModifiedSince: &since}}
		return errorOf(client.CommitBlockList(f.Context(), []string{id}, &blockblob.CommitBlockListOptions{AccessConditions: conditions}))
	}
	f.refused(commitIfModifiedSince(time.Now().Add(time.Hour)), bloberror.ConditionNotMet)
	f.ok(nil, commitIfModifiedSince(time.Now().Add(-time.Hour)))
}

// Where the host names the account, each account has a host of its own.
func testASourceMayBeAtAnotherAccountsHost(f *fixture) {
	const domain = ".blob.strake.example"
	f.put("source", []byte("data"))
	signature := f.signature("", "rw", time.Hour)
	for source, want := range map[string]int{
		f.cluster.Account + "-secondary" + domain: http.StatusAccepted,
		"stranger" + domain:                       http.StatusForbidden,
		f.cluster.Account + ".blob.other.example": http.StatusBadRequest,
	} {
		target := strings.Replace(f.container.URL(), "/"+f.cluster.Account, "", 1) + "/copy?" + signature
		request := must.Get(http.NewRequestWithContext(f.Context(), "PUT", target, nil))
		request.Host = f.cluster.Account + domain
		request.Header.Set("x-ms-copy-source", "http://"+source+"/"+f.name+"/source?"+signature)
		response := must.Get(f.HTTP.Do(request))
		response.Body.Close()
		if response.StatusCode != want {
			f.Errorf("copying from %s gave %s", source, response.Status)
		}
	}
}
