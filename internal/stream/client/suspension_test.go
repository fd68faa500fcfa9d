package client

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"strake/test/known"
)

// suspension says whose clocks stand still while the owner, a, is suspended. Its log is on a, b and c.
type suspension struct {
	wallClockStops bool
	alsoPaused     string
}

// readAfter has another take the set over meanwhile, by fencing c alone, and returns what becomes of the owner's
// first read. Virtual time has one clock, so the lease is put off by what the machines' own would have missed.
func readAfter(t *testing.T, how suspension) (outcome string) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // Timers that outlive their connections run out.
		defer stop()
		s := &story{cluster: newCluster(ctx, t), owners: map[string]*owner{}}
		s.do("cluster", []string{"a", "b", "c", "d", "e"}, nil)
		s.open("a")
		old := s.owners["a"]
		s.do("append", []string{"r1"}, old)
		for range 2 { // The last lease has readings of the witnesses' clocks from before it.
			time.Sleep(2 * minLease) // Nor is anything left to announce, which would find the fence.
			old.read()
		}
		if old.read() != "leased" {
			t.Fatal("there is no lease")
		}
		s.do("cut", []string{"manager", "a", "b"}, nil)
		began, lease := time.Now(), &old.log.lease
		renewAt, expiry, wallExpiry := lease.renewAt.Load(), lease.expiry.Load(), lease.wallExpiry.Load()

		s.open("d")
		if got := s.do("append", []string{"later"}, s.owners["d"]); got != "durable; the tail is on c d e" {
			t.Fatal(got)
		}
		missed := time.Since(began)
		s.do("delay", []string{"c", "1ms"}, nil) // So b, which knows of no takeover, answers first.
		setBack(old.log, how.alsoPaused, missed)
		if how.wallClockStops {
			wallExpiry += int64(missed)
		}
		lease.renewAt.Store(renewAt + int64(missed))
		lease.expiry.Store(expiry + int64(missed))
		lease.wallExpiry.Store(wallExpiry)
		old.log.witnessed() // This brings new readings, which must not make the old lease good.
		outcome = old.read()
	})
	return outcome
}

// setBack has the log's leases find that a witness's clock has missed some time.
func setBack(l *Log, node string, missed time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range l.open {
		if i := slices.Index(e.nodes(), node); i >= 0 && e.lease.before[i] != nil {
			moved := *e.lease.before[i]
			moved.Uptime += missed
			e.lease.before[i] = &moved
		}
	}
}

func TestAnOwnerThatWasSuspendedHasNoLease(t *testing.T) {
	for _, alsoPaused := range []string{"", "b"} {
		if outcome := readAfter(t, suspension{alsoPaused: alsoPaused}); outcome != "refused" {
			t.Errorf("with %q paused too, its read is %s", alsoPaused, outcome)
		}
	}
}

func TestAnOwnerWhoseClocksBothStoodStillHasNoLease(t *testing.T) {
	if outcome := readAfter(t, suspension{wallClockStops: true}); outcome != "refused" {
		t.Errorf("its read is %s", outcome)
	}
}

func TestAnOwnerThatWasPausedAlongWithItsWitnessHasNoLease(t *testing.T) {
	var symptom error
	switch outcome := readAfter(t, suspension{wallClockStops: true, alsoPaused: "b"}); outcome {
	case "leased":
		symptom = errors.New("it reads under a lease that has ended")
	case "refused":
	default:
		t.Errorf("its read is %s", outcome)
	}
	known.Bug(t, "suspended-owner", symptom)
}
