package node

import (
	"testing"
	"time"

	"strake/internal/coordinator"
	"strake/internal/stream"
)

func TestRacksAreProbedOnlyWhenTooFewAreHeard(t *testing.T) {
	for _, tc := range []struct {
		heard, silent, removed string // A letter for each node, which names its rack.
		want                   int
	}{
		{heard: "abc", silent: "abde"},
		{heard: "aaa", silent: "bbcd", want: 4},
		{heard: "ab", silent: "ac", want: 3},
		{heard: "a", silent: "b", removed: "c"},
	} {
		var nodes []stream.NodeStatus
		add := func(racks string, silence time.Duration, duty stream.Duty) {
			for _, rack := range racks {
				nodes = append(nodes, stream.NodeStatus{Node: coordinator.Member{Rack: string(rack)}, Silence: silence, Duty: duty})
			}
		}
		add(tc.heard, 0, stream.Serving)
		add(tc.silent, doubtAfter, stream.Serving)
		add(tc.removed, doubtAfter, stream.Removed)
		if got := len(racksToProbe(nodes)); got != tc.want {
			t.Errorf("%+v: %d racks are probed", tc, got)
		}
	}
}
