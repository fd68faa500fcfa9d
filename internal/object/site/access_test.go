package site

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/object/replication"
	"strake/internal/partition/keys"
	"strake/test/must"
)

func (w *twoSites) firstKey(i int) []byte {
	return must.Get(w.sites[i].Accounts.List(w.Context()))[0].Keys[0]
}

func TestAPromotedSiteServesNobodyByAccessThatWasToBeRenewed(t *testing.T) {
	for changes, interrupted := uint64(0), true; interrupted; changes++ {
		withLinkedSites(t, func(ctx context.Context, w *twoSites) {
			queues, withdrawn := queue.Client{Executor: w.rows[1]}, w.firstKey(1)
			must.Succeed(w, queues.SetAccess(ctx, jobs, access.Rules{Policies: []access.Policy{{ID: "withdrawn"}}}))
			admits := func() bool {
				return bytes.Equal(w.firstKey(1), withdrawn) || must.Get(queues.Inspect(ctx, jobs)).Access.Grants()
			}
			w.sites[1].RenewAccess = true
			interrupted, _ = w.interrupt(changes, func() error { return w.sites[1].Seize(ctx, acme) })
			if w.link(1).ServesClients(false) && admits() {
				w.Fatalf("after %d changes it serves by the old access", changes)
			}
			must.Succeed(w, w.sites[1].Seize(ctx, acme))
			if w.state(1) != replication.Promoted || admits() {
				w.Fatalf("run again after %d changes, it leaves the site %s, or the old access", changes, w.state(1))
			}
		})
	}
}

func TestAPrimaryThatHasGoneBackSendsNoKeyUntilItIsReopened(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		goBack, withdrawn := w.rows[0].Save(), w.firstKey(0)
		must.Get(w.sites[0].Accounts.Rotate(ctx, acme, 0))
		must.Succeed(w, w.keeper(0).sendAccount(ctx))
		goBack(keys.Interval{})
		for _, err := range []error{w.keeper(0).sendAccount(ctx), w.pair(0).Link(ctx, false), w.pair(0).FailOver(ctx)} {
			w.expectRefusal(err, "is closed")
		}
		if bytes.Equal(w.firstKey(1), withdrawn) {
			w.Fatal("the secondary has got the replaced key")
		}
		must.Succeed(w, errors.Join(w.sites[0].Accounts.Reopen(ctx, acme, account.Renew), w.keeper(0).sendAccount(ctx)))
		if key := w.firstKey(1); bytes.Equal(key, withdrawn) || !bytes.Equal(key, w.firstKey(0)) {
			w.Error("the secondary lacks the renewed key")
		}
	})
}

func TestARenewedSecondaryGetsItsPrimarysKeysBack(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		w.rows[1].Save()(keys.Interval{})
		must.Succeed(w, w.sites[1].Accounts.Reopen(ctx, acme, account.Renew))
		if bytes.Equal(w.firstKey(1), w.firstKey(0)) {
			w.Error("it has kept its keys")
		}
		must.Succeed(w, w.keeper(0).sendAccount(ctx))
		if !bytes.Equal(w.firstKey(1), w.firstKey(0)) {
			w.Error("the primary's message has not replaced its keys")
		}
	})
}

// The loss has ended the replication of rows, so only the account's message can tell.
func TestARenewalAtThePrimaryEndsPublicAccessAtTheSecondary(t *testing.T) {
	for choice, stays := range map[account.Choice]bool{account.Keep: true, account.Renew: false} {
		withLinkedSites(t, func(ctx context.Context, w *twoSites) {
			containers := catalog.New(catalog.Containers, w.rows[1])
			isPublic := func() bool {
				must.Succeed(w, w.keeper(0).sendAccount(ctx))
				entries, _, err := containers.ListAll(ctx, acme, "public", "", 1)
				must.Succeed(w, err)
				return entries[0].Access.Grants()
			}
			create := func() {
				must.Get(containers.Create(ctx, acme, catalog.Entry{Name: "public", Access: access.Rules{Public: access.PublicBlobs}}))
			}
			create()
			w.rows[0].Save()(keys.Interval{})
			must.Succeed(w, w.sites[0].Accounts.Reopen(ctx, acme, choice))
			if isPublic() != stays {
				w.Errorf("after choice %d, the secondary's container is public: %t", choice, !stays)
			}

			must.Succeed(w, errors.Join(w.sites[0].Unlink(ctx, acme), w.pair(0).Link(ctx, true)))
			create()
			if !isPublic() {
				w.Error("the renewal has reached into the next link")
			}
		})
	}
}
