package manager

import (
	"testing"
	"time"

	"strake/internal/coordinator/liveness"
	"strake/internal/health"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// withHolders returns a policy for so many ranges, whose owner has left logs of 20 MiB on a and b.
func withHolders(ranges int) *failoverPolicy {
	p := &failoverPolicy{servers: new(serverTable), ranges: new(rangeMap)}
	for _, id := range []string{"a", "b"} {
		p.servers.all = append(p.servers.all, &server{member: rpc.Node{ID: id}, presence: liveness.Up, beats: 1, health: health.Healthy})
	}
	for id := range partition.RangeID(ranges) {
		r := &entry{owner: new(server), state: partition.Serving}
		r.ID = 2 * id
		r.report = partition.RangeReport{Assignment: r.Assignment(), LogBytes: 20 << 20, LogHolders: []string{"a", "b"}}
		p.ranges.all = append(p.ranges.all, r)
	}
	return p
}

func TestBusyRangesCrowdOntoTheirHoldersOnlyIfLinksAreNarrow(t *testing.T) {
	now := time.Now()
	for name, give := range map[string]func(*entry, *server){
		"they fail over":     func(r *entry, to *server) { r.owner, r.Epoch = to, r.Epoch+1 },
		"they are stood for": func(r *entry, to *server) { r.successor = successor{to, r.Assignment(), now.Add(time.Second)} },
	} {
		for narrow, want := range map[bool]int{true: 40, false: 4} {
			p, held := withHolders(40), 0
			for _, r := range p.ranges.all {
				if narrow {
					r.enter(partition.Opening, now.Add(-slowOpenAfter))
				}
				if to := p.holderOf(r, now); to != nil {
					give(r, to)
					held++
				}
			}
			if held != want {
				t.Errorf("%s, and narrow is %t: %d went to the holders, not %d", name, narrow, held, want)
			}
		}
	}
}

func TestAHolderOnProbationGetsARangeOnlyIfLinksAreNarrow(t *testing.T) {
	now := time.Now()
	for name, tc := range map[string]struct {
		b      health.State
		narrow bool
		want   string
	}{
		"links are wide":              {health.Recovering, false, ""},
		"the other holder is trusted": {health.Healthy, false, "b"},
		"links are narrow":            {health.Recovering, true, "a"},
	} {
		p := withHolders(1)
		p.servers.all[0].health, p.servers.all[1].health = health.Recovering, tc.b
		if tc.narrow {
			p.ranges.all[0].enter(partition.Opening, now.Add(-slowOpenAfter))
		}
		var got string
		if to := p.holderOf(p.ranges.all[0], now); to != nil {
			got = to.member.ID
		}
		if got != tc.want {
			t.Errorf("%s: it went to %q, not %q", name, got, tc.want)
		}
	}
}

func TestLongLogsWithTheSameHoldersAreReplayedSideBySide(t *testing.T) {
	now, p := time.Now(), withHolders(2)
	first, second := p.ranges.all[0], p.ranges.all[1]
	first.successor = successor{p.holderOf(first, now), first.Assignment(), now.Add(time.Second)}
	if to := p.holderOf(second, now); to == first.successor.server {
		t.Errorf("both went to %s", to.member.ID)
	}
}
