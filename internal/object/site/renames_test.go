package site

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/base"
	"strake/internal/object/blob"
	"strake/test/must"
)

func TestASeedEndsOnlyAfterTheAccountsRenames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, ctx := newTwoSites(t), t.Context()
		log := blob.RenameLog{Executor: w.rows[0]}
		must.Succeed(t, errors.Join(
			log.Put(ctx, &blob.Rename{ID: "own", Account: acme}), log.Put(ctx, &blob.Rename{ID: "other", Account: "other"}), w.pair(0).Link(ctx, false)))
		progress := Progress{Term: w.link(0).Site.Term}
		if err := w.keeper(0).seed(ctx, &progress); err == nil || progress.SeededAt != 0 {
			t.Errorf("the seed ends at %d, with %v", progress.SeededAt, err)
		}
		must.Succeed(t, errors.Join(log.Drop(ctx, "own"), w.keeper(0).seed(ctx, &progress)))
		if progress.SeededAt == 0 {
			t.Error("the seed does not end")
		}
	})
}

func TestTheOtherSiteMayResumeARenameUntilItHasHeardOfItsEnd(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		k, now := w.keeper(0), w.rows[0].Now()
		expect := func(want bool, heard time.Time, when string) {
			if MayResume(w.rows[0])(ctx, acme, k.inForce.Term, heard) != want {
				t.Errorf("%s, it says %t", when, !want)
			}
		}
		must.Succeed(t, errors.Join(k.reload(ctx), Progress{Term: k.inForce.Term, LastSync: base.TicksOf(now)}.write(ctx, w.rows[0], acme)))
		expect(false, now.Add(-time.Hour), "with no copy")
		expect(true, now.Add(time.Hour), "while the link lags")

		log := blob.RenameLog{Executor: w.rows[0]}
		must.Succeed(t, log.Put(ctx, &blob.Rename{ID: "id", Account: acme}))
		must.Get(k.copyRenames(ctx))
		must.Succeed(t, log.Drop(ctx, "id"))
		must.Succeed(t, k.dropRenameCopies(ctx, must.Get(k.copyRenames(ctx)), Watermark{{delivered: 1, latest: 2}}))
		expect(true, now.Add(-time.Hour), "until the rename's deletes have crossed")
		must.Succeed(t, k.dropRenameCopies(ctx, must.Get(k.copyRenames(ctx)), Watermark{{delivered: 2, latest: 3}}))
		expect(false, now.Add(-time.Hour), "after that")
	})
}
