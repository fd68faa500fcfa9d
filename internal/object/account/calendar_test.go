package account

import (
	"math/rand/v2"
	"testing"
	"time"

	"strake/internal/partition/clustertime"
)

func TestARuleThatIsSetAfterAStepOfTheCalendarKnowsEachRowsAge(t *testing.T) {
	withTracking(t, func(k tracking) {
		k.startLeader()
		k.store.StepCalendar(72 * time.Hour)
		k.expectAfter(0, trackedRows)
		expect(k.T, k.setRule(k.g, 2*time.Hour), "")
		k.expectAfter(time.Hour, trackedRows)
		k.write("Tracking", 7)
		k.expectAfter(50*time.Minute, trackedRows)
		k.expectAfter(15*time.Minute, 1)
		k.expectAfter(time.Hour, 0)
	})
}

func TestARowThatALaggingOwnerHasDatedLivesItsWholeAge(t *testing.T) {
	now := time.Unix(1e9, 0)
	s := Snapshot{now: now, present: now}
	if lived := now.Sub(RowRule{Age: time.Hour}.cutoff(s, "acme").Time()) - clustertime.MaxLag; lived != time.Hour {
		t.Errorf("it may go after %v", lived)
	}
}

func TestACalendarThatIsPutRightExpiresNoRow(t *testing.T) {
	withTracking(t, func(k tracking) {
		k.startLeader()
		k.expectAfter(2*time.Hour, 0)
		k.store.StepCalendar(-24 * time.Hour)
		k.write("Tracking", 7)
		k.expectAfter(0, 1)
		k.store.StepCalendar(24 * time.Hour)
		k.expectAfter(0, 1)
		k.expectAfter(50*time.Minute, 1)
		k.expectAfter(20*time.Minute, 0)
	})
}

func TestAStepBackThatNoLeaderHasSeenExpiresNoRow(t *testing.T) {
	withTracking(t, func(k tracking) {
		k.store.Advance(48 * time.Hour)
		k.store.StepCalendar(-24 * time.Hour)
		k.write("Tracking", 7)
		expect(k.T, k.g.NoteOffset(k.Context()), "")
		k.store.StepCalendar(24 * time.Hour)
		k.startLeader()
		k.expectAfter(0, 1)
	})
}

func TestRestoredRowsAreJudgedByTheirOwnClustersOffsets(t *testing.T) {
	withTracking(t, func(k tracking) {
		k.store.Advance(24 * time.Hour) // The rows' own cluster has not counted that.
		history := Offsets{{k.store.RunTime().Add(-24 * time.Hour).UnixNano(), 0}}.Shifted(24 * time.Hour)
		expect(k.T, k.g.InheritOffsets(k.Context(), map[string]Offsets{"acme": history}), "")
		k.startLeader()
		k.expectAfter(50*time.Minute, trackedRows)
		k.write("Tracking", 7)
		k.expectAfter(20*time.Minute, 1)
		k.expectAfter(50*time.Minute, 0)
	})
}

func TestAShortHistoryNeverOverstatesAnOffset(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		var history Offsets
		var truth []time.Duration
		for now := range int64(100) {
			truth = append(truth, time.Duration(10*now+random.Int64N(30)-300*(random.Int64N(50)/49)))
			history = history.endedAt(time.Unix(0, now)).join(Offsets{{stillOpen, truth[now]}})
			if len(history) > maxPeriods || history.leastSince(now) != truth[now] {
				t.Fatalf("%v has become %v", truth, history)
			}
			for since, least := now, truth[now]; since >= 0; since-- {
				least = min(least, truth[since])
				if history.leastSince(since) > least {
					t.Fatalf("%v has become %v", truth, history)
				}
			}
		}
	}
}
