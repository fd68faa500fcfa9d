// Package sites_test checks an account's second site. See test/harness for the same under load and faults.
package sites_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/object/site"
	"strake/test/cluster"
	"strake/test/harness"
	"strake/test/must"
)

// pair is two clusters in virtual time. The primary has the container scans.
type pair struct {
	*testing.T
	site.Pair
	primary, secondary *harness.Cluster
}

func withPair(t *testing.T, test func(*pair)) {
	options := harness.Options{Racks: 3}
	harness.Run(t, options, func(t *testing.T, first *harness.Cluster) {
		p := &pair{T: t, primary: first, secondary: first.StartAnother(options)}
		siteOf := func(c *harness.Cluster) site.Site {
			s := must.Get(c.Site(must.Get(c.Admin.Accounts(t.Context())), c.Account))
			s.Audit = &site.Audit{Leader: c.Admin.Leader}
			return s
		}
		p.Pair = site.Pair{Account: first.Account, From: siteOf(p.primary), To: siteOf(p.secondary)}
		must.Get(first.Clients().Blobs.CreateContainer(t.Context(), "scans", nil))
		test(p)
	})
}

func (p *pair) reverse() { p.From, p.To, p.primary, p.secondary = p.To, p.From, p.secondary, p.primary }

func (p *pair) link() {
	must.Succeed(p, p.Link(p.Context(), true))
	p.awaitSync()
}

// awaitSync waits until the secondary says that it has all that came before the call.
func (p *pair) awaitSync() {
	p.Helper()
	since := time.Now().Add(50 * time.Millisecond) // The clusters' times are a round trip from the test's.
	p.primary.Await("the Last Sync Time", func() error {
		term := must.Get(account.Load(p.Context(), p.From.Accounts.Executor, account.Snapshot{})).LinkOf(p.Account).Site.Term
		if progress := must.Get(site.ReadProgress(p.Context(), p.To.Accounts.Executor, p.Account, term)); progress.LastSync.Time().Before(since) {
			return fmt.Errorf("it is %+v", progress)
		}
		return nil
	})
}

func (p *pair) cut() {
	for _, a := range p.primary.Nodes {
		for _, endpoint := range p.To.Endpoints {
			p.primary.Network.Cut(a.Addr, must.Get(url.Parse(endpoint)).Host)
		}
	}
}

func own(c *harness.Cluster) cluster.Clients { return c.ClientsVia("n2", cluster.NoRetries) }

func secondaryName(c *harness.Cluster) cluster.Clients {
	connection := strings.ReplaceAll(c.ConnectionStringVia(c.With(admin.Frontend)[1]), "/"+c.Account, "/"+c.Account+"-secondary")
	return must.Get(cluster.NewClients(connection, c.HTTP, cluster.NoRetries))
}

func (p *pair) put(via cluster.Clients, name string, content []byte) error {
	_, err := via.Blobs.UploadBuffer(p.Context(), "scans", name, content, nil)
	return err
}

func (p *pair) get(via cluster.Clients, name string) ([]byte, error) {
	response, err := via.Blobs.DownloadStream(p.Context(), "scans", name, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (p *pair) expectBlob(via cluster.Clients, name string, want []byte) {
	p.Helper()
	if got, err := p.get(via, name); err != nil || !bytes.Equal(got, want) {
		p.Fatalf("%s reads as %d bytes, %.20q, and should be %d, %.20q: %v", name, len(got), got, len(want), want, err)
	}
}

func statusOf(err error) int {
	if failure, answered := errors.AsType[*azcore.ResponseError](err); answered {
		return failure.StatusCode
	}
	return 0
}

func (p *pair) expectStatus(what string, want int) func(any, error) {
	return func(_ any, err error) {
		p.Helper()
		if statusOf(err) != want {
			p.Errorf("%s should get %d, and got %v", what, want, err)
		}
	}
}

func noise(length int) []byte {
	content := make([]byte, length)
	must.Get(rand.NewChaCha8([32]byte{byte(length)}).Read(content))
	return content
}

// writeAtEither writes through whichever site will have it, which must not be both, and returns what the blob now holds.
func (p *pair) writeAtEither(name string, old, content []byte) []byte {
	p.Helper()
	taken := 0
	for _, c := range []*harness.Cluster{p.primary, p.secondary} {
		if err := p.put(own(c), name, content); err == nil {
			taken, old = taken+1, content
		} else if statusOf(err) != http.StatusServiceUnavailable {
			p.Fatal(err)
		}
	}
	if taken > 1 {
		p.Fatal("both sites take writes")
	}
	for _, c := range []*harness.Cluster{p.primary, p.secondary} {
		if got, err := p.get(own(c), name); statusOf(err) != http.StatusServiceUnavailable && !bytes.Equal(got, old) {
			p.Fatalf("a site shows %q, and not %q: %v", got, old, err)
		}
	}
	return old
}
