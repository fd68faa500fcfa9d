package sites_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/data/aztables"

	"strake/internal/admin"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/test/must"
)

func (p *pair) expectRefusedLink(discard bool, want string) {
	p.Helper()
	if err := p.Link(p.Context(), discard); err == nil || !strings.Contains(err.Error(), want) {
		p.Fatalf("the link gave %v, want %q", err, want)
	}
}

func TestALinkDeletesOnlyACopyAndOnlyIfTold(t *testing.T) {
	withPair(t, func(p *pair) {
		ctx, jobs := p.Context(), own(p.secondary).Queues.NewQueueClient("jobs")
		must.Get(jobs.Create(ctx, nil))
		p.expectRefusedLink(false, "never been linked")
		p.expectRefusedLink(true, "never been linked")
		must.Get(jobs.EnqueueMessage(ctx, "still here", nil))
		must.Get(jobs.Delete(ctx, nil))
		ownKey := must.Get(p.To.Accounts.Rotate(ctx, p.Account, 1)).Keys[1]
		must.Succeed(p, p.Link(ctx, false))
		// This front-end has not read the accounts since.
		p.expectStatus("a write to the new secondary", http.StatusServiceUnavailable)(nil, p.put(own(p.secondary), "a", nil))
		if p.To.Seize(ctx, p.Account) == nil || p.FailOver(ctx) == nil {
			p.Error("a site was promoted before it had been seeded")
		}
		if slices.Equal(ownKey, must.Get(account.Load(ctx, p.To.Accounts.Executor, account.Snapshot{})).Shared(p.Account).Keys[1]) {
			p.Error("the secondary has kept a key that the primary never had")
		}

		p.awaitSync()
		must.Succeed(p, p.From.Unlink(ctx, p.Account))
		p.expectRefusedLink(false, "--discard")
		must.Succeed(p, p.To.Seize(ctx, p.Account))
		p.expectRefusedLink(true, "right way round")
	})
}

func TestAnOldPrimaryStopsServingEvenIfItsSuccessorHasEndedTheLink(t *testing.T) {
	withPair(t, func(p *pair) {
		p.link()
		p.cut()
		must.Succeed(p, p.put(own(p.primary), "lost", nil))
		must.Succeed(p, p.To.Seize(p.Context(), p.Account))
		must.Succeed(p, p.To.Unlink(p.Context(), p.Account))
		p.primary.Heal()
		p.primary.Await("the old primary to freeze", func() error {
			if err := p.put(own(p.primary), "late", nil); statusOf(err) != http.StatusServiceUnavailable {
				return fmt.Errorf("a write got %v", err)
			}
			return nil
		})
		p.expectStatus("a read of its secondary name", http.StatusServiceUnavailable)(p.get(secondaryName(p.primary), "lost"))
	})
}

// overtaken is an executor that has something else happen before it first changes an account.
type overtaken struct {
	partition.Executor
	stores atomic.Int32
	by     func()
}

func (o *overtaken) Execute(ctx context.Context, command *partition.Command, request partition.Request) ([]byte, error) {
	if command.Name == "account.store" && o.stores.Add(1) == 2 { // The first is Registry.Settle.
		o.by()
	}
	return o.Executor.Execute(ctx, command, request)
}

func TestALinkThatIsOvertakenBeforeTheFreezeWipesNothing(t *testing.T) {
	withPair(t, func(p *pair) {
		ctx, plain, jobs := p.Context(), p.To, own(p.secondary).Queues.NewQueueClient("jobs")
		p.To.Accounts.Executor = &overtaken{Executor: plain.Accounts.Executor, by: func() { must.Get(jobs.Create(ctx, nil)) }}
		p.expectRefusedLink(false, "at the second site, the account")
		must.Get(jobs.Delete(ctx, nil))

		must.Succeed(p, p.put(own(p.primary), "a", noise(10)))
		p.link()
		must.Succeed(p, errors.Join(p.From.Unlink(ctx, p.Account), p.To.Seize(ctx, p.Account), p.To.Unlink(ctx, p.Account)))
		p.To.Accounts.Executor = &overtaken{Executor: plain.Accounts.Executor, by: func() { // A link in the other direction begins so.
			must.Get(p.From.Accounts.ChangeLink(ctx, p.Account, func(l *replication.Link) error {
				*l = l.Next(partition.SiteRole{Term: l.Site.Term + 1, Role: partition.Frozen})
				return nil
			}))
		}}
		p.expectRefusedLink(true, "changed meanwhile")
		p.expectBlob(own(p.secondary), "a", noise(10))
	})
}

func TestABatchGetsNoAnswerFromASiteThatHasJustGivenWay(t *testing.T) {
	withPair(t, func(p *pair) {
		must.Get(own(p.primary).Tables.CreateTable(p.Context(), "parcels", nil))
		batch := []aztables.TransactionAction{{ActionType: aztables.TransactionTypeAdd, Entity: []byte(`{"PartitionKey":"p","RowKey":"r"}`)}}
		parcels := own(p.secondary).Tables.NewClient("parcels")
		p.expectStatus("a read before the link", http.StatusNotFound)(parcels.GetEntity(p.Context(), "p", "r", nil))
		must.Succeed(p, p.Link(p.Context(), false))
		p.expectStatus("a batch", http.StatusServiceUnavailable)(parcels.SubmitTransaction(p.Context(), batch, nil))
	})
}

func TestABlobBatchGetsNoAnswerFromASiteThatHasJustGivenWay(t *testing.T) {
	withPair(t, func(p *pair) {
		service := own(p.secondary).Blobs.ServiceClient()
		batch := must.Get(service.NewBatchBuilder())
		must.Succeed(p, batch.Delete("scans", "a", nil))
		p.expectStatus("a read before the link", http.StatusNotFound)(p.get(own(p.secondary), "a"))
		must.Succeed(p, p.Link(p.Context(), false))
		p.expectStatus("a batch", http.StatusServiceUnavailable)(service.SubmitBatch(p.Context(), batch, nil))
	})
}

func TestALinkThatIsRepeatedAsTheSeedEndsLeavesNoSiteSeeding(t *testing.T) {
	withPair(t, func(p *pair) {
		ctx, plain := p.Context(), p.To.Accounts.Executor
		p.cut()
		must.Succeed(p, p.Link(ctx, false))
		p.To.Accounts.Executor = &overtaken{Executor: plain, by: func() {
			must.Get(p.From.Accounts.ChangeLink(ctx, p.Account, func(l *replication.Link) error { l.Seeding = false; return nil }))
		}}
		must.Succeed(p, p.Link(ctx, false))
		// The secondary now has the latest version of the account, and so ignores the primary's messages about it.
		if must.Get(account.Load(ctx, plain, account.Snapshot{})).LinkOf(p.Account).Seeding {
			p.Error("the secondary is still marked as being seeded")
		}
	})
}

func TestAnOldPrimaryWithNoLeaderStopsServing(t *testing.T) {
	withPair(t, func(p *pair) {
		p.link()
		p.cut()
		must.Succeed(p, p.put(own(p.primary), "lost", nil))
		p.primary.Kill(p.primary.IDs(admin.Coordinator)...)
		p.reverse()
		p.cut()
		must.Succeed(p, p.From.Seize(p.Context(), p.Account))
		p.primary.Kill(p.primary.IDs(admin.Coordinator)...) // So only the old primary's owners can find out.
		p.reverse()
		p.primary.Heal()
		p.primary.Await("the old primary to freeze", func() error {
			if _, err := p.get(own(p.primary), "lost"); statusOf(err) != http.StatusServiceUnavailable || !strings.Contains(err.Error(), partition.ErrNotPrimary.Detail[:20]) {
				return fmt.Errorf("a read got %v", err)
			}
			return nil
		})
	})
}

func TestASecondaryStopsServingOnceItsPrimaryHasUnlinked(t *testing.T) {
	withPair(t, func(p *pair) {
		must.Succeed(p, p.put(own(p.primary), "a", nil))
		p.link()
		p.expectBlob(secondaryName(p.secondary), "a", nil)
		must.Succeed(p, p.From.Unlink(p.Context(), p.Account))
		p.expectStatus("a read of the copy", http.StatusServiceUnavailable)(p.get(secondaryName(p.secondary), "a"))
	})
}

func TestASecondaryCannotBePromotedWhileAnEarlierRenameIsUnderWay(t *testing.T) {
	withPair(t, func(p *pair) {
		ctx, log := p.Context(), blob.RenameLog{Executor: p.From.Accounts.Executor}
		rename := &blob.Rename{ID: "begun", Account: p.Account, Kind: blob.FileRename}
		must.Succeed(p, errors.Join(log.Put(ctx, rename), p.Link(ctx, false)))
		for range 15 {
			time.Sleep(time.Second)
			must.Succeed(p, log.Put(ctx, rename)) // Its front-end is still at work.
		}
		if err := p.To.Seize(ctx, p.Account); err == nil || !strings.Contains(err.Error(), "only part") {
			p.Fatalf("the promotion gave %v", err)
		}
		must.Succeed(p, log.Drop(ctx, rename.ID))
		p.awaitSync()
	})
}
