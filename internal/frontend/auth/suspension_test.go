package auth

import (
	"errors"
	"testing"
	"time"

	"strake/test/known"
	"strake/test/must"
)

// afterSuspension returns what becomes of a request whose key was replaced while the front-end was suspended.
// Virtual time is its monotonic clock, so its copy of the keys is dated back by what its wall clock has counted.
func afterSuspension(t *testing.T, byWall time.Duration) (outcome string) {
	inWorld(t, func(t *testing.T, w *world) {
		must.Get(w.registry.Rotate(t.Context(), development.Name, 0))
		v := w.directory.current.Load()
		v.askedByWall = v.askedByWall.Add(-byWall)
		outcome = w.outcome(signed(t, development.Name, development.Keys[0], time.Now()), read, "box")
	})
	return outcome
}

func TestAFrontEndThatWasSuspendedTrustsNoOldKey(t *testing.T) {
	if got := afterSuspension(t, time.Minute); got != denied {
		t.Errorf("got %q", got)
	}
}

func TestAFrontEndWhoseClocksBothStoodStillTrustsNoOldKey(t *testing.T) {
	var symptom error
	if got := afterSuspension(t, 0); got == "" {
		symptom = errors.New("it accepts a key that was replaced during its pause")
	} else if got != denied {
		t.Errorf("got %q", got)
	}
	known.Bug(t, "suspended-write", symptom)
}
