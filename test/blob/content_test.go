package blob_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"strake/test/must"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/to"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/pageblob"
	"golang.org/x/sync/errgroup"
)

// The sizes lie on both sides of each change of path: inline, served by the owner, and in one command.
func testRoundTrips(f *fixture) {
	for _, size := range []int{0, 1, 4 * kib, 4*kib + 1, mib, mib + 1, 4 * mib, 4*mib + 1, 17 * mib} {
		data, client := random(size), f.container.NewBlockBlobClient("a dir//é\x01/"+strconv.Itoa(size))
		f.ok(client.Upload(f.Context(), body(data), &blockblob.UploadOptions{
			TransactionalValidation: blob.TransferValidationTypeComputeCRC64(), Metadata: map[string]*string{"Depot": to.Ptr("Leeds")},
		}))
		f.expect(client.BlobClient(), data)
		sum, p := md5.Sum(data), must.Get(client.GetProperties(f.Context(), nil))
		if *p.ContentLength != int64(size) || !bytes.Equal(p.ContentMD5, sum[:]) || *p.Metadata["Depot"] != "Leeds" {
			f.Errorf("%d bytes have the properties %+v", size, p)
		}
		for i := 0; i < 4 && size > 0; i++ {
			from, count := rand.IntN(size), 1+rand.IntN(size)
			got := f.get(client.BlobClient(), blob.HTTPRange{Offset: int64(from), Count: int64(count)})
			if !bytes.Equal(got, data[from:min(size, from+count)]) {
				f.Errorf("%d bytes at %d of %d are wrong", count, from, size)
			}
		}
		beyond := &blob.DownloadStreamOptions{Range: blob.HTTPRange{Offset: int64(size), Count: 1}}
		f.refused(errorOf(client.DownloadStream(f.Context(), beyond)), bloberror.InvalidRange)
	}
}

func testFailedUploadsLeaveTheOldBlob(f *fixture) {
	old := random(10 * kib)
	client := f.put("scan", old)
	for _, size := range []int{kib, 9 * mib} {
		wrong := &blockblob.UploadOptions{TransactionalValidation: blob.TransferValidationTypeMD5(random(md5.Size))}
		f.refused(errorOf(f.container.NewBlockBlobClient("scan").Upload(f.Context(), body(random(size)), wrong)), bloberror.MD5Mismatch)
		f.expect(client, old)

		address := must.Get(url.Parse(client.URL() + "?" + f.signature("scan", "w", time.Hour)))
		conn := must.Get(net.Dial("tcp", address.Host))
		defer conn.Close()
		fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: %s\r\nx-ms-blob-type: BlockBlob\r\nContent-Length: %d\r\n\r\n%s",
			address.RequestURI(), address.Host, size+1, random(size))
		f.ok(nil, conn.(*net.TCPConn).CloseWrite())
		if answer, _ := io.ReadAll(conn); bytes.HasPrefix(answer, []byte("HTTP/1.1 2")) {
			f.Errorf("a body that was cut short got %s", answer)
		}
		f.expect(client, old)
	}
}

func testETagUpdatesAreNeverLost(f *fixture) {
	const writers, increments = 4, 10
	client := f.put("counter", nil)
	var group errgroup.Group
	for range writers {
		group.Go(func() error {
			for done := 0; done < increments; {
				seen, err := client.GetProperties(f.Context(), nil)
				if err != nil {
					return err
				}
				_, err = f.container.NewBlockBlobClient("counter").Upload(f.Context(), body(make([]byte, *seen.ContentLength+1)), &blockblob.UploadOptions{
					AccessConditions: &blob.AccessConditions{ModifiedAccessConditions: &blob.ModifiedAccessConditions{IfMatch: seen.ETag}},
				})
				if err == nil {
					done++
				} else if !bloberror.HasCode(err, bloberror.ConditionNotMet) {
					return err
				}
			}
			return nil
		})
	}
	f.ok(nil, group.Wait())
	f.expect(client, make([]byte, writers*increments))
}

func testBlockLists(f *fixture) {
	const staged, listed = 300, 50_000
	client := f.container.NewBlockBlobClient("blocks")
	id := func(i int) string { return base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%064d", i)) }
	blocks := make([][]byte, staged)
	var group errgroup.Group
	group.SetLimit(16)
	for i := range blocks {
		blocks[i] = random(1 + i)
		if i == 0 {
			blocks[i] = random(9 * mib)
		}
		group.Go(func() error { return errorOf(client.StageBlock(f.Context(), id(i), body(blocks[i]), nil)) })
	}
	f.ok(nil, group.Wait())
	f.refused(errorOf(client.GetProperties(f.Context(), nil)), bloberror.BlobNotFound)

	ids, want := []string{id(0)}, bytes.Clone(blocks[0])
	for len(ids) < listed {
		i := 1 + rand.IntN(staged-2)
		ids, want = append(ids, id(i)), append(want, blocks[i]...)
	}
	f.refused(errorOf(client.CommitBlockList(f.Context(), append(ids, id(1)), nil)), bloberror.BlockListTooLong)
	tooLongToRead := slices.Repeat([]string{strings.Repeat("A", 84)}, 2*listed)
	f.refused(errorOf(client.CommitBlockList(f.Context(), tooLongToRead, nil)), bloberror.BlockListTooLong)
	f.ok(client.CommitBlockList(f.Context(), ids, nil))
	list := must.Get(client.GetBlockList(f.Context(), blockblob.BlockListTypeAll, nil))
	if len(list.CommittedBlocks) != listed || len(list.UncommittedBlocks) != 0 || *list.CommittedBlocks[0].Size != 9*mib {
		f.Errorf("got %d committed blocks and %d others", len(list.CommittedBlocks), len(list.UncommittedBlocks))
	}
	f.expect(client.BlobClient(), want)

	f.refused(errorOf(client.CommitBlockList(f.Context(), []string{id(staged - 1)}, nil)), bloberror.InvalidBlockList)
	f.ok(client.CommitBlockList(f.Context(), ids[:1], nil))
	f.expect(client.BlobClient(), blocks[0])
}

func testConcurrentAppendsLandWhereTheyWereTold(f *fixture) {
	client := f.container.NewAppendBlobClient("log")
	f.ok(client.Create(f.Context(), nil))
	var told sync.Map
	var group errgroup.Group
	group.SetLimit(8)
	total := 0
	for i := range 300 {
		data := random(1 + i)
		if i == 150 {
			data = random(5 * mib)
		}
		total += len(data)
		group.Go(func() error {
			response, err := client.AppendBlock(f.Context(), body(data), nil)
			if err == nil {
				told.Store(must.Get(strconv.Atoi(*response.BlobAppendOffset)), data)
			}
			return err
		})
	}
	f.ok(nil, group.Wait())
	want := make([]byte, total)
	for offset, data := range told.Range {
		copy(want[offset.(int):], data.([]byte))
	}
	f.ok(client.Seal(f.Context(), nil))
	f.refused(errorOf(client.AppendBlock(f.Context(), body(random(1)), nil)), "BlobIsSealed")
	f.expect(client.BlobClient(), want)
}

const pageBytes = 512

// Enough is written for segments to be made, divided and joined.
func testPagesAgainstAModel(f *fixture) {
	const pages, writesPerRound = 4096, 400
	client := f.container.NewPageBlobClient("disk")
	f.ok(client.Create(f.Context(), pages*pageBytes, nil))
	model := make([]byte, pages*pageBytes)
	for range 3 {
		snapshot, before := *must.Get(client.CreateSnapshot(f.Context(), nil)).Snapshot, bytes.Clone(model)
		for i := range writesPerRound {
			from, count := rand.IntN(pages), 1+rand.IntN(4)
			if i%100 == 0 {
				count = 1 + rand.IntN(pages/4)
			}
			part := model[from*pageBytes : min(pages, from+count)*pageBytes]
			within := blob.HTTPRange{Offset: int64(from * pageBytes), Count: int64(len(part))}
			if rand.IntN(4) == 0 {
				clear(part)
				f.ok(client.ClearPages(f.Context(), within, nil))
			} else {
				copy(part, random(len(part)))
				f.ok(client.UploadPages(f.Context(), body(part), within, nil))
			}
		}
		f.expect(client.BlobClient(), model)
		f.expect(must.Get(client.BlobClient().WithSnapshot(snapshot)), before)
		expectDifference(f, client, snapshot, before, model)
	}
	const kept = pages / 3 * pageBytes
	f.ok(client.Resize(f.Context(), kept, nil))
	f.ok(client.Resize(f.Context(), pages*pageBytes, nil))
	clear(model[kept:])
	f.expect(client.BlobClient(), model)
}

// expectDifference checks that the pages that differ are listed, each as what it
// now is. One that was cleared may be listed though it was empty before.
func expectDifference(f *fixture, client *pageblob.Client, snapshot string, before, after []byte) {
	listed := map[int64]string{}
	mark := func(first, last *int64, as string) {
		for at := *first; at < *last; at += pageBytes {
			listed[at] = as
		}
	}
	pager := client.NewGetPageRangesDiffPager(&pageblob.GetPageRangesDiffOptions{PrevSnapshot: &snapshot, MaxResults: to.Ptr[int32](100)})
	for pager.More() {
		page := must.Get(pager.NextPage(f.Context()))
		for _, r := range page.PageRange {
			mark(r.Start, r.End, "written")
		}
		for _, r := range page.ClearRange {
			mark(r.Start, r.End, "cleared")
		}
	}
	for at := int64(0); at < int64(len(after)); at += pageBytes {
		page, want := after[at:at+pageBytes], "written"
		if bytes.Equal(page, make([]byte, pageBytes)) {
			want = "cleared"
		}
		if bytes.Equal(page, before[at:at+pageBytes]) && (want == "written" || listed[at] == "") {
			want = ""
		}
		if listed[at] != want {
			f.Fatalf("the page at %d is listed as %q, want %q", at, listed[at], want)
		}
	}
}
