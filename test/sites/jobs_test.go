package sites_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/partition"
	"strake/test/harness"
	"strake/test/must"
)

// awaitBlobs waits until so many are listed, with those that are soft-deleted.
func awaitBlobs(t *testing.T, c *harness.Cluster, want int) {
	c.Await(fmt.Sprint(want, " blobs"), func() error {
		options := &azblob.ListBlobsFlatOptions{Include: azblob.ListBlobsInclude{Deleted: true}}
		page, err := c.Clients().Blobs.NewListBlobsFlatPager("scans", options).NextPage(t.Context())
		if err == nil && len(page.Segment.BlobItems) != want {
			return fmt.Errorf("there are %d", len(page.Segment.BlobItems))
		}
		return err
	})
}

func TestAfterARecoveryRulesWaitForAnOperatorAndPurgesGoOn(t *testing.T) {
	harness.Run(t, harness.Options{Racks: 3}, func(t *testing.T, c *harness.Cluster) {
		const age = 20 * time.Second
		ctx, accounts := t.Context(), must.Get(c.Admin.Accounts(t.Context()))
		must.Get(c.Clients().Blobs.CreateContainer(ctx, "scans", nil))
		must.Get(accounts.Protect(ctx, c.Account, func(p *blob.Protection) { p.KeepBlobs = time.Second }))
		must.Get(accounts.SetRule(ctx, c.Account, blob.Rule{Container: "scans", BlobAge: age}))
		c.FallBehind()()
		must.Get(c.Clients().Blobs.UploadBuffer(ctx, "scans", "a", []byte("a"), nil))

		time.Sleep(age + 10*time.Second)
		must.Get(c.Clients().Blobs.ServiceClient().NewContainerClient("scans").NewBlobClient("a").GetProperties(ctx, nil))
		if notices := must.Get(c.Admin.Status(ctx)).Verdict.Notices; !slices.ContainsFunc(notices, func(n admin.Cause) bool { return n.Code == "rules-held" }) {
			t.Errorf("the notices are %+v", notices)
		}
		must.Get(account.ResumeRules(ctx, accounts, c.Account))
		awaitBlobs(t, c, 0)
	})
}

func TestAPromotionThatRenewsAccessCallsNoWebhook(t *testing.T) {
	withPair(t, func(p *pair) {
		var calls atomic.Int64
		listener := must.Get(p.primary.ListenOutside())
		hook := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			calls.Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
		})}
		go hook.Serve(listener)
		defer hook.Close()
		p.link()
		subscription := account.Subscription{Name: "partner", Container: "scans", Webhook: "http://" + listener.Addr().String()}
		must.Get(p.From.Accounts.Subscribe(p.Context(), p.Account, "https://blobs.example", subscription))
		must.Succeed(p, p.put(own(p.primary), "a", nil))
		p.awaitSync()
		p.primary.Kill(p.primary.IDs(admin.Partition)...)
		time.Sleep(time.Second)
		if calls.Swap(0) == 0 {
			p.Fatal("the primary has not called the webhook")
		}

		p.To.RenewAccess = true
		p.To.Accounts.Executor = lateStores{p.To.Accounts.Executor}
		must.Succeed(p, p.To.Seize(p.Context(), p.Account))
		p.secondary.Await("the event to wait for a URL", func() error {
			backlogs, err := p.secondary.Admin.EventBacklogs(p.Context())
			if err == nil && backlogs.Of(p.Account, subscription.Name) == (admin.Waiting{}) {
				return fmt.Errorf("the backlogs are %+v", backlogs)
			}
			return err
		})
		if n := calls.Load(); n > 0 {
			p.Errorf("the promoted site has called the webhook %d times", n)
		}
	})
}

// lateStores delays each change of the accounts, as the rules of many containers would delay a renewal.
type lateStores struct{ partition.Executor }

func (l lateStores) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command.Name == "account.store" {
		time.Sleep(time.Second)
	}
	return l.Executor.Execute(ctx, command, request)
}
