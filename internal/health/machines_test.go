package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"strake/internal/rpc"
)

// fleet is a failure detector's view of machines with three nodes each, which report in every interval.
type fleet struct {
	*cluster
	now              time.Time
	lost             []float64 // By machine.
	racks, frontends int       // The first machines are the front-ends.
	advice           map[string]advice
}

func newFleet(racks, frontends int, lost ...float64) *fleet {
	return &fleet{cluster: newCluster(), now: time.Now(), lost: lost, racks: racks, frontends: frontends, advice: map[string]advice{}}
}

func (f *fleet) run(duration time.Duration) {
	for range duration / interval {
		f.now = f.now.Add(interval)
		for i := range 3 * len(f.lost) {
			addr := fmt.Sprintf("m%d:%d", i/3, i%3)
			r := report{From: rpc.Node{ID: addr, Rack: fmt.Sprint(i / 3 % f.racks), Addr: addr}, Machine: f.advice[addr].Machine, ServesClients: i/3 < f.frontends}
			if i%3 == 0 { // The others are idle, and do not look.
				r.Lost = f.lost[i/3]
			}
			f.hear(r, f.now)
			f.advice[addr] = f.advise(r, f.now)
		}
		f.tick(f.now)
	}
}

// verdicts goes by each machine's last node.
func (f *fleet) verdicts() (strained, unready []int) {
	for i := range f.lost {
		addr := fmt.Sprintf("m%d:2", i)
		if slices.Contains(f.advice["m0:0"].Standings, standing{Addr: addr, State: SlowDisk}) {
			strained = append(strained, i)
		}
		if f.advice[addr].Unready {
			unready = append(unready, i)
		}
	}
	return strained, unready
}

func TestWhichMachinesAreStrained(t *testing.T) {
	for name, tc := range map[string]struct {
		*fleet
		strained, unready []int
	}{
		"one loses a third":             {newFleet(5, 5, 0, .33, 0, .1, .2), []int{1}, []int{1}},
		"only the worst fifth count":    {newFleet(5, 10, .3, .5, 0, .4, 0, 0, .35, 0, 0, 0), []int{1, 3}, []int{1, 3}},
		"all lose about as much":        {newFleet(5, 5, .3, .4, .3, .35, .3), nil, nil},
		"the only machine":              {newFleet(1, 1, .6), nil, nil},
		"three racks must remain":       {newFleet(3, 5, 0, 0, .6, 0, .3), []int{4}, []int{4}},
		"few front-ends stay ready":     {newFleet(5, 2, .5, .5, 0, 0, 0, 0, 0, 0, 0, 0), []int{0, 1}, nil},
		"a fifth of them may be spared": {newFleet(5, 5, .4, .5, 0, 0, 0, 0, 0, 0, 0, 0), []int{0, 1}, []int{1}},
	} {
		tc.run(time.Second)
		if strained, unready := tc.verdicts(); !slices.Equal(strained, tc.strained) || !slices.Equal(unready, tc.unready) {
			t.Errorf("%s: %v are strained, and %v not ready", name, strained, unready)
		}
	}
}

func TestOnlyAHeavyLossTakesAnEmptiedMachinesPlace(t *testing.T) {
	for loss, want := range map[float64]int{0.3: 0, 0.4: 1} {
		for _, after := range []time.Duration{time.Second, 50 * time.Second} {
			f := newFleet(5, 5, .5, 0, 0, 0, 0)
			f.run(time.Second)
			f.lost[0] = 0
			f.run(after)
			f.lost[1] = loss
			f.run(time.Second)
			if strained, _ := f.verdicts(); !slices.Equal(strained, []int{want}) {
				t.Errorf("when another lost %g after %v, %v were strained", loss, after, strained)
			}
		}
	}
}

func TestAMachineBeyondTheCapIsStillTheLastChoice(t *testing.T) {
	f := newFleet(5, 5, .4, 0, 0, 0, 0)
	f.run(time.Second)
	f.lost[0], f.lost[1] = 0, .7
	f.run(50 * time.Second)
	if status := f.nodes["m0:1"].status(f.now); status.Strain != Unstrained || status.Stolen < starvedAbove {
		t.Errorf("the first machine has %+v", status)
	}
}

func TestAStrainedMachineIsRememberedForLongerEachTime(t *testing.T) {
	f := newFleet(5, 5, 0, 0, 0, 0, 0)
	for _, want := range []time.Duration{time.Minute, 2 * time.Minute, 4 * time.Minute} {
		f.lost[2] = .5
		f.run(time.Second)
		f.lost[2] = calmBelow // Its probation does not begin yet.
		f.run(2 * want)
		f.lost[2] = 0
		f.run(want / 2)
		f.cluster = newCluster()
		f.run(want/2 - time.Second)
		during, _ := f.verdicts()
		f.run(2 * time.Second)
		if after, _ := f.verdicts(); len(during) != 1 || len(after) != 0 {
			t.Fatalf("just before %v, %v were strained, and just after it %v", want, during, after)
		}
	}
}

func TestOnlyLastingPausesThatAProcessHasNotCausedStarveIt(t *testing.T) {
	for name, tc := range map[string]struct {
		spare   float64
		pauses  []time.Duration // One in each interval.
		starved bool
	}{
		"paused for a third of the time": {1, slices.Repeat([]time.Duration{interval / 3}, starvationIntervals), true},
		"by its own quota":               {0, slices.Repeat([]time.Duration{interval / 3}, starvationIntervals), false},
		"one long stall":                 {1, []time.Duration{0, time.Minute, 0}, false},
	} {
		var s starvation
		var now time.Duration
		for _, pause := range tc.pauses {
			now += max(interval, pause)
			s.noteLateness(pause, now)
			s.endInterval(&Config{SpareProcessors: func() float64 { return tc.spare }}, true, now)
		}
		if starved := s.share() > starvedAbove; starved != tc.starved {
			t.Errorf("%s: it has lost %.2f", name, s.share())
		}
	}
}

func TestAStarvedMachineWithAQueueTakesAnEmptiedMachinesPlace(t *testing.T) {
	f := newFleet(5, 5, .5, 0, 0, 0, 0)
	f.run(time.Second)
	f.lost[0], f.lost[1], f.nodes["m1:0"].saturatedAt = 0, .3, f.now
	f.run(2 * interval)
	if strained, _ := f.verdicts(); !slices.Equal(strained, []int{1}) {
		t.Errorf("%v are strained", strained)
	}
}
