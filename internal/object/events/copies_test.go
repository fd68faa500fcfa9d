package events

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/test/must"
)

func (w *world) stand(siteRole partition.SiteRole) partition.SiteRole {
	must.Succeed(w, catalog.RaiseMinVersion(w.Context(), w.store, partition.SiteRoles.Guard(owner, siteRole), access.AccountKeys(owner)))
	return siteRole
}

// copyEvents has so many more events wait and be copied.
func (w *world) copyEvents(count int) (spool Spool, c Copied) {
	for n := range count {
		w.put(fmt.Sprint(n))
	}
	w.drain(w.forward, w.store.TakeEntries(blob.ChangeChannel))
	spool = must.Get(BusySpools(w.Context(), w.store, owner))[0]
	for !c.All {
		c = must.Get(spool.Copy(w.Context(), w.store, c.Next, 0))
	}
	return spool, c
}

func TestCopiesBecomeTheEventsThatStillWaited(t *testing.T) {
	for _, count := range []int{3, copiesPerCommand + 1} {
		for _, role := range []partition.Role{partition.Frozen, partition.Alone} {
			w := newWorld(t)
			w.subscribe(account.Subscription{Queue: "jobs"})
			primary := w.stand(partition.SiteRole{Term: 1, Role: partition.Primary})
			w.copyEvents(count)
			w.store.TakeEntries(subscriptionChannel)
			spool, copied := w.copyEvents(count)
			must.Get(spool.Copy(t.Context(), w.store, copied.Next, copied.Oldest))

			want := w.store.TakeEntries(subscriptionChannel) // A secondary has none.
			if !bytes.Equal(AsEntry(copyKey(spool.Boundary(), want[0].Stamp())), want[0].Key) {
				t.Error("a restore would add a copy beside its entry")
			}
			if role == partition.Alone {
				want = nil
			}
			must.Succeed(t, TakeCopies(t.Context(), w.store, owner, w.stand(primary.Then(role))))
			got, left := w.store.TakeEntries(subscriptionChannel), w.store.Count(string(keys.AppendRow(spool.Boundary(), copyRows)))
			if left > 0 || !slices.EqualFunc(got, want, func(a, b partition.Entry) bool { return bytes.Equal(a.Value, b.Value) }) {
				t.Errorf("of %d events, a site that is %s has %d, and %d copies", count, role, len(got), left)
			}
		}
	}
}
