package blob_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/lease"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/must"
)

// Each transfer is one HTTP attempt, so nothing is hidden by a client's retries.
func TestTransfersAndLeasesSurviveTheirOwner(t *testing.T) {
	f := startSteered(t)
	owner := f.cluster.Locate("blob", f.name, "scan").Owner
	via := slices.DeleteFunc(f.cluster.IDs(admin.Frontend), func(id string) bool { return id == owner })[0]
	f.Clients = f.cluster.ClientsVia(via, cluster.QuickRetries)
	f.container = f.Blobs.ServiceClient().NewContainerClient(f.name)

	data := random(64 * mib)
	old := f.put("old", data)
	f.ok(must.Get(lease.NewBlobClient(old, nil)).AcquireLease(t.Context(), -1, nil))
	download := must.Get(old.DownloadStream(t.Context(), nil)).Body
	defer download.Close()

	client := f.container.NewBlobClient("scan")
	sent, sender := io.Pipe()
	request := must.Get(http.NewRequestWithContext(t.Context(), "PUT", client.URL()+"?"+f.signature("scan", "w", time.Hour), sent))
	request.ContentLength = int64(len(data))
	request.Header.Set("x-ms-blob-type", "BlockBlob")
	outcome := make(chan string, 1)
	go func() {
		if response, err := f.HTTP.Do(request); err != nil {
			outcome <- err.Error()
		} else {
			response.Body.Close()
			outcome <- response.Status
		}
	}()
	f.ok(sender.Write(data[:len(data)/2]))
	f.cluster.Kill(owner)
	f.ok(sender.Write(data[len(data)/2:]))
	sender.Close()

	if got := <-outcome; got != "201 Created" {
		t.Fatalf("the upload ended with %s", got)
	}
	if got, err := io.ReadAll(download); err != nil || !bytes.Equal(got, data) {
		t.Errorf("the download ended with %d bytes: %v", len(got), err)
	}
	f.expect(client, data)
	f.refused(errorOf(must.Get(lease.NewBlobClient(old, nil)).AcquireLease(t.Context(), -1, nil)), bloberror.LeaseAlreadyPresent)
}
