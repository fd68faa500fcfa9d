package backup

import (
	"context"
	"testing"
	"testing/synctest"

	"strake/internal/wait"
)

func TestASurveyGoesOnWhileSnapshotsCome(t *testing.T) {
	const ranges = 20
	for _, coming := range []int{ranges, ranges / 2} {
		synctest.Test(t, func(t *testing.T) {
			s, all := new(survey), coming == ranges
			err := s.persist(t.Context(), func(ctx context.Context) error {
				for len(s.pieces) < ranges {
					if err := wait.Sleep(ctx, giveUpAfter/3); err != nil {
						coming = 0 // The server is busy with calls that have been given up.
						return err
					}
					if len(s.pieces) < coming {
						s.add(piece{})
					}
				}
				return nil
			})
			if (err == nil) != all {
				t.Errorf("after %d of %d snapshots: %v", len(s.pieces), ranges, err)
			}
		})
	}
}
