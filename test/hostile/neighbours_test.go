package hostile_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/test/cluster"
	"strake/test/must"
)

// neighbours gives two accounts a container and a table each. They use one front-end, and one range.
func neighbours(t *testing.T, c *cluster.Cluster) (hog, victim cluster.Clients) {
	c.JSON(nil, "balancer", "off")
	hog, victim = c.Connect(c.NewAccount("hog"), cluster.NoRetries), c.ClientsVia(c.Nodes[0].ID, cluster.NoRetries)
	for _, clients := range []cluster.Clients{hog, victim} {
		must.Get(clients.Blobs.CreateContainer(t.Context(), "uploads", nil))
		must.Get(clients.Tables.CreateTable(t.Context(), "rows", nil))
	}
	return hog, victim
}

// targetOf is what a request line would say of a URL.
func targetOf(url string) string { return url[strings.Index(url, "/hog/"):] }

func signedBlob(hog cluster.Clients) string {
	blob := hog.Blobs.ServiceClient().NewContainerClient("uploads").NewBlobClient("b")
	return must.Get(blob.GetSASURL(sas.BlobPermissions{Read: true, Write: true}, time.Now().Add(time.Hour), nil))
}

// The hog wants twice the connections that the front-end has, and all of its memory for bodies. Any more
// would overflow the kernel's backlog too, and the test would wait minutes for its own dials.
func TestOneAccountCannotUseUpAFrontEnd(t *testing.T) {
	c := start(t)
	hog, victim := neighbours(t, c)
	signed := signedBlob(hog)
	head := " " + targetOf(signed) + " HTTP/1.1\r\nHost: localhost\r\nx-ms-blob-type: BlockBlob\r\n"
	for name, opening := range map[string]string{
		"uploads that stall":    "PUT" + head + "Content-Length: 1000000000\r\n\r\n" + string(noise(64<<10)),
		"connections left idle": "GET" + head + "\r\n",
	} {
		stop := besiege(t, hostOf(t, signed), 4*crowd, []byte(opening))
		upload := func() error {
			_, err := victim.Blobs.UploadBuffer(t.Context(), "uploads", "b", noise(1<<20), nil)
			return err
		}
		servedPromptly(t, name, upload)
		servedPromptly(t, name+", and a new connection each time", func() error {
			victim.HTTP.CloseIdleConnections()
			return upload()
		})
		stop()
	}
}

// flood repeats request on so many connections, without waiting for the answers. It writes many at
// a time: filling the sockets one by one would take seconds of this process's processors, for which
// the victim's client would have to wait too.
func flood(t *testing.T, addr string, connections int, request string) (stop func() (bytesAnswered int64)) {
	ctx, cancel := context.WithCancel(t.Context())
	var flooding sync.WaitGroup
	var answered atomic.Int64
	requests := []byte(strings.Repeat(request, 1+(64<<10)/len(request)))
	for range connections {
		conn := must.Get(net.Dial("tcp", addr))
		context.AfterFunc(ctx, func() { conn.Close() })
		flooding.Go(func() { n, _ := io.Copy(io.Discard, conn); answered.Add(n) })
		flooding.Go(func() {
			for err := error(nil); err == nil; {
				_, err = conn.Write(requests)
			}
		})
	}
	return func() int64 { cancel(); flooding.Wait(); return answered.Load() }
}

// The hog goes through other front-ends, so the two meet only at the range's owner.
func TestOneAccountCannotUseUpAnOwner(t *testing.T) {
	const rows, writers, connectionsEach = 5000, 16, 200
	c := start(t)
	hog, victim := neighbours(t, c)
	table := hog.Tables.NewClient("rows")
	signedTable := must.Get(table.GetTableSASURL(aztables.SASPermissions{Read: true, Add: true}, time.Now().Add(-time.Minute), time.Now().Add(time.Hour)))
	_, signature, _ := strings.Cut(signedTable, "?")
	insertion := "http://" + hostOf(t, c.Nodes[0].Table) + "/hog/rows?" + signature
	var writing sync.WaitGroup
	for first := range writers {
		writing.Go(func() {
			for i := first; i < rows; i += writers {
				row := fmt.Sprintf(`{"PartitionKey":"p","RowKey":"%d","N":%[1]d}`, i)
				response := hog.Send(t.Context(), http.MethodPost, insertion, row, "Content-Type", "application/json", "Accept", "application/json")
				if response.StatusCode != http.StatusCreated {
					t.Errorf("inserting a row: %s", response.Status)
					return
				}
			}
		})
	}
	writing.Wait()
	const protocol = " HTTP/1.1\r\nHost: localhost\r\nAccept: application/json\r\n"

	own := victim.Tables.NewClient("rows")
	writeAndRead := func() error {
		_, err := own.UpsertEntity(t.Context(), []byte(`{"PartitionKey":"p","RowKey":"r"}`), nil)
		if err == nil {
			_, err = own.GetEntity(t.Context(), "p", "r", nil)
		}
		if err == nil {
			_, err = victim.Blobs.UploadBuffer(t.Context(), "uploads", "b", noise(100<<10), nil)
		}
		return err
	}
	servedPromptly(t, "alone", writeAndRead)
	for name, request := range map[string]string{
		"cheap reads":  "GET /hog/rows(PartitionKey='p',RowKey='1')?" + signature + protocol + "\r\n",
		"costly scans": "GET /hog/rows()?$filter=N%20eq%20-1&" + signature + protocol + "\r\n",
		"uploads":      "PUT " + targetOf(signedBlob(hog)) + protocol + "x-ms-blob-type: BlockBlob\r\nContent-Length: 60000\r\n\r\n" + string(noise(60000)),
	} {
		var stops []func() int64
		for _, n := range c.Nodes[1:4] {
			service := n.Table
			if name == "uploads" {
				service = n.Blob
			}
			stops = append(stops, flood(t, hostOf(t, service), connectionsEach, request))
		}
		servedPromptly(t, name, writeAndRead)
		for _, stop := range stops {
			if stop() == 0 {
				t.Errorf("%s: the hog got no answers", name)
			}
		}
	}
}
