package blob_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/test/cluster"
	"strake/test/must"
)

// outsider is another store, whose paths say how it misbehaves.
type outsider struct {
	*httptest.Server
	content  []byte
	requests atomic.Int64
}

func newOutsider(f *fixture) *outsider {
	o := &outsider{content: random(9 << 20)}
	clear(o.content[:512]) // As a page blob it lacks that page.
	o.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		o.requests.Add(1)
		if got := r.Header.Get("Authorization"); got != r.URL.Query().Get("authorization") {
			f.Errorf("the source was sent the credential %q", got)
		}
		o.serve(w, r)
	}))
	f.Cleanup(o.Close)
	return o
}

func (o *outsider) serve(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	switch {
	case query.Has("redirect"):
		http.Redirect(w, r, query.Get("redirect"), http.StatusTemporaryRedirect)
	case query.Get("comp") == "tags":
		fmt.Fprint(w, "<Tags><TagSet><Tag><Key>from</Key><Value>outside</Value></Tag></TagSet></Tags>")
	case query.Get("comp") == "blocklist":
		w.Header().Set("ETag", `"1`+query.Get("later")+`"`)
		fmt.Fprintf(w, "<BlockList><CommittedBlocks><Block><Name>AAAA</Name><Size>1000</Size></Block><Block><Name>AAAB</Name><Size>%d%s</Size></Block></CommittedBlocks></BlockList>",
			len(o.content)-1000, query.Get("longer"))
	case query.Get("comp") == "pagelist":
		w.Header().Set("ETag", `"1"`)
		fmt.Fprintf(w, "<PageList><PageRange><Start>512</Start><End>%d</End></PageRange></PageList>", len(o.content)-1)
	case r.URL.Path == "/missing":
		w.Header().Set("x-ms-error-code", "BlobNotFound")
		w.WriteHeader(http.StatusNotFound)
	case r.URL.Path == "/failing":
		w.WriteHeader(http.StatusInternalServerError)
	case r.URL.Path == "/cut-short":
		w.Header().Set("Content-Length", fmt.Sprint(len(o.content)))
		_, _ = w.Write(o.content[:5<<20])
	case r.URL.Path == "/no-length":
		_, _ = w.Write(o.content)
	default:
		if r.URL.Path == "/no-ranges" {
			r.Header.Del("Range")
		} else if r.URL.Path == "/other-range" {
			r.Header.Set("Range", "bytes=0-511")
		}
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("Content-Encoding", query.Get("encoding"))
		w.Header().Set("x-ms-blob-type", query.Get("type"))
		w.Header().Set("x-ms-meta-depot", "Leeds"+query.Get("meta"))
		if r.Header.Get("Range") == "" && r.Header.Get("If-Match") == "" {
			w.Header().Set("Content-Length", fmt.Sprint(len(o.content)))
		}
		http.ServeContent(w, r, "scan.pdf", time.Time{}, bytes.NewReader(o.content))
	}
}

func (o *outsider) allow(f *fixture, flag string) {
	f.cluster.JSON(nil, "account", "copy-sources", f.cluster.Account, flag, o.URL)
}

// copyFrom sends one request for a copy into the blob of that name, and checks its status.
func copyFrom(f *fixture, status int, source, name, query string, headers ...string) *http.Response {
	f.Helper()
	target := must.Get(f.container.NewBlobClient(name).GetSASURL(sas.BlobPermissions{Write: true, Tag: true}, time.Now().Add(time.Hour), nil))
	answer := f.Send(f.Context(), http.MethodPut, target+"&"+query, "", append(headers, "x-ms-copy-source", source)...)
	if answer.StatusCode != status {
		f.Errorf("a copy from %s with %q got %s %s, not %d", source, headers, answer.Status, answer.Header.Get("x-ms-error-code"), status)
	}
	return answer
}

func testOnlyAListedHostIsFetchedFrom(f *fixture) {
	listed, other := newOutsider(f), newOutsider(f)
	copyFrom(f, http.StatusBadRequest, listed.URL+"/c/b", "b", "")
	listed.allow(f, "--add")
	host := strings.TrimPrefix(listed.URL, "http://")
	for _, source := range []string{
		other.URL + "/c/b", other.URL + "/" + listed.URL, "https://" + host + "/c/b", "http://user@" + host + "/c/b",
		strings.Replace(other.URL, "//", "//"+host+"@", 1) + "/c/b",
	} {
		copyFrom(f, http.StatusBadRequest, source, "b", "")
	}
	copyFrom(f, http.StatusBadRequest, listed.URL+"/c/b?redirect="+other.URL, "b", "")
	copyFrom(f, http.StatusAccepted, listed.URL+"/c/b", "b", "")
	listed.allow(f, "--remove")
	copyFrom(f, http.StatusBadRequest, listed.URL+"/c/b", "b", "")
	if listed.requests.Load() != 2 || other.requests.Load() != 0 {
		f.Errorf("the listed host has had %d requests, and the other %d", listed.requests.Load(), other.requests.Load())
	}
	for _, text := range []string{host, listed.URL + "/container", listed.URL + "?sig=x", "ftp://" + host, "https://*.example"} {
		if _, err := f.cluster.Run("account", "copy-sources", f.cluster.Account, "--add", text); err == nil {
			f.Errorf("%s was taken for a source", text)
		}
	}
}

func testCopiesFromOutside(f *fixture) {
	o, ctx := newOutsider(f), f.Context()
	o.allow(f, "--add")
	expect := func(name string, want []byte) {
		f.Helper()
		got := must.Get(f.container.NewBlobClient(name).DownloadStream(policy.WithHTTPHeader(ctx, http.Header{"Accept-Encoding": {"gzip"}}), nil))
		if !bytes.Equal(must.Get(io.ReadAll(got.Body)), want) {
			f.Errorf("%s holds other bytes than its source", name)
		}
	}
	for _, blobType := range []string{"BlockBlob", "AppendBlob", "PageBlob"} {
		source := o.URL + "/c/b?sig=secret&type=" + blobType
		copyFrom(f, http.StatusAccepted, source, blobType, "", "x-ms-copy-source-tag-option", "COPY")
		expect(blobType, o.content)
		p := must.Get(f.container.NewBlobClient(blobType).GetProperties(ctx, nil))
		if got := fmt.Sprint(*p.BlobType, " ", *p.ContentType, " ", *p.Metadata["Depot"], " ", *p.TagCount, " ", *p.CopySource); got != blobType+" application/pdf Leeds 1 "+o.URL+"/c/b" {
			f.Errorf("the copy is %s", got)
		}
	}
	f.ok(f.container.NewBlockBlobClient("BlockBlob").CommitBlockList(ctx, []string{"AAAB", "AAAA"}, nil))
	expect("BlockBlob", slices.Concat(o.content[1000:], o.content[:1000]))
	if written := must.Get(f.container.NewPageBlobClient("PageBlob").NewGetPageRangesPager(nil).NextPage(ctx)).PageRange; *written[0].Start != 512 {
		f.Errorf("the copy's pages start at %d", *written[0].Start)
	}
	copyFrom(f, http.StatusCreated, o.URL+"/c/b?encoding=gzip&authorization=Bearer+t", "put", "", "x-ms-blob-type", "BlockBlob", "x-ms-copy-source-authorization", "Bearer t")
	expect("put", o.content)

	second, part := []string{"x-ms-source-range", "bytes=512-1023"}, o.content[512:1024]
	copyFrom(f, http.StatusCreated, o.URL+"/c/b", "put", "comp=block&blockid=AAAA", second...)
	f.ok(f.container.NewBlockBlobClient("put").CommitBlockList(ctx, []string{"AAAA"}, nil))
	expect("put", part)
	copyFrom(f, http.StatusCreated, o.URL+"/c/b", "AppendBlob", "comp=appendblock", second...)
	expect("AppendBlob", slices.Concat(o.content, part))
	copyFrom(f, http.StatusCreated, o.URL+"/c/b", "PageBlob", "comp=page", append(second, "x-ms-page-write", "update", "x-ms-range", "bytes=0-511")...)
	expect("PageBlob", slices.Concat(part, o.content[512:]))
}

func testABadOutsideSourceChangesNothing(f *fixture) {
	o := newOutsider(f)
	o.allow(f, "--add")
	if answer := copyFrom(f, http.StatusNotFound, o.URL+"/missing", "b", ""); answer.Header.Get("x-ms-copy-source-error-code") != "BlobNotFound" {
		f.Errorf("the source's error is not passed on: %v", answer.Header)
	}
	copyFrom(f, http.StatusServiceUnavailable, o.URL+"/failing", "b", "")
	copyFrom(f, http.StatusServiceUnavailable, o.URL+"/cut-short", "b", "")
	copyFrom(f, http.StatusServiceUnavailable, o.URL+"/c/b?type=BlockBlob&later=1", "b", "")
	copyFrom(f, http.StatusBadRequest, o.URL+"/c/b?type=BlockBlob&longer=0", "b", "")
	copyFrom(f, http.StatusBadRequest, o.URL+"/no-length", "b", "")
	copyFrom(f, http.StatusBadRequest, o.URL+"/c/b?meta=%C3%A9", "b", "")
	copyFrom(f, http.StatusBadRequest, o.URL+"/c/b", "b", "", "x-ms-source-content-md5", "AAAAAAAAAAAAAAAAAAAAAA==")
	copyFrom(f, http.StatusPreconditionFailed, o.URL+"/c/b", "b", "", "x-ms-source-if-match", `"2"`)
	for _, path := range []string{"/no-ranges", "/other-range"} {
		copyFrom(f, http.StatusBadRequest, o.URL+path, "b", "comp=block&blockid=AAAA", "x-ms-source-range", "bytes=512-1023")
	}
	if _, err := f.container.NewBlockBlobClient("b").GetBlockList(f.Context(), "all", nil); err == nil {
		f.Error("a copy that failed has left something")
	}
}

// proxyFilters are what proxies may do to the headers of an answer.
var proxyFilters = []func(http.Header){func(http.Header) {}, keepOnly("Etag"), keepOnly("Last-Modified"), keepOnly("")}

func keepOnly(kept string) func(http.Header) {
	return func(h http.Header) {
		maps.DeleteFunc(h, func(name string, _ []string) bool { return name != kept && name != "Content-Length" })
	}
}

func testACopyOntoItselfThroughAListedHostUndoesNoWrite(f *fixture) {
	for _, filter := range proxyFilters {
		copyOntoItselfThrough(f, filter)
		copyOntoItselfWhileRetagged(f, filter)
	}
}

func copyOntoItselfThrough(f *fixture, filter func(http.Header)) {
	own := must.Get(f.container.NewBlobClient("a").GetSASURL(sas.BlobPermissions{Read: true, Write: true, Delete: true}, time.Now().Add(time.Hour), nil))
	write := func(text string) { f.Send(f.Context(), http.MethodPut, own, text, "x-ms-blob-type", "BlockBlob") }
	remove := func() { f.Send(f.Context(), http.MethodDelete, own, "") }
	var overtakes, comesAndGoes atomic.Bool
	proxy := &outsider{Server: httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL = must.Get(url.Parse(own + "&" + r.In.URL.RawQuery))
			if comesAndGoes.Load() {
				write("brief")
			}
		},
		ModifyResponse: func(answer *http.Response) error {
			filter(answer.Header)
			if overtakes.Swap(false) {
				write("later")
			}
			if comesAndGoes.Swap(false) {
				remove()
			}
			return nil
		},
	})}
	defer proxy.Close()
	proxy.allow(f, "--add")
	write("earlier")
	overtakes.Store(true)
	copyFrom(f, http.StatusServiceUnavailable, proxy.URL+"/any/name", "a", "", "x-ms-blob-type", "BlockBlob")
	copyFrom(f, http.StatusAccepted, proxy.URL+"/any/name", "a", "")
	got := must.Get(f.container.NewBlobClient("a").DownloadStream(f.Context(), nil))
	if text := string(must.Get(io.ReadAll(got.Body))); text != "later" {
		f.Errorf("the blob holds %q", text)
	}
	remove()
	comesAndGoes.Store(true)
	copyFrom(f, http.StatusNotFound, proxy.URL+"/any/name", "a", "")
}

func TestACopyOntoItselfUndoesNoDeleteAfterAnUndelete(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{Racks: 3})
	c.JSON(nil, "account", "protect", c.Account, "--keep-blobs", "7d")
	for _, filter := range proxyFilters {
		copyOntoItselfWhileUndeleted(newFixture(t, c), filter)
	}
}

func copyOntoItselfWhileUndeleted(f *fixture, filter func(http.Header)) {
	client := f.container.NewBlobClient("a")
	own := must.Get(client.GetSASURL(sas.BlobPermissions{Read: true, Write: true, Delete: true}, time.Now().Add(time.Hour), nil))
	proxy := &outsider{Server: httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL = must.Get(url.Parse(own + "&" + r.In.URL.RawQuery))
			f.Send(f.Context(), http.MethodPut, own+"&comp=undelete", "")
		},
		ModifyResponse: func(answer *http.Response) error {
			filter(answer.Header)
			_, err := client.Delete(f.Context(), nil)
			return err
		},
	})}
	defer proxy.Close()
	proxy.allow(f, "--add")
	f.put("a", []byte("deleted"))
	f.ok(client.Delete(f.Context(), nil))
	copyFrom(f, http.StatusServiceUnavailable, proxy.URL+"/any/name", "a", "")
	if answer := f.Send(f.Context(), http.MethodGet, own, ""); answer.StatusCode != http.StatusNotFound {
		f.Errorf("a read of the deleted blob got %s", answer.Status)
	}
	copyFrom(f, http.StatusAccepted, proxy.URL+"/any/name", "b", "")
}

func copyOntoItselfWhileRetagged(f *fixture, filter func(http.Header)) {
	client := f.container.NewBlobClient("tagged")
	own := must.Get(client.GetSASURL(sas.BlobPermissions{Read: true, Tag: true}, time.Now().Add(time.Hour), nil))
	tag := func(state string) { must.Get(client.SetTags(f.Context(), map[string]string{"state": state}, nil)) }
	var retags, tagsBack atomic.Bool
	proxy := &outsider{Server: httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL = must.Get(url.Parse(own + "&" + r.In.URL.RawQuery))
			if retags.Swap(false) {
				tag("brief")
				tagsBack.Store(true)
			}
		},
		ModifyResponse: func(r *http.Response) error {
			if tagsBack.Swap(false) {
				tag("final")
			}
			filter(r.Header)
			return nil
		},
	})}
	defer proxy.Close()
	proxy.allow(f, "--add")
	copyTags := func(name string) {
		copyFrom(f, http.StatusAccepted, proxy.URL+"/any/name", name, "", "x-ms-copy-source-tag-option", "COPY")
		if got := must.Get(f.container.NewBlobClient(name).GetTags(f.Context(), nil)).BlobTagSet; len(got) != 1 || *got[0].Value != "final" {
			f.Errorf("the copy to %q lacks the source's last tags", name)
		}
	}
	f.put("tagged", []byte("content"))
	tag("final")
	retags.Store(true)
	copyTags("tagged")

	f.put("other", []byte("content")) // Without an ETag, the source may pass for this blob.
	copyTags("other")
}
