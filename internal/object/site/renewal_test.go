package site

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"strake/internal/base"
	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/catalog"
	"strake/internal/object/queue"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/must"
)

var policy = access.Rules{Policies: []access.Policy{{ID: "withdrawn"}}}

// grantAll gives a site a public container, and a table and a queue with a stored policy.
func (w *twoSites) grantAll(i int) {
	must.Get(catalog.New(catalog.Containers, w.rows[i]).Create(w.Context(), acme, catalog.Entry{Name: "box", Access: access.Rules{Public: access.PublicBlobs}}))
	must.Get(catalog.New(catalog.Tables, w.rows[i]).Create(w.Context(), acme, catalog.Entry{Name: "rows", Access: policy}))
	must.Succeed(w, queue.Client{Executor: w.rows[i]}.SetAccess(w.Context(), jobs, policy))
}

// granting says of each of those whether it still grants anything. It fails if one is missing.
func (w *twoSites) granting(i int) []bool {
	return []bool{
		must.Get(catalog.New(catalog.Containers, w.rows[i]).Get(w.Context(), acme, "box")).Access.Grants(),
		must.Get(catalog.New(catalog.Tables, w.rows[i]).Get(w.Context(), acme, "rows")).Access.Grants(),
		must.Get(queue.Client{Executor: w.rows[i]}.Inspect(w.Context(), jobs)).Access.Grants(),
	}
}

// backlog returns a message with the primary's rows that hold those rules.
func (w *twoSites) backlog() []byte {
	var items []item
	for _, key := range [][]byte{
		append(catalog.Containers.EntryKeys(acme).Start, "box"...), append(catalog.Tables.EntryKeys(acme).Start, "rows"...), keys.AppendRow(jobs.Boundary(), "p"),
	} {
		boundary, row := keys.Split(key)
		value := must.Get(w.rows[0].Execute(w.Context(), readProgressCommand, partition.Request{Key: key}))
		replica := partition.Replica{Term: w.link(0).Site.Term, Writes: []partition.ReplicaWrite{{Kind: partition.PutRow, Row: row, Value: value}}}
		stamp := base.TicksOf(w.rows[1].RunTime().Add(-time.Second))
		items = append(items, item{Entry: partition.Entry{Key: partition.AppendEntryRow(boundary, partition.ReplicaChannel, stamp), Value: replica.AppendTo(nil)}})
	}
	return appendItems(w.keeper(0).Courier.newDataMessage(itemsMessage, *w.link(0)), items)
}

func (w *twoSites) loseAndReopen(choice account.Choice) {
	w.rows[0].Save()(keys.Interval{})
	must.Succeed(w, w.sites[0].Accounts.Reopen(w.Context(), acme, choice))
}

func TestABacklogBringsBackNoRulesThatARenewalHasEnded(t *testing.T) {
	for choice, grants := range map[account.Choice]bool{account.Keep: true, account.Renew: false} {
		withLinkedSites(t, func(ctx context.Context, w *twoSites) {
			w.grantAll(0)
			backlog := w.backlog()
			w.loseAndReopen(choice)
			must.Succeed(w, errors.Join(w.keeper(0).sendAccount(ctx), w.keeper(0).post(ctx, backlog)))
			if got := w.granting(1); slices.Contains(got, !grants) {
				w.Errorf("after choice %d, these grant something at the secondary: %v", choice, got)
			}
		})
	}
}

func TestARenewalAmidAFailoverReachesTheSecondary(t *testing.T) {
	for _, roles := range [][]partition.Role{{partition.Draining}, {partition.Draining, partition.Frozen}} {
		withLinkedSites(t, func(ctx context.Context, w *twoSites) {
			w.grantAll(1)
			for _, role := range roles {
				must.Get(w.sites[0].move(ctx, acme, *w.link(0), w.link(0).Site.Then(role)))
			}
			w.loseAndReopen(account.Renew)
			must.Succeed(w, w.keeper(0).sendAccount(ctx))
			if got := w.granting(1); slices.Contains(got, true) {
				w.Errorf("with a primary that is %s, these grant something at the secondary: %v", w.state(0), got)
			}
		})
	}
}

func TestAPromotionFinishesARenewalWhoseKeysHaveArrived(t *testing.T) {
	for changes, interrupted := uint64(1), true; interrupted; changes++ {
		withLinkedSites(t, func(ctx context.Context, w *twoSites) {
			w.grantAll(1)
			w.loseAndReopen(account.Renew)
			interrupted, _ = w.lose([]int{1}, changes, func() error { return w.keeper(0).sendAccount(ctx) })
			must.Succeed(w, w.sites[1].Seize(ctx, acme))
			if got := w.granting(1); slices.Equal(w.firstKey(0), w.firstKey(1)) && slices.Contains(got, true) {
				w.Errorf("after %d changes it has the renewed key, and these grant something: %v", changes, got)
			}
		})
	}
}
