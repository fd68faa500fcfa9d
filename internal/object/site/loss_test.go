package site

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"strake/internal/base"
	"strake/internal/format"
	"strake/internal/object/account"
	"strake/internal/object/replication"
	"strake/internal/partition"
	"strake/test/must"
)

// acceptLoss is what a forced recovery, a forced seal or a rebuild leaves, once access has been kept.
func (w *twoSites) acceptLoss(i int) {
	least := w.rows[i].LeastVersion.Add(partition.LossStride)
	must.Succeed(w, w.sites[i].Accounts.CarryOut(w.Context(), account.Decision{LeastVersion: least, Since: least, Choice: account.Keep}))
}

// strikeAfter runs a command, amid which strike comes after so many of its requests. Unless the command goes on, it is run again then.
func (w *twoSites) strikeAfter(requests int, goesOn bool, command func() error, strike func()) (struck bool, err error) {
	restore := func() { w.rows[0].Intercept, w.rows[1].Intercept = nil, nil }
	defer restore()
	for _, rows := range w.rows {
		rows.Intercept = func(_ *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			if requests--; requests >= 0 {
				return run()
			} else if struck = true; !goesOn {
				return nil, errInterrupted
			}
			restore()
			strike()
			return run()
		}
	}
	if err = command(); struck && !goesOn {
		restore()
		strike()
		err = command()
	}
	return struck, err
}

// atEachStep runs a story with the strike after ever more requests, both amid the command and between two runs of it.
func atEachStep(t *testing.T, story func(t *testing.T, requests int, goesOn bool) (struck bool)) {
	for _, goesOn := range []bool{false, true} {
		for requests, struck := 0, true; struck && !t.Failed(); requests++ {
			if struck = story(t, requests, goesOn); t.Failed() {
				t.Logf("that was after %d requests; the command went on: %t", requests, goesOn)
			}
		}
	}
}

func TestNoFailoverEndsAtASiteThatHasAcceptedALoss(t *testing.T) {
	for lost := range 2 {
		t.Run(fmt.Sprint("site ", lost), func(t *testing.T) {
			atEachStep(t, func(t *testing.T, requests int, goesOn bool) (struck bool) {
				withLinkedSites(t, func(ctx context.Context, w *twoSites) {
					var before [2]replication.State
					var err error
					struck, err = w.strikeAfter(requests, goesOn, func() error { return w.pair(0).FailOver(ctx) }, func() {
						before = [2]replication.State{w.state(0), w.state(1)}
						w.acceptLoss(lost)
					})
					if tooLate := !struck || lost == 0 && before[0] == replication.Secondary || before[1] == replication.Primary; tooLate {
						must.Succeed(w, err)
						return
					}
					if err == nil || w.state(1) == replication.Primary || lost == 0 && w.state(0) == replication.Secondary {
						w.Fatalf("a loss at %s and %s has left %s and %s: %v", before[0], before[1], w.state(0), w.state(1), err)
					}
					w.expectRefusal(w.pair(0).FailOver(ctx), "since the link was made")
					if w.state(1-lost) != replication.Primary { // As the refusal advises.
						must.Succeed(w, w.sites[1-lost].Seize(ctx, acme))
					} else {
						must.Succeed(w, w.sites[0].Unlink(ctx, acme))
					}
					w.meet(1 - lost)
					must.Succeed(w, w.pair(1-lost).Link(ctx, true))
					if !w.holdsData(1 - lost) {
						w.Error("the sound site has lost its data")
					}
				})
				return struck
			})
		})
	}
}

func TestAPromotionAsksAboutEveryLossThatComesBeforeItsEnd(t *testing.T) {
	for _, first := range []replication.State{replication.Secondary, replication.TakingOver} {
		t.Run(string(first), func(t *testing.T) {
			atEachStep(t, func(t *testing.T, requests int, goesOn bool) (struck bool) {
				withLinkedSites(t, func(ctx context.Context, w *twoSites) {
					for changes := uint64(1); w.state(1) != first; changes++ {
						if w.state(0) == replication.Secondary {
							changes = 2 // One puts that in force.
						}
						if interrupted, err := w.interrupt(changes, func() error { return w.pair(0).FailOver(ctx) }); !interrupted {
							w.Fatalf("the failover has ended: %v", err)
						}
					}
					var before replication.State
					var err error
					struck, err = w.strikeAfter(requests, goesOn, func() error { return w.sites[1].Seize(ctx, acme) }, func() {
						before = w.state(1)
						w.acceptLoss(1)
					})
					if !struck || before == replication.Promoted {
						must.Succeed(w, err)
						return
					}
					if err == nil || w.state(1) == replication.Promoted {
						w.Fatalf("a loss at %s has left %s: %v", before, w.state(1), err)
					}
					w.expectRefusal(w.sites[1].Seize(ctx, acme), "--accept-data-loss")
					w.sites[1].AcceptDataLoss = true
					must.Succeed(w, w.sites[1].Seize(ctx, acme))
				})
				return struck
			})
		})
	}
}

func TestNoLinkIsMadeAcrossALoss(t *testing.T) {
	for lost := range 2 {
		t.Run(fmt.Sprint("site ", lost), func(t *testing.T) {
			atEachStep(t, func(t *testing.T, requests int, goesOn bool) (struck bool) {
				synctest.Test(t, func(t *testing.T) {
					w := newTwoSites(t)
					var before replication.State
					var err error
					struck, err = w.strikeAfter(requests, goesOn, func() error { return w.pair(0).Link(t.Context(), false) }, func() {
						before = w.state(0)
						w.acceptLoss(lost)
					})
					isMade := goesOn && before == replication.Seeding
					if err == nil && !isMade && w.link(lost).PredatesLoss(w.rows[lost].LeastVersion.Load()) {
						w.Fatalf("a link that replicates nothing was reported as made, after a loss at %s", before)
					}
					if w.state(0) == replication.Unlinked {
						must.Succeed(w, w.pair(0).Link(t.Context(), false))
					}
				})
				return struck
			})
		})
	}
}

func TestAResumedFailoverComparesTheFormats(t *testing.T) {
	atEachStep(t, func(t *testing.T, requests int, goesOn bool) (struck bool) {
		if goesOn {
			return false
		}
		synctest.Test(t, func(t *testing.T) {
			w := newTwoSites(t)
			for _, rows := range w.rows {
				rows.Format = format.NewGate(format.V9)
			}
			must.Succeed(w, w.pair(0).Link(t.Context(), false))
			must.Succeed(w, w.endSeed(0))
			var before replication.State
			var err error
			struck, err = w.strikeAfter(requests, goesOn, func() error { return w.pair(0).FailOver(t.Context()) }, func() {
				before, w.rows[1].Format = w.state(0), format.NewGate(format.V10)
			})
			if !before.Sends() { // Once the primary has given way, a refusal would leave none.
				must.Succeed(w, err)
			} else if w.expectRefusal(err, "finalize"); w.state(0) != replication.Primary {
				w.Errorf("the primary is left %s", w.state(0))
			}
		})
		return struck
	})
}

func TestALastSyncTimeFromBeforeTheUpgradeGetsItsBoundWhileTheLinkIsDown(t *testing.T) {
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		const published base.Ticks = 12345
		must.Succeed(w, Progress{Term: w.link(0).Site.Term, LastSync: published}.write(ctx, w.rows[0], acme))
		k, bound := w.keeper(0), base.Ticks(0)
		k.Courier.clients[""].Transport = unreachable{}
		k.RaiseDateBound = func(_ context.Context, at base.Ticks) error {
			bound = max(bound, at)
			return nil
		}
		if err := k.step(ctx); err == nil || bound != published {
			w.Errorf("the bound is %d, after %v", bound, err)
		}
	})
}

type unreachable struct{}

func (unreachable) RoundTrip(*http.Request) (*http.Response, error) { return nil, errInterrupted }
