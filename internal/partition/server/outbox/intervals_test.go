package outbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/partition/server/rangetime"
)

func TestTheWatermarkPassesNoEntryWhereverADeliveryStops(t *testing.T) {
	const otherChannel = 1
	for name, stop := range map[string][]byte{
		"at a mark":                partition.AppendEntryRow([]byte("acct/b"), partition.MarkChannel, 0),
		"at another kind of entry": partition.AppendEntryRow([]byte("acct/b"), otherChannel, 900),
	} {
		waiting := partition.AppendEntryRow([]byte("acct/b"), partition.ReplicaChannel, 500)
		joined := cover([]PendingInterval{pendingAt(partition.AppendEntryRow([]byte("acct/a"), partition.ReplicaChannel, 400)), pendingAt(waiting)}, 1)
		l := &lane{laneID: laneID{partition.ReplicaChannel, "acct"}}
		batch := entryBatch{pump: pump{lane: l}, pending: joined, stoppedAt: stop}
		if l.waiting = batch.leftAfter(0); l.oldest() != 400 {
			t.Errorf("after a stop %s, the oldest stamp is %d", name, l.oldest())
		}
	}
	inherited := lane{waiting: []PendingInterval{{Within: keys.Prefixed([]byte("acct/a"))}, {keys.Prefixed([]byte("acct/b")), 500}}}
	if oldest := inherited.oldest(); oldest == 0 || oldest >= 500 {
		t.Errorf("with an interval that has no stamp, the oldest is %d", oldest)
	}
}

func TestACoverHoldsEveryKeyInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		pending := make([]PendingInterval, 1+random.IntN(40))
		for i := range pending {
			start := random.IntN(900)
			pending[i] = PendingInterval{keys.Interval{Start: fmt.Appendf(nil, "%03d", start), End: fmt.Appendf(nil, "%03d", start+1+random.IntN(30))}, rangetime.Ticks(1 + random.IntN(99))}
		}
		limit := random.IntN(1500)
		covering := cover(pending, limit)
		for i := 1; i < len(covering); i++ {
			if covering[i-1].Within.EndsAfter(covering[i].Within.Start) || SizeOfAll(covering) > limit {
				t.Fatalf("%v is out of order, or takes over %d bytes", covering, limit)
			}
		}
		for _, p := range pending {
			holds := func(c PendingInterval) bool {
				return c.Within.Intersect(p.Within).String() == p.Within.String() && c.Oldest <= p.Oldest
			}
			if !slices.ContainsFunc(covering, holds) {
				t.Fatalf("%v does not hold %v", covering, p)
			}
		}
	}
}
