package operations_test

import (
	"archive/zip"
	"bytes"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"strake/internal/admin"
	"strake/internal/format"
	"strake/test/cluster"
	"strake/test/must"
)

var writeSample = flag.Bool("write-sample", false, "write the sample of the newest format; do so only for a format that has not been released")

// A sample is a cluster that was killed, with rows in tables and in logs, and a backup of it.
func TestSamplesOfEveryFormatCanBeRead(t *testing.T) {
	t.Parallel()
	path := func(version format.Version) string { return fmt.Sprintf("testdata/format-%d.zip", version) }
	const rounds = 6
	if *writeSample {
		makeSample(t, path(format.Newest), rounds)
	}
	for _, version := range []format.Version{2, 6, 7, 8, 9, 10} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			sample := must.Get(zip.OpenReader(path(version)))
			defer sample.Close()
			c, restored := cluster.Start(t, cluster.Options{Racks: 3, From: sample}), cluster.Start(t, cluster.Options{Racks: 3})
			restored.JSON(nil, "backup", "restore", "--from", filepath.Join(c.Dir, "backup"))
			for round := range int64(rounds) {
				must.Succeed(t, (&client{Clients: c.Clients(), name: "sample"}).read(t.Context(), round))
				must.Succeed(t, (&client{Clients: restored.Clients(), name: "sample"}).read(t.Context(), round/2))
			}
			if version >= format.V10 {
				readBlocks(t, c)
				readBlocks(t, restored)
			}
			more := &client{Clients: c.Clients(), name: "sample"}
			more.rounds.Store(rounds)
			must.Succeed(t, more.round(t.Context()))
			c.JSON(nil, "upgrade", "finalize")
			for round := range int64(rounds + 1) {
				must.Succeed(t, more.read(t.Context(), round))
			}
			c.AwaitVerified()
		})
	}
}

// sampleBlocks are more than a blob's own row can list. From format 9 a snapshot shares the rows of the others.
func sampleBlocks() [][]byte {
	blocks := [][]byte{bytes.Repeat([]byte("large"), 16<<10)}
	for i := range 300 {
		blocks = append(blocks, fmt.Append(nil, "block ", i))
	}
	return blocks
}

func sampleContainer(c *cluster.Cluster) *container.Client {
	return c.Clients().Blobs.ServiceClient().NewContainerClient("sample")
}

func writeBlocks(t *testing.T, c *cluster.Cluster) {
	blob := sampleContainer(c).NewBlockBlobClient("blocks")
	var ids []string
	for i, block := range sampleBlocks() {
		ids = append(ids, base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%04d", i)))
		must.Get(blob.StageBlock(t.Context(), ids[i], streaming.NopCloser(bytes.NewReader(block)), nil))
	}
	must.Get(blob.CommitBlockList(t.Context(), ids, nil))
	must.Get(blob.CreateSnapshot(t.Context(), nil))
}

func readBlocks(t *testing.T, c *cluster.Cluster) {
	sample, blocks := sampleContainer(c), sampleBlocks()
	options := &container.ListBlobsFlatOptions{Prefix: new("blocks"), Include: container.ListBlobsInclude{Snapshots: true}}
	var blobs []*blockblob.Client
	for pager := sample.NewListBlobsFlatPager(options); pager.More(); {
		for _, item := range must.Get(pager.NextPage(t.Context())).Segment.BlobItems {
			blob := sample.NewBlockBlobClient(*item.Name)
			if item.Snapshot != nil {
				blob = must.Get(blob.WithSnapshot(*item.Snapshot))
			}
			blobs = append(blobs, blob)
		}
	}
	if len(blobs) != 2 {
		t.Fatalf("the listing has %d entries, and not a blob and its snapshot", len(blobs))
	}
	for _, blob := range blobs {
		download := must.Get(blob.DownloadStream(t.Context(), nil))
		body := must.Get(io.ReadAll(download.Body))
		must.Succeed(t, download.Body.Close())
		listed := must.Get(blob.GetBlockList(t.Context(), blockblob.BlockListTypeCommitted, nil)).CommittedBlocks
		if !bytes.Equal(body, slices.Concat(blocks...)) || len(listed) != len(blocks) {
			t.Errorf("%s has %d bytes in %d blocks, and not those that were written", blob.URL(), len(body), len(listed))
		}
	}
}

func makeSample(t *testing.T, path string, rounds int) {
	c := cluster.Start(t, cluster.Options{Racks: 3})
	writer := &client{Clients: c.Clients(), name: "sample"}
	must.Succeed(t, writer.prepare(t.Context()))
	writeBlocks(t, c)
	for round := range rounds {
		if must.Succeed(t, writer.round(t.Context())); round == rounds/2 {
			c.JSON(nil, "backup", "create", "--to", filepath.Join(c.Dir, "backup"))
		}
	}
	c.KillAll()
	// What remains of the layout says nothing of the machine that made it.
	layout := admin.Cluster{Account: c.Account, Key: c.Key, ID: c.ID, Encrypted: true, Coordinators: c.Coordinators}
	must.Succeed(t, os.WriteFile(filepath.Join(c.Dir, admin.LayoutFile), layout.Encode(), 0o600))
	must.Succeed(t, filepath.WalkDir(c.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && slices.Contains([]string{admin.ClusterFile, "node.toml", "known.json", "pid", "up.pid", "log", "up.log"}, entry.Name()) {
			return os.Remove(path)
		}
		return err
	}))
	file := must.Get(os.Create(path))
	archive := zip.NewWriter(file)
	must.Succeed(t, archive.AddFS(os.DirFS(c.Dir)))
	must.Succeed(t, archive.Close())
	must.Succeed(t, file.Close())
}
