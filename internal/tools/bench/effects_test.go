package bench

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"strake/internal/experiment"
)

func TestEachBlockHasEveryPairOfSwitchesInAllFourStatesAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for switches := 2; switches <= MaxSwitches+1; switches++ {
		size := blockSlots(switches)
		drawn := drawSlots(random, switches, 3*size-1)
		if len(drawn) != 2*size {
			t.Fatalf("%d switches have %d slots", switches, len(drawn))
		}
		for a := range switches {
			for b := range a {
				var states [4]int
				for _, on := range drawn[size:] {
					states[on>>a&1<<1|on>>b&1]++
				}
				if states != [4]int{size / 4, size / 4, size / 4, size / 4} {
					t.Errorf("of %d switches, %d and %d are in their states %v times", switches, a, b, states)
				}
			}
		}
	}
}

// noisyTrial is a minute on a machine whose speed wanders by tens of percent, and which doubles the cost of a slot now and then.
// The first switch costs 1%. With the first two on, the cost is so many times higher besides, half of which counts for each.
func noisyTrial(random *rand.Rand, together float64) *Trial {
	trial, drift := &Trial{Switches: []string{"a", "b", Placebo}}, 0.0
	for _, on := range drawSlots(random, len(trial.Switches), 600) {
		drift += 0.02 * random.NormFloat64()
		cost := 100 * math.Exp(drift+0.03*random.NormFloat64()) * math.Pow(1.01, float64(on&1)) * math.Pow(together, float64(on&(on>>1)&1))
		if random.IntN(30) == 0 {
			cost *= 2
		}
		trial.Slots = append(trial.Slots, Slot{On: on, Figures: map[string]float64{figureCPU: cost}})
	}
	return trial
}

func TestTheIntervalHoldsTheTruthInNineteenRunsOfTwenty(t *testing.T) {
	const runs = 1000
	for story, tc := range map[string]struct{ together, widest float64 }{"apart": {1, 0.8}, "two gain only together": {1.1, 1.6}} {
		half := math.Sqrt(tc.together)
		truth, held := [3]float64{100 * (1.01*half - 1), 100 * (half - 1), 0}, [3]int{}
		for seed := range uint64(runs) {
			for i, effect := range noisyTrial(rand.New(rand.NewPCG(seed, 0)), tc.together).effectsOn(figureCPU).BySwitch {
				if math.Abs(effect.Percent-truth[i]) <= effect.Error {
					held[i]++
				}
				if effect.Error > 1.5*tc.widest {
					t.Fatalf("%s, seed %d: switch %d has %v", story, seed, i, effect)
				}
			}
		}
		for i, times := range held {
			if times < runs*92/100 || times > runs*98/100 {
				t.Errorf("%s: the interval of switch %d held the truth in %d runs of %d", story, i, times, runs)
			}
		}
	}
}

// The servers are two, and a switch makes each request a tenth dearer and a fifth slower. What a slot does while it settles must not count.
func TestAnEffectIsFoundFromRequestsAndUsage(t *testing.T) {
	const slot, requests, lateSlot = 100 * time.Millisecond, 75, 5
	r := newSlotRecorder(Experiment{Switches: []string{"dear"}, Slot: slot}, time.Now(), 10*time.Second)
	var usage []experiment.Usage
	for i, on := range r.schedule.Slots {
		begins, dear := time.Duration(i)*slot, time.Duration(on&1)
		r.add(outcome{class: classRowRead}, begins, begins+20*time.Millisecond*dear)
		for n := range time.Duration(requests) {
			due := begins + r.schedule.Settling + n*100*time.Microsecond
			r.add(outcome{class: classRowRead}, due, due+(2000+20*n)*(5+dear)*time.Microsecond/5)
		}
		usage = append(usage, experiment.Usage{CPU: requests * (50 + 5*dear) * time.Microsecond, Took: slot - r.schedule.Settling, Late: i == lateSlot})
	}
	trial := r.trial([][]experiment.Usage{usage, usage})
	want := map[string]float64{figureCPU: 10, figureRate: 0, figureP50: 20, figureP99: 20, classRowRead.medianFigure(): 20}
	for _, row := range trial.Effects {
		if dear, placebo := row.BySwitch[0].Percent, row.BySwitch[1].Percent; math.Abs(dear-want[row.Figure]) > 1 || math.Abs(placebo) > 1e-9 || row.Blocks != 24 {
			t.Errorf("got %+v", row)
		}
	}
	var text strings.Builder
	trial.writeText(&text)
	if len(trial.Effects) != len(want) || math.Round(trial.Effects[0].Typical) != 110 || !strings.Contains(text.String(), "+10.0% ±0.0*") {
		t.Errorf("got %s", &text)
	}
}

func TestTooFewBlocksGiveNoEstimate(t *testing.T) {
	trial := noisyTrial(rand.New(rand.NewPCG(1, 0)), 1)
	trial.Slots = trial.Slots[:4*(minBlocks-1)]
	trial.estimate()
	var text strings.Builder
	if trial.writeText(&text); len(trial.Effects) > 0 || !strings.Contains(text.String(), "run for longer") {
		t.Errorf("got %s", &text)
	}
}
