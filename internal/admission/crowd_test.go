package admission

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

// member is a client that has one request at a time, and at once sends again what is refused.
type member struct {
	node     *node
	next     func() Work
	work     Work
	due      time.Time
	served   int
	refusals int
	longest  time.Duration // From when a request was due until it was served.
}

func (n *node) join(count int, next func() Work) (members []*member) {
	for range count {
		m := &member{node: n, next: next}
		m.ask()
		members = append(members, m)
	}
	return members
}

func (m *member) ask() {
	m.work, m.due = m.next(), time.Now()
	m.work.Class, m.work.Tenant = Request, "crowd"
	m.node.Submit(m.work, m)
}

func (m *member) Admitted(err error) {
	if err != nil {
		m.refusals++
		m.work.Refusals++
		m.node.Submit(m.work, m)
		return
	}
	m.served, m.longest = m.served+1, max(m.longest, time.Since(m.due))
	m.ask()
}

// outcome counts the waits that have yet to end too.
func outcome(members []*member) (refusals int, longest time.Duration) {
	for _, m := range members {
		refusals, longest = refusals+m.refusals, max(longest, m.longest, time.Since(m.due))
	}
	return refusals, longest
}

func TestALargerRequestIsNotStarvedByACrowdOfSmallOnes(t *testing.T) {
	for name, tc := range map[string]struct {
		backlog, allowed time.Duration
	}{
		"a crowd that can be served in time": {MaxWait / 4, MaxWait / 2},
		"one that is being refused":          {2 * MaxWait, 4 * MaxWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, random := newNode(), rand.New(rand.NewPCG(1, 2))
			const slowness = 10 // It keeps the crowd small.
			crowd := n.join(int(tc.backlog/testCost/slowness), func() Work { return Work{Flow: random.Uint64(), Cost: int64(testCost / 4)} })
			larger := n.join(5, func() Work { return Work{Flow: random.Uint64(), Cost: int64(2 * testCost)} })
			n.run(15*MaxWait, func() { time.Sleep((slowness - 1) * testCost) })
			_, small := outcome(crowd)
			if refusals, longest := outcome(larger); max(small, longest) > tc.allowed {
				t.Errorf("%s: the larger requests were refused %d times and waited for up to %v, and the small ones for %v", name, refusals, longest, small)
			}
		})
	}
}

func TestABacklogDoesNotGatherOnTheBusiestKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, keys = 3000, 5000
		n, zipf := newNode(), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 8, keys)
		crowd := n.join(clients, func() Work { return Work{Flow: zipf.Uint64(), Cost: int64(testCost)} })
		n.run(MaxWait, func() {})
		light := n.join(1, func() Work { return Work{Flow: keys + 1, Cost: int64(testCost)} })
		n.run(3*MaxWait, func() {})
		const backlog = clients * testCost
		if refusals, longest := outcome(crowd); refusals > 0 || longest > oldestDivisor*backlog {
			t.Errorf("with a backlog of %v, %d were refused and the longest wait was %v", backlog, refusals, longest)
		}
		if _, longest := outcome(light); longest > backlog/2 {
			t.Errorf("with a backlog of %v, a key with one client waited for %v", backlog, longest)
		}
	})
}

func TestRoundsAreShortBesideACrowd(t *testing.T) {
	for waiting, want := range map[int]time.Duration{longBacklog: round, 2 * longBacklog: round / 2} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode()
			n.join(waiting, func() Work { return Work{Flow: rand.Uint64(), Cost: int64(testCost)} })
			if got := time.Duration(len(n.decide(nil, time.Now()))) * testCost; got != want {
				t.Errorf("with %d waiting, a round had %v of work, and not %v", waiting, got, want)
			}
		})
	}
}
