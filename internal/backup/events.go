package backup

import (
	"context"
	"slices"

	"strake/internal/object/account"
	"strake/internal/partition"
)

// An event passes from its blob's range through a spool to a queue or the change feed, and each range has its snapshot at a moment
// of its own. One that moved between two of those could be in neither, or be there without its change. So all servers pause their
// deliveries for the snapshots. Ranges note each delivery in their Moves, and if those change all is taken again.

// captureWithEvents is capture, with no event moving meanwhile. It halts the accounts whose events or renames crossed the snapshots, and takes those again.
func (c Cluster) captureWithEvents(ctx context.Context, present account.Snapshot, m *manifest) (*survey, error) {
	watched := slices.ContainsFunc(present.Accounts(c.Accounts.Configured), hasEvents)
	for retakes := 0; ; retakes++ {
		var crossed []string
		s := newSurvey(c.Endpoint, c.Leader, everything()...)
		still, err := s.holdingEvents(ctx, watched, func() (err error) {
			crossed, err = c.capture(ctx, s, m)
			return err
		})
		if err != nil {
			return nil, err
		}
		moved := slices.DeleteFunc(slices.Clone(m.Accounts), func(a accountState) bool { return still || !hasEvents(a.Account) })
		if len(moved) > 0 && retakes == 0 { // One more attempt costs less than a halt of each account.
			watched = true
			continue
		}
		for _, a := range moved {
			crossed = append(crossed, a.Account.Name)
		}
		return s, c.retakeHalted(ctx, s, crossed, m)
	}
}

func hasEvents(a account.Account) bool { return len(a.Events.Watches()) > 0 }

// holdingEvents calls take, during a pause if one is wanted, and reports whether it is sure that no event moved meanwhile.
func (s *survey) holdingEvents(ctx context.Context, wanted bool, take func() error) (still bool, err error) {
	if !wanted {
		return false, take()
	}
	defer s.keepPaused(ctx, []string{partition.Deliveries})()
	before, err := s.readMoves(ctx, everything())
	if err == nil {
		err = take()
	}
	if err != nil {
		return false, err
	}
	after, err := s.readMoves(ctx, everything())
	return !movedBetween(before, after, partition.Deliveries), err
}
