package credit

import (
	"encoding/hex"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"strake/internal/wire"
)

var seeds = flag.Uint64("seeds", 12, "how many shapes each test draws")

// unevenSeeds are further shapes that a test always draws, since journal/bugs/uneven-credit.md showed on them.
var unevenSeeds = map[string][]uint64{
	"TestAnOverloadFillsTheLinkAndNotItsQueue":               {146, 189, 774},
	"TestTheOwnerKnowsTheTrueDemand":                         {128, 140},
	"TestALoadThatFitsHasNoStandingQueue":                    {108},
	"TestATenantGetsItsShareHoweverManyRangesAnotherHas":     {21, 26, 39, 79, 86, 99, 105, 140, 159, 167, 174, 185},
	"TestTheNeighboursOfAnOverloadHardlyWait/another_key":    {193},
	"TestTheNeighboursOfAnOverloadHardlyWait/another_tenant": {138, 193},
	"TestTheNeighboursOfAnOverloadHardlyWait/another_range":  {96, 193},
	"TestWhatCannotBeServedInTimeIsRefusedAtOnce":            {12, 61, 95, 99, 140, 165, 190},
	"TestJitterThatAnOwnerDoesNotCauseDoesNotStarveIt":       {59, 69, 88, 91, 108, 126, 136, 168, 189},
}

// hardSeeds are the others on which a test has failed.
var hardSeeds = map[string][]uint64{
	// A write takes most of serviceTolerance even when it is alone.
	"TestAnOverloadFillsTheLinkAndNotItsQueue":           {53, 313, 333, 615, 875},
	"TestATenantGetsItsShareHoweverManyRangesAnotherHas": {53, 96, 138, 193, 194},
	"TestJitterThatAnOwnerDoesNotCauseDoesNotStarveIt":   {19, 27, 186},

	// Newcomers passed the oldest request, whenever its key shared a bucket with one in flight.
	"TestWhatCannotBeServedInTimeIsRefusedAtOnce": {1007, 1065},

	// Their crowds begin with uploads that are quick by chance.
	"TestACrowdOfUploadsIsServedInTimeIfTheOwnersLinkHasRoom":         {34, 51, 98},
	"TestNoUploadWaitsMuchLongerThanItsTurnHoweverManyShareItsRouter": {15, 26},
}

// forEachWorld runs check on drawn shapes and loads. It returns what is wrong, or "".
func forEachWorld(t *testing.T, check func(w *world, l *load) string) {
	t.Parallel()
	drawn := slices.Concat(unevenSeeds[t.Name()], hardSeeds[t.Name()])
	for seed := range *seeds {
		drawn = append(drawn, seed)
	}
	slices.Sort(drawn)
	for _, seed := range slices.Compact(drawn) {
		w := newWorld(seed)
		l := w.drawLoad(w.newRange())
		if problem := check(w, l); problem != "" {
			t.Errorf("seed %d, %v, writes %t, %d bytes: %s", seed, w.shape, l.writes, l.bytes, problem)
		}
	}
}

func (s shape) String() string {
	return fmt.Sprintf("%d routers, %.1f MB/s, round trip %v, sync %v", s.routers, s.bytesPerSecond/1e6, s.roundTrip, s.sync)
}

func TestAnOverloadFillsTheLinkAndNotItsQueue(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		w.offer(l, between(w.random, 1.5, 10)*w.capacity(l))
		w.settle(2*time.Second, l)
		w.run(2 * time.Second)
		used, queued := float64(len(l.waits))/2/w.capacity(l), max(w.in.longest, w.out.longest)
		if used < 0.9 || queued > 150*time.Millisecond {
			return fmt.Sprintf("%.2f of the link was used, and packets waited for %v", used, queued)
		}
		l.stopped = true
		w.run(2 * timeout)
		if _, exists := w.budget.Queue(l.to.accounts, w.now); exists || w.budget.inFlight != 0 || w.budget.heldBytes != 0 || w.budget.waitingAccounts != 0 || len(w.events) > 0 {
			return fmt.Sprintf("afterwards %d bytes are in flight, and %d claims wait", w.budget.inFlight, w.budget.queue.claims)
		}
		return ""
	})
}

func TestTheOwnerKnowsTheTrueDemand(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		l.bytes = min(l.bytes, 2000) // So that every router is heard from often.
		times := between(w.random, 2, 10)
		w.offer(l, times*w.capacity(l))
		w.run(2 * time.Second)
		q, _ := w.budget.Queue(l.to.accounts, w.now)
		if ratio := q.Offered / q.Served / times; !(ratio > 0.7 && ratio < 1.4) || q.Lasted < time.Second || q.Delay < time.Second/2 {
			return fmt.Sprintf("%.1f times the capacity is reported as %+v", times, q)
		}
		return ""
	})
}

func TestALoadThatFitsHasNoStandingQueue(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		l.bytes = min(l.bytes, 16<<10)
		w.offer(l, w.capacity(l)/2)
		var longest time.Duration
		for range 100 {
			w.run(20 * time.Millisecond)
			q, _ := w.budget.Queue(l.to.accounts, w.now)
			longest = max(longest, q.Lasted)
		}
		if longest > 100*time.Millisecond {
			return fmt.Sprintf("the owner reports a queue that has lasted for %v", longest)
		}
		return ""
	})
}

func TestATenantGetsItsShareHoweverManyRangesAnotherHas(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		for range 4 {
			other := *l
			other.to, other.tenant = w.newRange(), 1
			w.offer(&other, w.capacity(l))
		}
		w.offer(l, w.capacity(l))
		w.settle(2*time.Second, l)
		w.run(2 * time.Second)
		if share := float64(len(l.waits)) / 2 / w.capacity(l); share < 0.35 {
			return fmt.Sprintf("it got %.2f of the link", share)
		}
		return ""
	})
}

func TestTheNeighboursOfAnOverloadHardlyWait(t *testing.T) {
	for name, prepare := range map[string]func(w *world, hot, light *load){
		"another key":    func(_ *world, hot, _ *load) { hot.keys = 1 },
		"another tenant": func(_ *world, _, light *load) { light.tenant = 1 },
		"another range":  func(w *world, _, light *load) { light.to = w.newRange() },
		"a range beside a stalled one": func(w *world, hot, light *load) {
			hot.writes, hot.to.stalledUntil, light.to = true, time.Hour, w.newRange()
		},
		"reads beside stalled writes": func(_ *world, hot, light *load) {
			hot.writes, hot.to.stalledUntil, light.writes = true, time.Hour, false
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachWorld(t, func(w *world, hot *load) string {
				light := *hot
				light.keys = 20
				prepare(w, hot, &light)
				w.offer(hot, 3*w.capacity(hot))
				w.run(2 * time.Second)
				w.offer(&light, 5)
				w.run(3 * time.Second)
				light.stopped, hot.stopped = true, true
				w.run(timeout)
				if light.refused+light.expired > 0 || light.longestWait() > 300*time.Millisecond {
					return fmt.Sprintf("%d failed, and one waited for %v", light.refused+light.expired, light.longestWait())
				}
				return ""
			})
		})
	}
}

// Half of the requests come through one router. Had each router an equal share, that one's would wait far longer than the others'.
func TestRequestsWaitAboutAsLongAtEveryRouter(t *testing.T) {
	forEachWorld(t, func(w *world, spread *load) string {
		spread.bytes = min(spread.bytes, 2000)
		crowd := *spread
		crowd.router = func() int { return 0 }
		w.offer(spread, w.capacity(spread))
		w.offer(&crowd, w.capacity(spread))
		w.run(4 * time.Second)
		if inTurn := 2 * time.Second; max(crowd.longestWait(), spread.longestWait()) > inTurn*5/3 {
			return fmt.Sprintf("the crowd waited for %v, and the others for %v", crowd.longestWait(), spread.longestWait())
		}
		return ""
	})
}

func TestWhatCannotBeServedInTimeIsRefusedAtOnce(t *testing.T) {
	forEachWorld(t, func(w *world, l *load) string {
		w.routers, l.bytes = min(w.routers, 40), 16<<10
		w.offer(l, 4*w.capacity(l))
		w.settle(2*timeout, l)
		w.run(timeout)
		if used := float64(len(l.waits)) / timeout.Seconds() / w.capacity(l); used < 0.9 || l.expired > l.refused/4 {
			return fmt.Sprintf("%.2f of the link was used, %d were refused at once and %d after a wait", used, l.refused, l.expired)
		}
		return ""
	})
}

// The budget would grow in time, but other ranges must not wait for that.
func TestARangeIsAdmittedAtOnceThoughAStalledOneHoldsTheWholeBudget(t *testing.T) {
	budget := NewBudget(32 << 20)
	enter := func(to *Accounts, key uint64) Verdict {
		return budget.Enter(&Claim{Key: key, Size: 1000, Deadline: time.Hour}, &to[Writes], Demand{Router: 1}, time.Minute)
	}
	for stalled, key := budget.NewAccounts(), uint64(0); enter(stalled, key) == Admitted; {
		key++
	}
	if budget.inFlight < budget.limit.bytes {
		t.Fatalf("the stalled range holds only %d bytes of %d", budget.inFlight, budget.limit.bytes)
	}
	if enter(budget.NewAccounts(), 0) != Admitted {
		t.Error("another range has to wait")
	}
}

func TestOnlyBusyProcessorsExcuseLongerRoundTrips(t *testing.T) {
	for processorDelay, wantCut := range map[time.Duration]bool{0: true, 3 * time.Millisecond: false} {
		budget, now := NewBudget(32<<20), time.Minute
		before, claim := budget.limit.bytes, &Claim{account: &budget.NewAccounts()[Reads]}
		for _, roundTrip := range []time.Duration{time.Millisecond, 15 * time.Millisecond} {
			now += 2 * minReviewInterval
			budget.NoteProcessorDelay(processorDelay)
			budget.Hear(claim, Demand{Router: 1, Echo: budget.Grant(claim, now-roundTrip)}, now)
		}
		if cut := budget.limit.bytes < before; cut != wantCut {
			t.Errorf("with a wait of %v for processors, the budget went from %d to %d", processorDelay, before, budget.limit.bytes)
		}
	}
}

func TestNothingIsAllocatedWhileNothingWaits(t *testing.T) {
	budget, window, now := NewBudget(1<<20), NewWindow(Writes), time.Minute
	account := &budget.NewAccounts()[Writes]
	atOwner := new(Claim)
	allocations := testing.AllocsPerRun(1000, func() {
		now += time.Millisecond
		atRouter := Claim{Size: 500, Since: now}
		*atOwner = atRouter
		window.Count(&atRouter)
		if !window.TryEnter(&atRouter, now) || budget.Enter(atOwner, account, window.Report(&atRouter, 1, now), now) != Admitted {
			t.Fatal("a lone request has to wait")
		}
		budget.Leave(atOwner, Served, 100, now)
		window.Hear(budget.Grant(atOwner, now), true, now)
		window.Leave(&atRouter, true, now)
		if _, needsTimer := budget.NextTick(now); needsTimer || budget.Next(now) != nil || window.Next(now) != nil {
			t.Fatal("something waits")
		}
	})
	if allocations > 0 {
		t.Errorf("a request makes %v allocations", allocations)
	}
}

func TestEncodedBytes(t *testing.T) {
	demand := Demand{Router: 1, Arrived: 2, InFlight: 3, Backlog: 300, Age: 5 * time.Microsecond, Echo: 7}
	if got := hex.EncodeToString(demand.AppendTo(nil)); got != "010203ac020507" {
		t.Errorf("a demand is %s", got)
	}
	if got := NewGrant(4*512, true) | clockField.wrap(int64(400*time.Microsecond)) | markField.wrap(9*64); got != 0x90_0010_0013 {
		t.Errorf("a grant is %#x", got)
	}
}

func TestDemandsAndGrantsSurviveEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	number := func(bits int) int64 { return random.Int64N(1 << random.IntN(1+bits)) }
	for range 1000 {
		demand := Demand{uint32(number(32)), number(32), number(32), number(32), time.Duration(number(32)) * time.Microsecond, Grant(random.Uint64())}
		r := wire.NewReader(demand.AppendTo(nil))
		if got := ReadDemand(&r); got != demand || r.Err() != nil || r.Len() > 0 {
			t.Fatalf("%+v came back as %+v", demand, got)
		}

		bytes, queueing, sent, sentSince := 512*number(20), random.IntN(2) == 0, 64*number(50), 64*number(26)
		at, kept, transit := number(60), number(27), number(33)
		g := (NewGrant(bytes, queueing) | clockField.wrap(at) | markField.wrap(sent)).after(time.Duration(kept))
		if g.windowBytes() != min(bytes, 32<<20-512) || g.queueing() != queueing || markField.since(g, sent+sentSince) != sentSince {
			t.Fatalf("%d, %t and %d came back as %#x", bytes, queueing, sent, g)
		}
		if got := clockField.since(g, at+kept+transit); got < transit || got > transit+2*clockField.unit {
			t.Fatalf("a round trip of %d ns was measured as %d", transit, got)
		}
	}
}
