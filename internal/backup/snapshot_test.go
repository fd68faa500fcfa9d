package backup

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestASurveyGoesOnWhileSnapshotsCome(t *testing.T) {
	const ranges = 20
	for _, coming := range []int{ranges, ranges / 2} {
		synctest.Test(t, func(t *testing.T) {
			s := new(survey)
			err := s.persist(t.Context(), func(ctx context.Context) error {
				if time.Sleep(giveUpAfter / 3); len(s.pieces) < coming {
					s.pieces = append(s.pieces, piece{})
				}
				if len(s.pieces) < ranges {
					return errors.New("some ranges have given no snapshot")
				}
				return nil
			})
			if (err == nil) != (coming == ranges) {
				t.Errorf("with %d of %d snapshots coming: %v", coming, ranges, err)
			}
		})
	}
}
