package admission

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// Each source always has a backlog, of the given depth. Its share is of the cost that is served.
func TestBacklogsAreServedByTheirShares(t *testing.T) {
	type source struct {
		work  Work
		depth int
		share float64
	}
	for name, sources := range map[string][]source{
		"tenants are equal, however much each asks": {
			{Work{Tenant: "a", Cost: 1}, 1000, 0.5}, {Work{Tenant: "b", Cost: 1}, 2, 0.5},
		},
		"and whatever their work costs": {
			{Work{Tenant: "a", Cost: 100}, 10, 0.5}, {Work{Tenant: "b", Cost: 1}, 10, 0.5},
		},
		"more groups and flows earn a tenant nothing": {
			{Work{Tenant: "a", Cost: 1}, 5, 0.5},
			{Work{Tenant: "b", Group: 1, Cost: 1}, 5, 0.25},
			{Work{Tenant: "b", Group: 2, Flow: 1, Cost: 1}, 500, 0.125}, {Work{Tenant: "b", Group: 2, Flow: 2, Cost: 1}, 5, 0.125},
		},
		"classes go by weight": {
			{Work{Class: Bulk, Cost: 7}, 5, 0.8}, {Work{Class: Compaction, Cost: 50}, 5, 0.2},
		},
	} {
		var q Queue[int]
		for i, s := range sources {
			for range s.depth {
				q.Push(s.work, i, time.Time{})
			}
		}
		served, total := make([]float64, len(sources)), 0.0
		for range 20_000 {
			i := q.Take(q.Next())
			served[i] += float64(sources[i].work.Cost)
			total += float64(sources[i].work.Cost)
			q.Push(sources[i].work, i, time.Time{})
		}
		for i, s := range sources {
			if got := served[i] / total; math.Abs(got-s.share) > 0.01 {
				t.Errorf("%s: source %d got %.3f, want %.3f", name, i, got, s.share)
			}
		}
	}
}

func TestNeighboursOvertakeABacklog(t *testing.T) {
	const backlog = 1000
	neighbour := Work{Tenant: "quiet", Group: 1, Flow: 1, Cost: 1}
	for name, heavy := range map[string]func(i uint64) Work{
		"one key":    func(uint64) Work { return Work{Tenant: "quiet", Group: 1, Flow: 2, Cost: 1} },
		"one range":  func(i uint64) Work { return Work{Tenant: "quiet", Group: 2, Flow: i, Cost: 1} },
		"one tenant": func(i uint64) Work { return Work{Tenant: "noisy", Group: i, Flow: i, Cost: 1} },
	} {
		type ticket struct {
			joinedAt uint64
			timeout  uint64
		}
		var q Queue[ticket]
		for i := range uint64(backlog) {
			q.Push(heavy(i), ticket{0, 2 * backlog}, time.Time{})
		}
		for i := range uint64(10 * backlog) {
			if i%backlog == backlog/2 {
				q.Push(neighbour, ticket{i, 2}, time.Time{})
			} else {
				q.Push(heavy(backlog+i), ticket{i, 2 * backlog}, time.Time{})
			}
			if served := q.Take(q.Next()); i-served.joinedAt > served.timeout {
				t.Fatalf("%s: work that should wait for %d others waited for %d", name, served.timeout, i-served.joinedAt)
			}
		}
	}
}

func TestEveryEntryLeavesOnceAndAFlowKeepsItsOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var q Queue[int]
	waiting, lastServed := map[int]*Entry[int]{}, map[Work]int{}
	for i := 1; i < 20_000 || len(waiting) > 0; i++ {
		class := Class(random.IntN(Classes))
		switch choice := random.IntN(4); {
		case choice < 2 && i < 20_000:
			work := Work{Class: class, Tenant: string(rune('a' + random.IntN(3))), Group: random.Uint64N(2), Flow: random.Uint64N(3), Cost: random.Int64N(100)}
			waiting[i] = q.Push(work, i, time.Time{})
		case choice == 2 && q.Len(class) > 0:
			oldest := q.Remove(q.Oldest(class))
			delete(waiting, oldest)
			for other, e := range waiting {
				if e.Class == class && other < oldest {
					t.Fatalf("%d is older than %d", other, oldest)
				}
			}
		case len(waiting) > 0:
			e := q.Next()
			if e != q.NextIf(func(*Work) bool { return true }) || waiting[e.Value] != e {
				t.Fatalf("entry %d is not the next", e.Value)
			}
			flow := e.Work
			if flow.Cost = 0; e.Value < lastServed[flow] {
				t.Fatalf("%d was served after %d", e.Value, lastServed[flow])
			}
			lastServed[flow] = e.Value
			delete(waiting, q.Take(e))
		}
	}
	if q.Next() != nil || q.root.byKey.Len() > 0 {
		t.Errorf("an empty queue has %d nodes", q.root.byKey.Len())
	}
}

func BenchmarkQueue(b *testing.B) {
	var q Queue[int]
	for i := uint64(0); b.Loop(); i++ {
		if q.Push(Work{Tenant: "account", Group: i % 8, Flow: i, Cost: 1}, 0, time.Time{}); i > 500 {
			q.Take(q.Next())
		}
	}
}
