package manager

import (
	"testing"
	"time"

	"strake/internal/health"
)

func TestABusyServerOnAFullMachineCountsAsSlowAfterHalfAMinute(t *testing.T) {
	s := &server{health: health.FailSlow, failSlowSince: time.Unix(0, 0), load: busyLoad}
	for seconds, want := range map[int64]bool{29: false, 30: true} {
		if s.isSlow(clusterConditions{now: time.Unix(seconds, 0), full: true}) != want {
			t.Errorf("after %d s, want slow to be %t", seconds, want)
		}
	}
}

func TestTheRestBetweenMovesForSlownessIsBounded(t *testing.T) {
	for name, tc := range map[string]struct {
		moves    int
		logBytes int64
		rest     time.Duration
	}{
		"after one move":           {1, 0, 30 * time.Second},
		"after five":               {5, 0, 8 * time.Minute},
		"after six":                {6, 0, 16 * time.Minute},
		"after a hundred":          {100, 0, 16 * time.Minute},
		"after one, of a long log": {1, heavyLogBytes, 2 * time.Minute},
		"after six, of a long log": {6, heavyLogBytes, 16 * time.Minute},
	} {
		h := slowMoves{count: tc.moves, at: time.Unix(0, 0)}
		if end := h.at.Add(tc.rest); h.allowAnother(tc.logBytes, end.Add(-time.Second)) || !h.allowAnother(tc.logBytes, end) {
			t.Errorf("%s: the rest is not %v", name, tc.rest)
		}
	}
}
