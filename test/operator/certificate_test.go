package operator

import (
	"crypto/tls"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"

	"strake/internal/admin"
	"strake/internal/certs"
	"strake/test/cluster"
	"strake/test/must"
)

func TestTheOperatorsOwnCertificate(t *testing.T) {
	t.Parallel()
	authority := must.Get(certs.NewAuthority("somebody else"))
	own := must.Get(certs.Issue(authority, "storage", "127.0.0.1"))
	write := func(content []byte) string {
		path := filepath.Join(t.TempDir(), "pem")
		must.Succeed(t, os.WriteFile(path, content, 0o600))
		return path
	}
	_, err := cluster.Run(t, "init", "--out", t.TempDir(), "--hosts", "any", "--https-cert", write(own.Cert), "--https-key", write(authority.Key))
	wantOneLine(t, err, "does not match")

	c := cluster.Init(t, []string{"a", "b", "c"}, "--https-cert", write(own.Cert), "--https-key", write(own.Key))
	c.StartNodes(c.IDs("")...)
	c.AwaitHealthy()
	c.JSON(nil, "node", "add", "--host", "127.0.0.1", "--rack", "d")
	c.Reload()
	c.StartNodes("dn1")
	c.AwaitHealthy()

	trust := &tls.Config{RootCAs: must.Get(certs.Pool(write(authority.Cert)))}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
	scraper := &http.Client{Transport: &http.Transport{TLSClientConfig: must.Get(c.ClientTLS()), DisableKeepAlives: true}}
	for _, n := range c.With(admin.Frontend) {
		options := &azblob.ClientOptions{ClientOptions: azcore.ClientOptions{Transport: web, Retry: cluster.QuickRetries}}
		must.Get(must.Get(azblob.NewClientFromConnectionString(c.ConnectionStringVia(n), options)).CreateContainer(t.Context(), "via"+n.ID, nil))
		for _, url := range []string{n.Queue, n.Table} {
			must.Get(web.Get(url)).Body.Close()
		}
		must.Get(scraper.Get(n.Admin + "healthz")).Body.Close()
		if conn, err := tls.Dial("tcp", n.Addr, trust); err == nil {
			conn.Close()
			t.Errorf("%s shows that certificate to other nodes", n.ID)
		}
	}
}
