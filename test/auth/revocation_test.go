package auth_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	blobsas "github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/test/cluster"
	"strake/test/must"
)

const (
	// recheckTime is more than a transfer may go on without a look at its credentials.
	recheckTime = 3 * time.Second

	// longBlobBytes is more than the sockets between a front-end and its client can hold.
	longBlobBytes = 48 << 20
)

// begin sends a request but for the end of its body, and returns what sends that and gets the answer.
func (f *fixture) begin(method, address, headers, start, end string) (finish func() *http.Response) {
	u := must.Get(url.Parse(address))
	conn := must.Get(net.Dial("tcp", u.Host))
	f.Cleanup(func() { conn.Close() })
	must.Get(fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\n%sContent-Length: %d\r\n\r\n%s", method, u.RequestURI(), u.Host, headers, len(start)+len(end), start))
	return func() *http.Response {
		must.Get(io.WriteString(conn, end))
		return must.Get(http.ReadResponse(bufio.NewReader(conn), nil))
	}
}

// transfers begins an upload and a download, and returns what finishes both and says which succeeded.
func (f *fixture) transfers(box *container.Client, signature string) (finish func() (uploaded, downloaded bool)) {
	upload := f.begin("PUT", box.URL()+"/new?"+signature, "x-ms-blob-type: BlockBlob\r\n", strings.Repeat("x", 10<<10), "x")
	download := f.begin("GET", box.URL()+"/long?"+signature, "", "", "")()
	if download.StatusCode != http.StatusOK {
		f.Fatal(download.Status)
	}
	return func() (uploaded, downloaded bool) {
		status := upload().StatusCode // It goes first, since a small upload that takes 10 s gets 503.
		_, err := io.Copy(io.Discard, download.Body)
		if status != http.StatusCreated && status != http.StatusForbidden {
			f.Errorf("an upload got %d", status)
		}
		return status == http.StatusCreated, err == nil
	}
}

func (f *fixture) boxWithLongBlob(clients cluster.Clients, name string) *container.Client {
	must.Get(clients.Blobs.CreateContainer(f.Context(), name, nil))
	must.Get(clients.Blobs.UploadBuffer(f.Context(), name, "long", make([]byte, longBlobBytes), nil))
	return clients.Blobs.ServiceClient().NewContainerClient(name)
}

func queryOf(address string, err error) string {
	return must.Get(url.Parse(must.Get(address, err))).RawQuery
}

// beginBatch sends only padding at first, and a query of the table "rows" at the end.
func (f *fixture) beginBatch(connection string) (finish func() *http.Response) {
	field := func(name string) string {
		return regexp.MustCompile(name + "=([^;]+)").FindStringSubmatch(connection)[1]
	}
	signature := must.Get(aztables.SASSignatureValues{TableName: "rows", Permissions: "r", ExpiryTime: fromNow(time.Hour)}.
		Sign(must.Get(aztables.NewSharedKeyCredential(field("AccountName"), field("AccountKey")))))
	return f.begin("POST", field("TableEndpoint")+"/$batch?"+signature, "Content-Type: multipart/mixed; boundary=b\r\n",
		strings.Repeat("x", 10<<10), "\r\n--b\r\nContent-Type: application/http\r\n\r\nGET /"+field("AccountName")+"/rows() HTTP/1.1\r\n\r\n\r\n--b--\r\n")
}

func testAReplacedKeyStopsRequestsThatAreUnderWay(f *fixture) {
	keys, expiry := f.account("create", "underway"), fromNow(time.Hour)
	old, other := f.cluster.Connect(keys[0], cluster.QuickRetries), f.cluster.Connect(keys[1], cluster.QuickRetries)
	box, both := f.boxWithLongBlob(old, "box"), blobsas.ContainerPermissions{Read: true, Write: true}
	byOld := f.transfers(box, queryOf(box.GetSASURL(both, expiry, nil)))
	byOther := f.transfers(box, queryOf(other.Blobs.ServiceClient().NewContainerClient("box").GetSASURL(both, expiry, nil)))

	must.Get(old.Tables.CreateTable(f.Context(), "rows", nil))
	batchByOld, batchByOther := f.beginBatch(keys[0]), f.beginBatch(keys[1])

	f.account("rotate", "underway", "key1")
	f.awaitRevocation(keys[0])
	time.Sleep(recheckTime)
	if a, b := batchByOld(), batchByOther(); a.StatusCode != http.StatusForbidden || b.StatusCode != http.StatusAccepted {
		f.Errorf("a batch got %s under the replaced key, and %s under the other", a.Status, b.Status)
	}
	if uploaded, downloaded := byOld(); uploaded || downloaded {
		f.Errorf("under the replaced key: uploaded %t, downloaded %t", uploaded, downloaded)
	}
	if got := statusOf(other.Blobs.DownloadStream(f.Context(), "box", "new", nil)); got != http.StatusNotFound {
		f.Errorf("the refused upload's blob: %d", got)
	}
	if uploaded, downloaded := byOther(); !uploaded || !downloaded {
		f.Errorf("under the other key: uploaded %t, downloaded %t", uploaded, downloaded)
	}
}

func testARemovedPolicyStopsRequestsThatAreUnderWay(f *fixture) {
	const name = "withdrawn"
	box := f.boxWithLongBlob(f.Clients, name)
	setPolicies := func(expiry time.Time, ids ...string) {
		options := new(container.SetAccessPolicyOptions)
		for _, id := range ids {
			options.ContainerACL = append(options.ContainerACL, &container.SignedIdentifier{
				ID: &id, AccessPolicy: &container.AccessPolicy{Permission: new("rw"), Expiry: &expiry},
			})
		}
		must.Get(box.SetAccessPolicy(f.Context(), options))
	}
	setPolicies(fromNow(time.Hour), "removed", "renewed")
	byRemoved, byRenewed := f.transfers(box, f.signBlob(terms{name: name, policy: "removed"})), f.transfers(box, f.signBlob(terms{name: name, policy: "renewed"}))
	setPolicies(fromNow(2*time.Hour), "renewed")
	time.Sleep(recheckTime)
	if uploaded, downloaded := byRemoved(); uploaded || downloaded {
		f.Errorf("under the removed policy: uploaded %t, downloaded %t", uploaded, downloaded)
	}
	if uploaded, downloaded := byRenewed(); !uploaded || !downloaded {
		f.Errorf("under the renewed policy: uploaded %t, downloaded %t", uploaded, downloaded)
	}
}
