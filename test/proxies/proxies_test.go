//go:build scripts

package proxies

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/test/cluster"
	"strake/test/must"
)

// startProxy runs one with its configuration from deploy/, in which only the addresses and the paths are changed. Each
// of the front-ends is the addresses of its Blob, Queue, Table and admin ports. It returns the proxy's first port.
func startProxy(t *testing.T, c *cluster.Cluster, program string, frontends [3][4]string) int {
	dir, port := t.TempDir(), cluster.ReservePorts(t, 3)
	pair := must.Get(certs.Issue(certs.Pair{Cert: must.Get(os.ReadFile(c.CAFile)), Key: must.Get(os.ReadFile(filepath.Join(c.Dir, "ca.key")))}, "proxy", "127.0.0.1"))
	write := func(name, text string) string {
		must.Succeed(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	changes := []string{"/etc/strake/ca.pem", c.CAFile, "/etc/strake/proxy.pem", write("proxy.pem", string(pair.Cert)+string(pair.Key))}
	for i, addrs := range frontends {
		_, adminPort, _ := net.SplitHostPort(addrs[3])
		changes = append(changes, fmt.Sprintf("10.0.%d.1:10000 port 10003", i+1), addrs[0]+" port "+adminPort)
		for service := range 3 {
			changes = append(changes, fmt.Sprintf("10.0.%d.1:%d", i+1, 10000+service), addrs[service])
		}
	}
	for service := range 3 {
		changes = append(changes, fmt.Sprint("10.0.0.10:", 10000+service), fmt.Sprint("127.0.0.1:", port+service), fmt.Sprint("strake_", 10000+service), fmt.Sprint("strake_", port+service))
	}
	adapted := func(name string) string {
		return write(name, strings.NewReplacer(changes...).Replace(string(must.Get(os.ReadFile("../../deploy/"+name)))))
	}
	args := []string{"-f", adapted("haproxy.cfg")}
	if program == "nginx" {
		main := "daemon off; master_process off; pid pid; events {} http { access_log off; gzip on; gzip_types *; charset koi8-r; ssi on; include " + adapted("nginx.conf") + ";"
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			main += kind + "_temp_path " + kind + ";"
		}
		args = []string{"-p", dir, "-e", "stderr", "-c", write("main.conf", main+"}")}
	}
	command := exec.CommandContext(t.Context(), program, args...)
	command.Stderr, command.SysProcAttr = t.Output(), cluster.EndWithParent()
	must.Succeed(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // It has been killed.
	c.Await(program+" to listen", func() error {
		conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", port+2))
		if err == nil {
			conn.Close()
		}
		return err
	})
	return port
}

func forEachProxy(t *testing.T, test func(t *testing.T, c *cluster.Cluster, program string)) {
	for _, program := range []string{"haproxy", "nginx"} {
		t.Run(program, func(t *testing.T) {
			test(t, cluster.Init(t, []string{"a", "b", "c"}, "--access-log", "all", "--trusted-proxies", "127.0.0.1"), program)
		})
	}
}

func TestClientsWorkThroughTheProxies(t *testing.T) {
	forEachProxy(t, func(t *testing.T, c *cluster.Cluster, program string) {
		c.StartNodes(c.IDs("")...)
		c.JSON(nil, "status", "--wait", "80s")
		var frontends [3][4]string
		for i, n := range c.With(admin.Frontend) {
			for j, address := range []string{n.Blob, n.Queue, n.Table, n.Admin} {
				frontends[i][j] = must.Get(url.Parse(address)).Host
			}
		}
		port := startProxy(t, c, program, frontends)
		at := func(port int) string { return "https://127.0.0.1:" + strconv.Itoa(port) + "/" + c.Account }
		client := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 20)}}
		transport := &http.Transport{DialContext: client.DialContext, TLSClientConfig: must.Get(c.ClientTLS())}
		connection := c.ConnectionStringVia(admin.Node{Blob: at(port), Queue: at(port + 1), Table: at(port + 2)})
		clients, ctx := must.Get(cluster.NewClients(connection, &http.Client{Transport: transport}, cluster.NoRetries)), t.Context()

		must.Get(clients.Blobs.CreateContainer(ctx, "scans", nil))
		content, metadata := make([]byte, 20<<20), map[string]*string{}
		rand.Read(content)
		for i := range 900 {
			metadata[fmt.Sprint("a_", i)] = new("v")
		}
		for _, name := range []string{"plain", "a//b/ c+d%2F?#&ü"} {
			blob := clients.Blobs.ServiceClient().NewContainerClient("scans").NewBlockBlobClient(name)
			must.Get(blob.Upload(ctx, streaming.NopCloser(bytes.NewReader(content)), &blockblob.UploadOptions{Metadata: metadata}))
			download := must.Get(blob.DownloadStream(ctx, nil))
			if !bytes.Equal(must.Get(io.ReadAll(download.Body)), content) || len(download.Metadata) != len(metadata) || *must.Get(blob.GetProperties(ctx, nil)).ContentLength != 20<<20 {
				t.Errorf("%q has changed on its way, and has %d of its metadata", name, len(download.Metadata))
			}
		}
		page, text := clients.Blobs.ServiceClient().NewContainerClient("scans").NewBlockBlobClient("page"), strings.Repeat(`<!--# echo var="uri" -->`, 100)
		stored := must.Get(page.Upload(ctx, streaming.NopCloser(strings.NewReader(text)), &blockblob.UploadOptions{HTTPHeaders: &blob.HTTPHeaders{BlobContentType: new("text/html")}}))
		read := must.Get(page.DownloadStream(ctx, nil))
		if got := string(must.Get(io.ReadAll(read.Body))); got != text || read.ETag == nil || *read.ETag != *stored.ETag || *read.ContentType != "text/html" {
			t.Errorf("a page has changed on its way, to %.50q with the headers %+v", got, read.DownloadResponse)
		}
		must.Get(clients.Tables.CreateTable(ctx, "parcels", nil))
		table, row := clients.Tables.NewClient("parcels"), []byte(`{"PartitionKey":"a b","RowKey":"it's 5%"}`)
		must.Get(table.SubmitTransaction(ctx, []aztables.TransactionAction{{ActionType: aztables.TransactionTypeAdd, Entity: row}}, nil))
		must.Get(table.UpdateEntity(ctx, row, &aztables.UpdateEntityOptions{UpdateMode: aztables.UpdateModeMerge}))
		must.Get(clients.Queues.CreateQueue(ctx, "dispatch", nil))
		queue := clients.Queues.NewQueueClient("dispatch")
		must.Get(queue.EnqueueMessage(ctx, "17", nil))
		message := must.Get(queue.DequeueMessage(ctx, nil)).Messages[0]
		must.Get(queue.DeleteMessage(ctx, *message.MessageID, *message.PopReceipt, nil))
		c.Await("the client's own address in the access log", func() error {
			if logged, _ := os.ReadFile(filepath.Join(c.Dir, "an1", "access.log")); !bytes.Contains(logged, []byte("127.0.0.20")) {
				return fmt.Errorf("it has %.300s", logged)
			}
			return nil
		})
	})
}

// The front-ends here take an append, and die before they answer.
func TestNoProxySendsARequestTwice(t *testing.T) {
	forEachProxy(t, func(t *testing.T, c *cluster.Cluster, program string) {
		var appends atomic.Int64
		var frontends [3][4]string
		for i, id := range c.IDs(admin.Frontend) {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if must.Get(io.Copy(io.Discard, r.Body)); r.Method == http.MethodPut {
					appends.Add(1)
					panic(http.ErrAbortHandler)
				}
			}))
			server.TLS = &tls.Config{Certificates: []tls.Certificate{must.Get(tls.LoadX509KeyPair(filepath.Join(c.Dir, id, "short-lived.pem"), filepath.Join(c.Dir, id, "node.key")))}}
			server.StartTLS()
			t.Cleanup(server.Close)
			addr := server.Listener.Addr().String()
			frontends[i] = [4]string{addr, addr, addr, addr}
		}
		address := fmt.Sprintf("https://127.0.0.1:%d/account/scans/log?comp=appendblock", startProxy(t, c, program, frontends))
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: must.Get(c.ClientTLS())}}
		for sent := int64(1); sent <= 10; sent++ {
			for range 3 { // So the append finds a connection that has been used.
				must.Get(client.Get(address)).Body.Close()
			}
			response, err := client.Do(must.Get(http.NewRequest(http.MethodPut, address, io.LimitReader(rand.Reader, sent%2))))
			if err == nil {
				response.Body.Close()
			}
			if appends.Load() > sent || err == nil && response.StatusCode != http.StatusBadGateway {
				t.Fatalf("%d appends have arrived %d times, and the last got %v, %v", sent, appends.Load(), response, err)
			} else if appends.Load() < sent { // nginx has given up on every front-end for a while.
				if sent < 3 {
					t.Fatal("the appends do not arrive")
				}
				break
			}
		}
	})
}
