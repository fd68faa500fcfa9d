package hostile_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"golang.org/x/sync/errgroup"

	"strake/test/cluster"
	"strake/test/margin"
	"strake/test/must"
)

func TestSmallRequestsCannotBuyMuchWork(t *testing.T) {
	c := start(t)
	hog, _ := neighbours(t, c)

	signedTable := must.Get(hog.Tables.NewClient("rows").GetTableSASURL(aztables.SASPermissions{Read: true}, time.Now().Add(-time.Minute), time.Now().Add(time.Hour)))
	_, signature, _ := strings.Cut(signedTable, "?")
	batch := "--b\r\nContent-Type: application/http\r\n\r\nGET /hog/rows()?$filter=PartitionKey%20eq%20'" + strings.Repeat("a", 2<<20) + "' HTTP/1.1\r\n\r\n\r\n--b--\r\n"
	response := must.Get(hog.HTTP.Post("http://"+hostOf(t, c.Nodes[0].Table)+"/hog/$batch?"+signature, "multipart/mixed; boundary=b", strings.NewReader(batch)))
	defer response.Body.Close()
	if answer := string(must.Get(io.ReadAll(response.Body))); !strings.Contains(answer, "HTTP/1.1 400") {
		t.Errorf("a query for a huge key was answered %s: %.200s", response.Status, answer)
	}

	signed := signedBlob(hog)
	hog.Send(t.Context(), http.MethodPut, signed, "", "x-ms-blob-type", "PageBlob", "x-ms-blob-content-length", fmt.Sprint(1<<30))
	response = hog.Send(t.Context(), http.MethodPut, signed, "", "x-ms-copy-source", signed, "x-ms-source-content-md5", "AAAAAAAAAAAAAAAAAAAAAA==")
	if response.StatusCode != http.StatusConflict {
		t.Errorf("a copy that sums a huge source was answered %s", response.Status)
	}
}

func TestAnswersThatAnonymousCallersLeaveUnreadHarmNobody(t *testing.T) {
	const listedBlobs, metadataBytes, callers = 1000, 7000, 150
	c := start(t)
	clients := c.ClientsVia(c.Nodes[0].ID, cluster.NoRetries)
	must.Get(clients.Blobs.CreateContainer(t.Context(), "public", &container.CreateOptions{Access: new(container.PublicAccessTypeContainer)}))
	must.Get(clients.Blobs.UploadBuffer(t.Context(), "public", "large", noise(16<<20), nil))
	var filling errgroup.Group
	filling.SetLimit(16)
	described := &azblob.UploadBufferOptions{Metadata: map[string]*string{"a": new(strings.Repeat("m", metadataBytes))}}
	for i := range listedBlobs {
		filling.Go(func() error {
			_, err := clients.Blobs.UploadBuffer(t.Context(), "public", fmt.Sprint(i), nil, described)
			return err
		})
	}
	must.Succeed(t, filling.Wait())

	pid := c.PID(c.Nodes[0].ID)
	before := peakMiB(t, pid)
	for _, target := range []string{"public/large", "public?restype=container&comp=list&include=metadata"} {
		var conns []net.Conn
		for range callers {
			conn := must.Get(net.Dial("tcp", hostOf(t, c.Nodes[0].Blob)))
			must.Succeed(t, conn.(*net.TCPConn).SetReadBuffer(4<<10))
			must.Get(fmt.Fprintf(conn, "GET /strake/%s HTTP/1.1\r\nHost: localhost\r\n\r\n", target))
			conns = append(conns, conn)
		}
		servedPromptly(t, target, func() error {
			_, err := clients.Blobs.UploadBuffer(t.Context(), "public", "signed", noise(64<<10), nil)
			return err
		})
		for _, conn := range conns {
			conn.Close()
		}
	}
	growth := peakMiB(t, pid) - before
	margin.Note(t, "the growth in MiB", growth, 2*maxGrowthMiB)
	if growth > 2*maxGrowthMiB {
		t.Errorf("the node grew by %d MiB", growth)
	}
}
