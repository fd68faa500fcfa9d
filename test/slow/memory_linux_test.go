//go:build slow

package slow

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue"
	queuesas "github.com/Azure/azure-sdk-for-go/sdk/storage/azqueue/sas"

	"strake/internal/admin"
	"strake/test/cluster"
	"strake/test/margin"
	"strake/test/must"
)

const (
	budgetMiB   = 256
	crowdLength = 6 * time.Second
)

// A demand prepares data, and returns the request that each of a crowd makes.
type demand func(t *testing.T, c *cluster.Cluster) func(caller int) *http.Request

func TestNoCrowdTakesANodePastTwiceItsMemory(t *testing.T) {
	for name, tc := range map[string]struct {
		demand  demand
		callers int
		least   int64 // How many of them must be served.
	}{
		"pages of few rows":             {askTable(240, 1, "()"), 600, 1},
		"large rows":                    {askTable(1, 30, "(PartitionKey='p',RowKey='0')"), 1500, 1},
		"missing properties in a batch": {selectInBatch, 100, 1},
		"refused parts of a batch":      {refusedParts, 30, 1},
		"a blob of many pieces":         {readPieces(""), 300, 1},
		"its list of blocks":            {readPieces("&comp=blocklist"), 300, 1},
		"renames of such blobs":         {renamePieces, 60, 60},
		"messages that must be escaped": {peekQuotes, 300, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := cluster.Start(t, cluster.Options{Memory: fmt.Sprint(budgetMiB, "MiB")})
			request := tc.demand(t, c)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var crowd sync.WaitGroup
			var served atomic.Int64
			for i := range tc.callers {
				crowd.Go(func() {
					if strings.HasPrefix(askAndStall(ctx, request(i)), "2") {
						served.Add(1)
					}
				})
			}
			peak := 0
			for began := time.Now(); ctx.Err() == nil && peak <= 2*budgetMiB && (time.Since(began) < crowdLength || served.Load() < tc.least); {
				time.Sleep(50 * time.Millisecond)
				peak = highestPeakMiB(t, c)
			}
			cancel()
			crowd.Wait()
			t.Logf("the peak was %d MiB, and %d callers were served", peak, served.Load())
			margin.Note(t, "the peak in MiB", peak, 2*budgetMiB)
			if peak > 2*budgetMiB || served.Load() < tc.least {
				t.Errorf("a node with a budget of %d MiB took %d, and %d callers were served", budgetMiB, peak, served.Load())
			}
		})
	}
}

func TestQueriesInBatchesWaitTheirTurnForMemory(t *testing.T) {
	const callers = 20
	c := cluster.Start(t, cluster.Options{Memory: fmt.Sprint(budgetMiB, "MiB")})
	request := selectInBatch(t, c)
	var crowd sync.WaitGroup
	var served atomic.Int64
	for i := range callers {
		crowd.Go(func() {
			response, err := http.DefaultClient.Do(request(i))
			if err != nil {
				return
			}
			defer response.Body.Close()
			if n, _ := io.Copy(io.Discard, response.Body); response.StatusCode == http.StatusAccepted && n > 1<<20 {
				served.Add(1)
			}
		})
	}
	crowd.Wait()
	if served.Load() != callers {
		t.Errorf("%d of %d callers were served", served.Load(), callers)
	}
}

// askAndStall reads the start of an answer, and no more. It returns the final status, if one came.
func askAndStall(ctx context.Context, request *http.Request) string {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", request.URL.Host)
	if err != nil {
		return ""
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	status := make([]byte, len("HTTP/1.1 200"))
	if conn.(*net.TCPConn).SetReadBuffer(4<<10) != nil || request.Write(conn) != nil {
		return ""
	}
	for {
		if _, err := io.ReadFull(conn, status); err != nil {
			return ""
		}
		if code := string(status[len("HTTP/1.1 "):]); code != "100" {
			return code
		}
		// A long rename sends interim answers, to learn whether its client is still there.
		if _, err := io.CopyN(io.Discard, conn, int64(len(" Continue\r\n\r\n"))); err != nil {
			return ""
		}
	}
}

func highestPeakMiB(t *testing.T, c *cluster.Cluster) (highest int) {
	for _, id := range c.IDs(admin.Frontend) {
		_, line, _ := strings.Cut(string(must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", c.PID(id))))), "VmHWM:")
		var kib int
		if _, err := fmt.Sscan(line, &kib); err != nil {
			t.Fatalf("%s has died", id)
		}
		highest = max(highest, kib>>10)
	}
	return highest
}

func newRequest(method, address, body string, headers ...string) *http.Request {
	request := must.Get(http.NewRequest(method, address, strings.NewReader(body)))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	return request
}

// fillTable returns the account's address, and a signature to read its table "rows".
func fillTable(t *testing.T, c *cluster.Cluster, rows, properties int) (account, signature string) {
	must.Get(c.Clients().Tables.CreateTable(t.Context(), "rows", nil))
	table, members := c.Clients().Tables.NewClient("rows"), ""
	for i := range properties {
		members += fmt.Sprintf(`,"p%d":"%s"`, i, strings.Repeat("x", 16_000))
	}
	for i := range rows {
		must.Get(table.AddEntity(t.Context(), fmt.Appendf(nil, `{"PartitionKey":"p","RowKey":"%d"%s}`, i, members), nil))
	}
	values := aztables.SASSignatureValues{TableName: "rows", Permissions: "r", ExpiryTime: time.Now().UTC().Add(time.Hour)}
	front, _ := c.Node(c.IDs(admin.Frontend)[0])
	return "http://" + must.Get(url.Parse(front.Table)).Host + "/" + c.Account + "/", must.Get(values.Sign(must.Get(aztables.NewSharedKeyCredential(c.Account, c.Key))))
}

func askTable(rows, properties int, which string) demand {
	return func(t *testing.T, c *cluster.Cluster) func(int) *http.Request {
		account, signature := fillTable(t, c, rows, properties)
		return func(int) *http.Request { return newRequest("GET", account+"rows"+which+"?"+signature, "") }
	}
}

func missingProperties() string {
	var names []string
	for i := range 120 {
		names = append(names, fmt.Sprint(strings.Repeat("n", 250), i))
	}
	return strings.Join(names, ",")
}

func selectInBatch(t *testing.T, c *cluster.Cluster) func(int) *http.Request {
	account, signature := fillTable(t, c, 500, 0)
	body := "--b\r\nContent-Type: application/http\r\n\r\nGET /rows()?$select=" + missingProperties() + " HTTP/1.1\r\n\r\n\r\n--b--\r\n"
	return func(int) *http.Request {
		return newRequest("POST", account+"$batch?"+signature, body, "Content-Type", "multipart/mixed; boundary=b")
	}
}

func signedContainer(t *testing.T, c *cluster.Cluster) (address, signature string) {
	must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "box", nil))
	all := sas.ContainerPermissions{Read: true, Write: true, Create: true, Delete: true, List: true, Move: true}
	address, signature, _ = strings.Cut(must.Get(c.Clients().Blobs.ServiceClient().NewContainerClient("box").GetSASURL(all, time.Now().Add(time.Hour), nil)), "?")
	return address, signature
}

func refusedParts(t *testing.T, c *cluster.Cluster) func(int) *http.Request {
	address, signature := signedContainer(t, c)
	part := "--b\r\n\r\nDELETE /box/x HTTP/1.1\r\nAuthorization: SharedKey " + c.Account + ":x\r\nx-ms-a: " + strings.Repeat(`"`, 16_000) + "\r\n\r\n\r\n"
	body := strings.Repeat(part, 255) + "--b--\r\n"
	return func(int) *http.Request {
		return newRequest("POST", address+"?restype=container&comp=batch&"+signature, body, "Content-Type", "multipart/mixed; boundary=b")
	}
}

// putPieces makes a blob of 50,000 blocks, which are all the same one.
func putPieces(t *testing.T, c *cluster.Cluster, name string, blockBytes int) {
	blob, id := c.Clients().Blobs.ServiceClient().NewContainerClient("box").NewBlockBlobClient(name), base64.StdEncoding.EncodeToString([]byte("id"))
	must.Get(blob.StageBlock(t.Context(), id, streaming.NopCloser(bytes.NewReader(make([]byte, blockBytes))), nil))
	must.Get(blob.CommitBlockList(t.Context(), slices.Repeat([]string{id}, 50_000), nil))
}

func readPieces(query string) demand {
	return func(t *testing.T, c *cluster.Cluster) func(int) *http.Request {
		address, signature := signedContainer(t, c)
		putPieces(t, c, "log", 9<<20)
		return func(int) *http.Request { return newRequest("GET", address+"/log?"+signature+query, "") }
	}
}

func renamePieces(t *testing.T, c *cluster.Cluster) func(int) *http.Request {
	address, signature := signedContainer(t, c)
	for i := range 60 {
		putPieces(t, c, fmt.Sprint("log", i), 64<<10)
	}
	return func(i int) *http.Request {
		return newRequest("PUT", fmt.Sprint(address, "/moved", i, "?", signature), "", "x-ms-rename-source", fmt.Sprint("/box/log", i, "?", signature))
	}
}

func peekQuotes(t *testing.T, c *cluster.Cluster) func(int) *http.Request {
	must.Get(c.Clients().Queues.CreateQueue(t.Context(), "quotes", nil))
	queue := c.Clients().Queues.NewQueueClient("quotes")
	for range 32 {
		must.Get(queue.EnqueueMessage(t.Context(), strings.Repeat(`"`, 64<<10), nil))
	}
	values := queuesas.QueueSignatureValues{QueueName: "quotes", Permissions: "r", ExpiryTime: time.Now().UTC().Add(time.Hour)}
	signature := must.Get(values.SignWithSharedKey(must.Get(azqueue.NewSharedKeyCredential(c.Account, c.Key))))
	return func(int) *http.Request {
		return newRequest("GET", queue.URL()+"/messages?peekonly=true&numofmessages=32&"+signature.Encode(), "")
	}
}
