package lifecycle

import (
	"testing"
	"time"

	"strake/internal/object/calendar"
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
		history := calendar.Offsets{{Until: k.store.RunTime().Add(-24 * time.Hour).UnixNano()}}.Shifted(24 * time.Hour)
		expect(k.T, k.g.InheritOffsets(k.Context(), map[string]calendar.Offsets{"acme": history}), "")
		k.startLeader()
		k.expectAfter(50*time.Minute, trackedRows)
		k.write("Tracking", 7)
		k.expectAfter(20*time.Minute, 1)
		k.expectAfter(50*time.Minute, 0)
	})
}
