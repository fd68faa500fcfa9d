package harness

import (
	"bytes"
	"context"
	"encoding/base64"
	"io"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"

	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/test/cluster"
	"strake/test/must"
)

// A large blob has more pieces than one command can read, as one of a terabyte has. Each has only one byte, and its two blocks alternate.
const largeBlocks, largeBlockBytes = 1340, 200

func largeContent() []byte {
	pair := make([]byte, 2*largeBlockBytes)
	for i := range pair {
		pair[i] = byte(i % 251)
	}
	return bytes.Repeat(pair, largeBlocks/2)
}

func largeBlockID(i int) string { return base64.StdEncoding.EncodeToString([]byte{byte(i % 2)}) }

func blockBlob(clients cluster.Clients, container, name string) *blockblob.Client {
	return clients.Blobs.ServiceClient().NewContainerClient(container).NewBlockBlobClient(name)
}

// StageLargeBlob puts the blocks of one, and returns what commits them.
func (c *Cluster) StageLargeBlob(container, name string) (commit func() error) {
	ctx, content := c.t.Context(), largeContent()
	ref := blob.Ref{Container: blob.Container{Catalog: catalog.New(catalog.Containers, c.Admin.Executor(ctx)), Account: c.Account, Name: container}, Name: name}
	for i := range 2 {
		for at := range largeBlockBytes {
			chunk := []byte{content[i*largeBlockBytes+at]}
			must.Succeed(c.t, ref.Upload(func() context.Context { return ctx }, "upload", int64(at), chunk))
		}
		must.Succeed(c.t, ref.PutBlock(ctx, []byte{byte(i)}, blob.Body{UploadID: "upload", Uploaded: largeBlockBytes}, blob.Conditions{}))
	}
	ids := make([]string, largeBlocks)
	for i := range ids {
		ids[i] = largeBlockID(i)
	}
	return func() error {
		_, err := blockBlob(c.Clients(), container, name).CommitBlockList(ctx, ids, nil)
		return err
	}
}

// ExpectLargeBlob checks the blocks of one, or of its snapshot, and some of its bytes.
func ExpectLargeBlob(t *testing.T, clients cluster.Clients, container, name, snapshot string) {
	t.Helper()
	client, content := must.Get(blockBlob(clients, container, name).WithSnapshot(snapshot)), largeContent()
	blocks := must.Get(client.GetBlockList(t.Context(), blockblob.BlockListTypeAll, nil))
	if len(blocks.CommittedBlocks) != largeBlocks || len(blocks.UncommittedBlocks) > 0 {
		t.Fatalf("%s has %d blocks, and %d uncommitted", name, len(blocks.CommittedBlocks), len(blocks.UncommittedBlocks))
	}
	for i, block := range blocks.CommittedBlocks {
		if *block.Name != largeBlockID(i) || *block.Size != largeBlockBytes {
			t.Fatalf("block %d of %s is %s, of %d bytes", i, name, *block.Name, *block.Size)
		}
	}
	const count = 100
	for _, at := range []int64{0, 16_350, 131_000, int64(len(content) - count)} {
		answer := must.Get(client.DownloadStream(t.Context(), &azblob.DownloadStreamOptions{Range: azblob.HTTPRange{Offset: at, Count: count}}))
		if got := must.Get(io.ReadAll(answer.Body)); !bytes.Equal(got, content[at:at+count]) {
			t.Fatalf("%s has %x at %d", name, got, at)
		}
	}
}
