package blob_test

import (
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"regexp"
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

func testAnUncommittedBlobIsListedWithoutProperties(f *fixture) {
	f.ok(f.container.NewBlockBlobClient("b").StageBlock(f.Context(), "AAAA", body(random(1)), nil))
	url := f.container.URL() + "?restype=container&comp=list&include=uncommittedblobs,metadata&" + f.signature("", "l", time.Hour)
	response := must.Get(f.HTTP.Get(url))
	defer response.Body.Close()
	listing := string(must.Get(io.ReadAll(response.Body)))
	if !strings.Contains(listing, "<Name>b</Name>") || regexp.MustCompile("Etag|Last-Modified|Content-Type|Metadata").MatchString(listing) {
		f.Error(listing)
	}
}

func testASignatureCoversABackslashInEitherSpelling(f *fixture) {
	f.put("a/b", []byte("data"))
	for path, want := range map[string]int{"/a%5Cb": http.StatusOK, "/a/b": http.StatusOK, "/a%5Cc": http.StatusForbidden} {
		if status, code := f.send("GET", path+"?"+f.signature(`a\b`, "r", time.Hour), ""); status != want {
			f.Errorf("%s gave %d %s", path, status, code)
		}
	}
}

func testTheStoredMD5TakesPrecedence(f *fixture) {
	sum := func(text string) string {
		digest := md5.Sum([]byte(text))
		return base64.StdEncoding.EncodeToString(digest[:])
	}
	for _, tc := range []struct{ stored, transport, want string }{
		{sum("data"), sum("other"), ""},
		{sum("other"), sum("data"), "Md5Mismatch"},
		{"AAAA", sum("data"), "InvalidMd5"},
	} {
		headers := []string{"x-ms-blob-type", "BlockBlob", "x-ms-blob-content-md5", tc.stored, "Content-MD5", tc.transport}
		if _, code := f.send("PUT", "/b?"+f.signature("", "w", time.Hour), "data", headers...); code != tc.want {
			f.Errorf("%+v gave %q", tc, code)
		}
	}
}

func testOnlyASealedBlobSaysSo(f *fixture) {
	client := f.container.NewAppendBlobClient("log")
	f.ok(client.Create(f.Context(), nil))
	if sealed := must.Get(client.GetProperties(f.Context(), nil)).IsSealed; sealed != nil {
		f.Errorf("a new blob has x-ms-blob-sealed: %t", *sealed)
	}
	f.ok(client.Seal(f.Context(), nil))
	if sealed := must.Get(client.GetProperties(f.Context(), nil)).IsSealed; sealed == nil || !*sealed {
		f.Error("a sealed blob does not say so")
	}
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
