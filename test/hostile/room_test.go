package hostile_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"
	"golang.org/x/sync/errgroup"

	"strake/test/cluster"
	"strake/test/must"
)

// A download keeps the list of its blob's pieces for as long as it lasts, and these have the longest of lists.
func TestLongDownloadsLeaveMemoryForOtherAccounts(t *testing.T) {
	c := start(t)
	hog, victim := neighbours(t, c)
	other := c.Connect(c.NewAccount("other"), cluster.NoRetries)
	must.Get(other.Blobs.CreateContainer(t.Context(), "uploads", nil))
	must.Get(victim.Blobs.UploadBuffer(t.Context(), "uploads", "b", noise(256<<10), nil))
	for _, clients := range []cluster.Clients{hog, other} {
		blob, id := clients.Blobs.ServiceClient().NewContainerClient("uploads").NewBlockBlobClient("b"), base64.StdEncoding.EncodeToString([]byte("id"))
		must.Get(blob.StageBlock(t.Context(), id, streaming.NopCloser(bytes.NewReader(noise(9<<20))), nil))
		must.Get(blob.CommitBlockList(t.Context(), slices.Repeat([]string{id}, 50_000), nil))
	}
	for _, clients := range []cluster.Clients{hog, hog, other} {
		defer must.Get(clients.Blobs.DownloadStream(t.Context(), "uploads", "b", nil)).Body.Close()
	}
	download, err := victim.Blobs.DownloadStream(t.Context(), "uploads", "b", nil)
	must.Succeed(t, err)
	defer download.Body.Close()
	must.Get(io.Copy(io.Discard, download.Body))
}

// The listings of the directories are together several times what the front-end has for answers.
func TestRenamesOfDirectoriesDoNotWaitForEachOthersMemory(t *testing.T) {
	const directories, files = 24, 30
	c := start(t)
	clients := c.ClientsVia(c.Nodes[0].ID, cluster.NoRetries)
	must.Get(clients.Blobs.CreateContainer(t.Context(), "box", nil))
	options := &azblob.UploadBufferOptions{Metadata: map[string]*string{"long": new(strings.Repeat("x", 8000))}}
	forEachDirectory := func(do func(directory int) error) {
		var all errgroup.Group
		for d := range directories {
			all.Go(func() error { return do(d) })
		}
		must.Succeed(t, all.Wait())
	}
	forEachDirectory(func(d int) (err error) {
		for f := 0; f < files && err == nil; f++ {
			_, err = clients.Blobs.UploadBuffer(t.Context(), "box", fmt.Sprint("from", d, "/", f), nil, options)
		}
		return err
	})
	permissions := sas.ContainerPermissions{Read: true, Write: true, Create: true, Delete: true, List: true, Move: true}
	address, signature, _ := strings.Cut(must.Get(clients.Blobs.ServiceClient().NewContainerClient("box").GetSASURL(permissions, time.Now().Add(time.Hour), nil)), "?")
	forEachDirectory(func(d int) error {
		source := fmt.Sprint("/box/from", d, "?", signature)
		if response := clients.Send(t.Context(), http.MethodPut, fmt.Sprint(address, "/to", d, "?", signature), "", "x-ms-rename-source", source); response.StatusCode != http.StatusCreated {
			return fmt.Errorf("renaming directory %d: %s", d, response.Status)
		}
		return nil
	})
}
