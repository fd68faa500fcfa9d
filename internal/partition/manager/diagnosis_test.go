package manager

import (
	"fmt"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/coordinator/liveness"
	"strake/internal/partition"
)

func TestWidespreadTroubleIsGivenLonger(t *testing.T) {
	const racks, perRack = 20, 30
	for name, tc := range map[string]struct {
		racks, perRack int // That have lately had a read-only range.
		stuckFor       time.Duration
		want           ailment
	}{
		"one server is cut off":     {1, 1, 3 * time.Second, cannotWrite},
		"two racks are cut off":     {2, perRack, 3 * time.Second, cannotWrite},
		"overload":                  {15, 2, 3 * time.Second, ""},
		"it was not overload alone": {15, 2, 11 * time.Second, cannotWrite},
	} {
		now, all := time.Now(), map[*server]bool{}
		for i := range racks * perRack {
			s := &server{member: coordinator.Member{Rack: fmt.Sprint(i / perRack)}}
			if all[s] = true; i/perRack < tc.racks && i%perRack < tc.perRack {
				s.stuckAt = now.Add(-time.Duration(i/perRack) * time.Second / 2) // Never two racks at once.
			}
		}
		r := &entry{owner: new(server), state: partition.ReadOnly, since: now.Add(-tc.stuckFor)}
		if got := r.diagnose(climate{now: now, widespread: isWidespread(all, now, time.Time{})}); got != tc.want {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}

func TestLiveServersAreRelievedOneAtATime(t *testing.T) {
	const lasting = 10 * time.Second
	began, relieved := time.Now(), 0
	stuck := map[*server]bool{}
	for range 600 {
		stuck[new(server)] = true
	}
	var turn relief
	for now := began; now.Sub(began) < lasting; now = now.Add(tickInterval) {
		for s := range stuck {
			if turn.covers(s, now) {
				delete(stuck, s)
				relieved++
			}
		}
	}
	if want := int(lasting / reliefInterval); relieved != want {
		t.Errorf("%d servers were relieved in %v, want %d", relieved, lasting, want)
	}
}

func TestARangeThatSwampsEachOwnerIsNotPassedRound(t *testing.T) {
	for name, tc := range map[string]struct {
		fledLive, beating bool
		ownedFor, downFor time.Duration
		want              ailment
	}{
		"its first owner is cut off":      {false, true, time.Second, 0, ownerDown},
		"the next goes silent at once":    {true, true, time.Second, 0, healthy},
		"and its heartbeats stop too":     {true, false, time.Second, 0, ownerDown},
		"and it stays silent":             {true, true, 7 * time.Second, 6 * time.Second, ownerDown},
		"the next goes silent much later": {true, true, time.Minute, 0, ownerDown},
	} {
		now := time.Now()
		owner := &server{presence: liveness.Down, beating: tc.beating, downSince: now.Add(-tc.downFor)}
		r := &entry{owner: owner, state: partition.Serving, fledLive: tc.fledLive, assignedAt: now.Add(-tc.ownedFor)}
		if got := r.diagnose(climate{now: now}); got != tc.want {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}
