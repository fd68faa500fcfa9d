package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"strake/test/known"
)

// readAfterSuspension has another take the set over while the owner is suspended, and returns what becomes of
// the owner's first read. Virtual time has one clock, so the lease is put off by what the owner's would have missed.
func readAfterSuspension(t *testing.T, wallClockStops bool) (outcome string) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // Timers that outlive their connections run out.
		defer stop()
		s := &story{cluster: newCluster(ctx, t), owners: map[string]*owner{}}
		s.do("cluster", []string{"a", "b", "c", "d", "e"}, nil)
		s.open("a")
		old := s.owners["a"]
		s.do("append", []string{"r1"}, old)
		s.do("cut", []string{"a", "manager"}, nil)
		began, lease := time.Now(), &old.log.lease
		expiry, wallExpiry := lease.expiry.Load(), lease.wallExpiry.Load()
		if old.read() != "leased" {
			t.Fatal("an append gave no lease")
		}

		s.open("d")
		s.do("append", []string{"r2"}, s.owners["d"])
		missed := int64(time.Since(began))
		if wallClockStops {
			wallExpiry += missed
		}
		lease.expiry.Store(expiry + missed)
		lease.wallExpiry.Store(wallExpiry)
		outcome = old.read()
	})
	return outcome
}

func TestAnOwnerThatWasSuspendedHasNoLease(t *testing.T) {
	if outcome := readAfterSuspension(t, false); outcome != "refused" {
		t.Errorf("its read is %s", outcome)
	}
}

func TestAnOwnerWhoseClocksBothStoodStillHasNoLease(t *testing.T) {
	var symptom error
	switch outcome := readAfterSuspension(t, true); outcome {
	case "leased":
		symptom = errors.New("it reads under a lease that has ended")
	case "refused":
	default:
		t.Errorf("its read is %s", outcome)
	}
	known.Bug(t, "suspended-owner", symptom)
}
