package blob_test

import (
	"fmt"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"

	"strake/test/must"
)

// awaitBlobBytes waits until the ranges' owners count about so many bytes of blobs, as quotas do.
func (f *fixture) awaitBlobBytes(want int64) {
	f.Helper()
	f.cluster.Await(fmt.Sprint("the ranges to count ", want, " bytes of blobs"), func() error {
		var got int64
		for _, r := range f.cluster.AwaitHealthy().Ranges {
			if err := f.collect(r); err != nil {
				return err
			}
			got += r.BlobBytes
		}
		if got < want || got > want*11/10 {
			return fmt.Errorf("they count %d", got)
		}
		return nil
	})
}

func TestSnapshotsAndCopiesPinNoGarbageAndStayShared(t *testing.T) {
	f := startSteered(t)
	const blobBytes, blobs, keptOneIn = 256 << 10, 64, 8
	kept := map[*blob.Client][]byte{}
	var doomed []*blob.Client
	for i := range blobs {
		data := random(blobBytes)
		source := f.put(fmt.Sprint("source-", i), data)
		if i%keptOneIn != 0 {
			doomed = append(doomed, source)
			continue
		}
		for j := range keptOneIn / 2 {
			snapshot := must.Get(source.WithSnapshot(*must.Get(source.CreateSnapshot(f.Context(), nil)).Snapshot))
			copied := f.container.NewBlobClient(fmt.Sprint("copy-", j, "-", i))
			f.ok(copied.StartCopyFromURL(f.Context(), source.URL(), nil))
			kept[snapshot], kept[copied] = data, data
		}
	}
	for _, source := range doomed {
		f.ok(source.Delete(f.Context(), nil))
	}
	const liveBytes = blobBytes * blobs / keptOneIn
	f.collectUntil(liveBytes * 3 / 2)
	f.awaitBlobBytes(liveBytes)
	for client, data := range kept {
		f.expect(client, data)
	}
}

func TestAPageBlobKeepsOnlyThePagesThatItShows(t *testing.T) {
	f := startSteered(t)
	const size, pageBytes, keptBytes = 4 * mib, 512, 512 << 10
	disk, data := f.container.NewPageBlobClient("disk"), make([]byte, size)
	write := func(offset, count int64) {
		pages := random(int(count))
		copy(data[offset:], pages)
		f.ok(disk.UploadPages(f.Context(), body(pages), blob.HTTPRange{Offset: offset, Count: count}, nil))
	}
	f.ok(disk.Create(f.Context(), size, nil))
	write(0, size)
	for offset := int64(pageBytes); offset < size; offset += size / 32 {
		write(offset, pageBytes) // Each cuts a piece of the first write in two.
	}
	f.awaitBlobBytes(size)

	f.ok(disk.ClearPages(f.Context(), blob.HTTPRange{Offset: keptBytes / 2, Count: size - keptBytes}, nil))
	clear(data[keptBytes/2 : size-keptBytes/2])
	f.collectUntil(2 * keptBytes)
	f.awaitBlobBytes(keptBytes)
	f.expect(disk.BlobClient(), data)
}
