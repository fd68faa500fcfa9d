package load

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"strake/internal/partition"
)

const (
	calmRate, linkRate = 1000, 10_000
	troubleAt          = 5 * time.Second
)

// trouble says what happens to a range's requests from troubleAt on. They pass one queue, and every other one is a write.
type trouble struct {
	offered, passed float64 // Requests a second.
	routers         int
	stall           time.Duration
	clockLag        time.Duration // Of one router in ten.
}

// firstSurge returns what the watch finds within a second of the trouble, and how soon.
func (tr trouble) firstSurge(seed uint64) (*partition.Surge, time.Duration) {
	return tr.firstSurgeAt(new(SurgeWatch), seed)
}

func (tr trouble) firstSurgeAt(w *SurgeWatch, seed uint64) (*partition.Surge, time.Duration) {
	w.Start(0)
	random := rand.New(rand.NewPCG(seed, 0))
	var now, reportedAt time.Duration
	count := 0
	for began := time.Duration(0); now < troubleAt+time.Second; count++ {
		offered, passed, key := float64(calmRate), float64(linkRate), "calm"
		if began >= troubleAt {
			offered, passed, key, now = tr.offered, tr.passed, "hot", max(now, troubleAt+tr.stall)
		}
		began += time.Duration(random.ExpFloat64() * float64(time.Second) / offered)
		now = max(now+time.Duration(float64(time.Second)/passed), began+time.Millisecond+time.Duration(random.Int64N(int64(4*time.Millisecond))))
		if now-reportedAt >= partition.HeartbeatInterval {
			w.NoteRate(float64(count)/(now-reportedAt).Seconds(), now)
			reportedAt, count = now, 0
		}
		a := Arrival{Key: fmt.Appendf(nil, "%s%d", key, random.IntN(100)), Bytes: 500, Router: uint32(1 + random.IntN(tr.routers))}
		if random.IntN(2) == 0 {
			a.Transit = now - began
			if a.Router%10 == 0 {
				a.Transit += tr.clockLag
			}
		}
		if surge := w.Arrive(a, now); surge != nil {
			return surge, now - troubleAt
		}
	}
	return nil, 0
}

func TestASurgeIsFoundFromHowLateItsRequestsCome(t *testing.T) {
	for name, tc := range map[string]struct {
		trouble
		within time.Duration
	}{
		"thrice what the link passes": {trouble{offered: 33_000, passed: linkRate, routers: 200}, 110 * time.Millisecond},
		"half as much again":          {trouble{offered: 15_000, passed: linkRate, routers: 200}, 230 * time.Millisecond},
		"some clocks lag":             {trouble{offered: 33_000, passed: linkRate, routers: 200, clockLag: 300 * time.Millisecond}, 200 * time.Millisecond},
	} {
		for seed := range uint64(10) {
			surge, after := tc.firstSurge(seed)
			if surge == nil || after < 0 || after > tc.within {
				t.Fatalf("%s, seed %d: after %v it found %+v", name, seed, after, surge)
			}
			if share := surge.RequestsPerSecond * surge.Excess / tc.offered; share < 0.5 || share > 1.5 || len(surge.Samples) < 200 {
				t.Errorf("%s, seed %d: it found %.2f of what is offered, with %d samples", name, seed, share, len(surge.Samples))
			}
		}
	}
}

func TestOtherDelaysAreNoSurge(t *testing.T) {
	for name, tr := range map[string]trouble{
		"a short stall":              {offered: calmRate, passed: linkRate, routers: 200, stall: 100 * time.Millisecond},
		"a long stall":               {offered: calmRate, passed: linkRate, routers: 200, stall: 800 * time.Millisecond},
		"the link narrows":           {offered: calmRate, passed: calmRate / 2, routers: 200},
		"a rise that the link holds": {offered: 7000, passed: linkRate, routers: 200},
		"the same, and clocks lag":   {offered: 7000, passed: linkRate, routers: 200, clockLag: 300 * time.Millisecond},
		"credit sees a few routers":  {offered: 33_000, passed: linkRate, routers: 10},
	} {
		for seed := range uint64(10) {
			if surge, after := tr.firstSurge(seed); surge != nil {
				t.Errorf("%s, seed %d: after %v it found %.0f requests a second, times %.1f", name, seed, after, surge.RequestsPerSecond, surge.Excess)
			}
		}
	}
}

func TestRoutersAreHeldBackOnlyForAMomentAtTheStartOfASurge(t *testing.T) {
	var w SurgeWatch
	_, after := trouble{offered: 33_000, passed: linkRate, routers: 200}.firstSurgeAt(&w, 1)
	found := troubleAt + after
	if !w.HoldsBack(found) || w.HoldsBack(found+holdFor) {
		t.Fatal("they are not held back for holdFor")
	}
	var again *partition.Surge
	now := found + 2*loadWindow
	for i := 0; again == nil && i < 10_000; i++ {
		now += 100 * time.Microsecond
		again = w.Arrive(Arrival{Router: uint32(i), Age: 50*time.Millisecond + time.Duration(i)*80*time.Microsecond}, now)
	}
	if again == nil || w.HoldsBack(now) {
		t.Errorf("as it went on, the watch found %v, and holds routers back: %t", again != nil, w.HoldsBack(now))
	}
}

func BenchmarkAPromptArrival(b *testing.B) {
	var w SurgeWatch
	for b.Loop() {
		w.Arrive(Arrival{Transit: time.Millisecond}, time.Minute)
	}
}
