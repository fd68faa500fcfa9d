package site

import (
	"context"
	"testing"
	"time"

	"strake/internal/partition"
	"strake/internal/wire"
	"strake/test/must"
)

func TestNoRangeOfASecondaryIsSetAheadOfThePrimary(t *testing.T) {
	expectNoRangeAheadAfter(t, time.Minute)
	expectNoRangeAheadAfter(t, 0) // Both sites have had the same.
}

func expectNoRangeAheadAfter(t *testing.T, outage time.Duration) {
	const lead = 20 * time.Second
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		w.rows[1].Intercept = func(command *partition.Command, run func() ([]byte, error)) ([]byte, error) {
			if command == readLeadCommand { // Another range than the one that compares the times has it.
				return wire.AppendUint(nil, uint64(lead)), nil
			}
			return run()
		}
		reading := wire.AppendInt(nil, w.rows[1].RunTime().Add(outage).UnixNano())
		must.Succeed(w, w.keeper(0).post(ctx, append(w.keeper(0).Courier.newDataMessage(clockMessage, *w.link(0)), reading...)))
		if ahead := w.link(1).Skew.By + lead - outage; ahead > 0 || ahead < -maxClockLag {
			w.Errorf("the busiest range is %s ahead of the primary", ahead)
		}
	})
}

func TestNoFailoverLeavesTheAccountAheadOfItsOldPrimary(t *testing.T) {
	for _, planned := range []bool{false, true} {
		withLinkedSites(t, func(ctx context.Context, w *twoSites) {
			const lead = maxClockLead - time.Millisecond // The link lets that pass.
			w.rows[1].Advance(lead)
			if planned {
				must.Succeed(w, w.pair(0).FailOver(ctx))
			} else {
				must.Succeed(w, w.sites[1].Seize(ctx, acme))
			}
			if ahead := w.link(1).Skew.By + lead; ahead > 0 || ahead < -maxClockLag {
				w.Errorf("the new primary is %s ahead of the old; planned: %t", ahead, planned)
			}
		})
	}
}

func TestAPromotionAllowsForARangeThatIsAhead(t *testing.T) {
	const lead = 20 * time.Second
	withLinkedSites(t, func(ctx context.Context, w *twoSites) {
		w.rows[1].Lead.Store(int64(lead))
		must.Succeed(w, w.sites[1].Seize(ctx, acme))
		if ahead := w.link(1).Skew.By + lead; ahead > 0 || ahead < -maxClockLag {
			w.Errorf("the busiest range is %s ahead of the primary", ahead)
		}
	})
}
