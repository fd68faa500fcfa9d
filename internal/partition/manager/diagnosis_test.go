package manager

import (
	"fmt"
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/partition"
)

func TestWidespreadTroubleIsGivenLonger(t *testing.T) {
	const racks, perRack = 20, 30
	for name, tc := range map[string]struct {
		racks, perRack int // That have a read-only range.
		stuckFor       time.Duration
		want           ailment
	}{
		"one server is cut off":     {1, 1, 3 * time.Second, cannotWrite},
		"two racks are cut off":     {2, perRack, 3 * time.Second, cannotWrite},
		"overload":                  {15, 2, 3 * time.Second, ""},
		"it was not overload alone": {15, 2, 11 * time.Second, cannotWrite},
	} {
		all, afflicted := map[*server]bool{}, map[*server]bool{}
		for i := range racks * perRack {
			s := &server{member: coordinator.Member{Rack: fmt.Sprint(i / perRack)}}
			if all[s] = true; i/perRack < tc.racks && i%perRack < tc.perRack {
				afflicted[s] = true
			}
		}
		now := time.Now()
		r := &entry{owner: new(server), state: partition.ReadOnly, since: now.Add(-tc.stuckFor)}
		if got := r.diagnose(climate{now: now, widespread: isWidespread(afflicted, all)}); got != tc.want {
			t.Errorf("%s: got %q, want %q", name, got, tc.want)
		}
	}
}
