package object

import (
	"crypto/rand"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/object/access"
	"strake/internal/object/account"
	"strake/internal/object/blob"
	"strake/internal/object/catalog"
	"strake/internal/object/objecttest"
	"strake/internal/partition"
	"strake/test/must"
)

func TestNothingIsPurgedFromAClosedAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, accounts, data := t.Context(), objecttest.NewStore(), objecttest.NewStore()
		scans := blob.Container{Catalog: catalog.New(catalog.Containers, data), Account: "acme", Name: "scans", Protection: blob.Protection{KeepBlobs: time.Hour, KeepContainers: time.Hour}}
		old, file := scans, blob.Ref{Container: scans, Name: "file"}
		old.Name = "old"
		must.Get(scans.Create(ctx, nil, access.Private))
		must.Get(old.Create(ctx, nil, access.Private))
		must.Get(file.Put(ctx, &blob.Creation{}))
		must.Succeed(t, file.Delete(ctx, &blob.Deletion{}))
		must.Succeed(t, old.Delete(ctx, blob.Conditions{}))
		must.Get(account.Registry{Executor: accounts, Random: rand.Reader}.Create(ctx, "acme"))
		data.Advance(2 * time.Hour)

		expire := Application(accounts).Expire
		keptAfterCollection := func() (kept int) {
			for range 2 { // The first attempt after a loss only has the accounts read.
				for _, skipped := range []int{0, 1} { // The store stops at the first failure.
					time.Sleep(time.Minute)
					t.Log(data.Collect(expire, func() bool { skipped--; return skipped >= 0 }))
				}
			}
			must.Get(scans.List(ctx, &blob.Listing{Deleted: true, Limit: 10}, func(*blob.Entry) { kept++ }))
			entries, _, err := scans.Catalog.ListAll(ctx, "acme", "old", "", 10)
			must.Succeed(t, err)
			return kept + len(entries)
		}
		const least = partition.LossStride
		accounts.LeastVersion.Store(least)
		data.LeastVersion.Store(least)
		if kept := keptAfterCollection(); kept != 2 {
			t.Errorf("the closed account keeps %d of its blob and its container", kept)
		}
		must.Succeed(t, account.Registry{Executor: accounts}.CarryOut(ctx, account.Decision{LeastVersion: least, Since: least, Choice: account.Keep}))
		if kept := keptAfterCollection(); kept != 0 {
			t.Errorf("the open account keeps %d", kept)
		}
	})
}
