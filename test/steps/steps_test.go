package steps_test

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/sas"

	"strake/internal/admin"
	"strake/internal/backup"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/site"
	"strake/internal/partition"
	streams "strake/internal/stream/client"
	"strake/internal/tools/importer"
	"strake/internal/tools/importer/source"
	"strake/test/harness"
	"strake/test/must"
)

var small = harness.Options{Racks: 3}

// endpointOf signs with the key that all the clusters of a harness have.
func endpointOf(t *testing.T, c *harness.Cluster, suffix string) endpoint {
	all := sas.AccountPermissions{Read: true, Write: true, Delete: true, DeletePreviousVersion: true, List: true, Add: true, Create: true}
	signed := must.Get(c.Clients().Blobs.ServiceClient().GetSASURL(sas.AccountResourceTypes{Container: true, Object: true}, all, time.Now().Add(24*time.Hour), nil))
	return endpoint{t, c.HTTP, c.With(admin.Frontend)[0].Blob + suffix + "/scans", must.Get(url.Parse(signed)).RawQuery}
}

// withModels runs a test with versions, with soft delete, and with neither.
func withModels(t *testing.T, firstSeed uint64, test func(*model, *harness.Cluster)) {
	defer blob.LowerBounds()()
	for i, protection := range []blob.Protection{{}, {Versioning: true}, {KeepBlobs: time.Hour}} {
		seed := firstSeed + uint64(i)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			harness.Run(t, small, func(t *testing.T, c *harness.Cluster) {
				must.Get(c.Clients().Blobs.CreateContainer(t.Context(), "scans", nil))
				must.Get(must.Get(c.Admin.Accounts(t.Context())).Protect(t.Context(), c.Account, func(p *blob.Protection) { *p = protection }))
				test(newModel(endpointOf(t, c, ""), seed, protection.Versioning), c)
			})
		})
	}
}

func TestBlobsInStepsAgreeWithTheirModelBeforeAndAfterARestore(t *testing.T) {
	withModels(t, 10, func(m *model, c *harness.Cluster) {
		m.renames = true
		m.change(100)
		m.checkAll(m.endpoint)

		archive, restored := must.Get(c.Backups(nil).Create(m.T)), c.StartAnother(small)
		must.Succeed(m, restored.Backups(nil).Restore(m.Context(), archive, backup.Selection{}))
		m.endpoint = endpointOf(m.T, restored, "")
		m.checkAll(m.endpoint)
		m.change(30)
		m.checkAll(m.endpoint)
	})
}

func TestBlobsInStepsAgreeWithTheirModelAtASecondSite(t *testing.T) {
	withModels(t, 20, func(m *model, c *harness.Cluster) {
		second := c.StartAnother(small)
		siteOf := func(c *harness.Cluster) site.Site {
			return must.Get(c.Site(must.Get(c.Admin.Accounts(m.Context())), c.Account))
		}
		pair := site.Pair{Account: c.Account, From: siteOf(c), To: siteOf(second)}
		m.change(40) // The seed brings these, and the outboxes the next.
		must.Succeed(m, pair.Link(m.Context(), true))
		m.change(40)
		since := time.Now().Add(time.Second)
		c.Await("the Last Sync Time", func() error {
			term := must.Get(account.Load(m.Context(), pair.From.Accounts.Executor, account.Snapshot{})).LinkOf(c.Account).Site.Term
			if progress := must.Get(site.ReadProgress(m.Context(), pair.To.Accounts.Executor, c.Account, term)); progress.LastSync.Time().Before(since) {
				return fmt.Errorf("it is %+v", progress)
			}
			return nil
		})
		m.checkAll(endpointOf(m.T, second, "-secondary"))

		must.Succeed(m, pair.FailOver(m.Context()))
		m.endpoint = endpointOf(m.T, second, "")
		m.change(30)
		m.checkAll(m.endpoint)
	})
}

// slowSteps makes a commit in steps last for longer than an import gives any one command.
type slowSteps struct{ partition.Executor }

func (s slowSteps) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command.Name == "blob.assemble" {
		time.Sleep(8 * time.Second)
	}
	return s.Executor.Execute(ctx, command, request)
}

func TestBlobsInStepsAreImported(t *testing.T) {
	withModels(t, 30, func(m *model, c *harness.Cluster) {
		usual := http.DefaultTransport
		http.DefaultTransport = &http.Transport{DialContext: c.Dial, IdleConnTimeout: time.Second}
		from := must.Get(source.Open(c.ConnectionStringVia(c.With(admin.Frontend)[0])))
		http.DefaultTransport = usual

		to := c.StartAnother(small)
		snapshots := map[string]string{} // The new names, by the blob's and the old.
		config := importer.Config{
			Source: from, Account: to.Account, Executor: slowSteps{must.Get(to.Admin.Accounts(m.Context())).Executor},
			Streams: streams.New(streams.Config{Endpoint: to.Admin.Endpoint, Leader: to.Admin.Leader, Log: to.Log}),
			Tell: func(e importer.Event) {
				if e.Kind == importer.Skipped {
					m.Errorf("%s was skipped: %s", e.Name, e.Detail)
				} else if e.Kind == importer.Snapshot {
					snapshots[strings.TrimPrefix(e.Name, "blob/scans/")+"snapshot="+url.QueryEscape(e.Snapshot)] = e.Detail
				}
			},
		}
		for range 2 {
			m.change(50)
			must.Succeed(m, (&importer.Pass{Config: config}).Run(m.Context()))
		}
		check := &importer.Pass{Config: config, Verify: true}
		if err := check.Run(m.Context()); err != nil || check.Counts.Differences() > 0 {
			m.Fatalf("the check found %d differences: %v", check.Counts.Differences(), err)
		}

		for name, h := range m.blobs { // An import takes neither versions nor uncommitted blocks.
			kept := maps.Clone(h.kept)
			h.kept, h.staged = map[string]state{}, map[string]string{}
			for query, s := range kept {
				if isSnapshot(query, s) {
					h.kept["snapshot="+url.QueryEscape(snapshots[name+query])] = s
				}
			}
		}
		m.checkAll(endpointOf(m.T, to, ""))
	})
}
