package bench

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"strake/internal/experiment"
	"strake/internal/host"
)

const (
	// Placebo is a switch that no node hears of. Every experiment has it, to show what chance alone does.
	Placebo = "placebo"

	// MaxSwitches keeps a block short enough that the machine changes little during it.
	MaxSwitches = 30

	// MaxExperimentTime is how long nodes can follow a schedule, with the ramp and the warm-up before it.
	MaxExperimentTime = 9 * time.Minute

	settlingDivisor = 4 // Of a slot.
)

// Experiment has the servers turn some changes on and off during each stage.
type Experiment struct {
	Switches []string // Without the placebo.
	Slot     time.Duration

	// Follow is as admin.FollowSchedule. There is no experiment if it is nil.
	Follow func(context.Context, experiment.Schedule) ([][]experiment.Usage, error)
}

// LeastDuration is the shortest stage from which the effects can be estimated.
func (e Experiment) LeastDuration() time.Duration {
	return e.Slot * time.Duration(minBlocks*blockSlots(len(e.Switches)+1))
}

func blockSlots(switches int) int { return 1 << bits.Len(uint(switches)) }

// drawSlots says which of so many switches are on in each slot, as bits. It fills only whole blocks.
//
// A block is the rows of a Hadamard matrix, so each switch is on in half of its slots, and as often with any other
// as without it. The order of the rows is random, which turns the machine's own changes into noise. So is the sign of
// each column, which does the same for what two switches gain only together.
func drawSlots(random *rand.Rand, switches, slots int) (drawn []uint64) {
	size := blockSlots(switches)
	for range slots / size {
		signs := random.Uint64() & (1<<switches - 1)
		for _, row := range random.Perm(size) {
			on := signs
			for i := range switches {
				on ^= uint64(bits.OnesCount(uint(row&(i+1)))&1) << i
			}
			drawn = append(drawn, on)
		}
	}
	return drawn
}

// slotRecorder counts a stage's requests by the slots of its schedule.
type slotRecorder struct {
	schedule experiment.Schedule // The placebo has the bit after the last switch's.
	slots    []liveSlot
	own      []experiment.Usage // The generator's, if it has the switches too.
}

// follow has the generator's own switches change with the servers'.
func (r *slotRecorder) follow(ctx context.Context) {
	if usage, err := experiment.Process.Follow(ctx, r.schedule, host.ProcessCPU); err == nil {
		r.own = usage
	}
}

type liveSlot struct {
	completed atomic.Int64
	waits     [classCount]liveHistogram // Of the requests that were due.
}

func newSlotRecorder(e Experiment, timed time.Time, duration time.Duration) *slotRecorder {
	drawn := drawSlots(rand.New(rand.NewPCG(rand.Uint64(), 0)), len(e.Switches)+1, int(duration/e.Slot))
	return &slotRecorder{
		schedule: experiment.Schedule{Start: timed.UnixNano(), Slot: e.Slot, Settling: e.Slot / settlingDivisor, Switches: e.Switches, Slots: drawn},
		slots:    make([]liveSlot, len(drawn)),
	}
}

// measuring returns the slot in whose measured part a time lies, or nil.
func (r *slotRecorder) measuring(at time.Duration) *liveSlot {
	if i := int(at / r.schedule.Slot); at >= 0 && i < len(r.slots) && at%r.schedule.Slot >= r.schedule.Settling {
		return &r.slots[i]
	}
	return nil
}

// add takes times from the start of the schedule.
func (r *slotRecorder) add(o outcome, due, ended time.Duration) {
	if slot := r.measuring(ended); slot != nil && o.err == nil {
		slot.completed.Add(1)
	}
	if slot := r.measuring(due); slot != nil {
		slot.waits[o.class][bucketOf(ended-due)].Add(1)
	}
}

// trial puts what the generator counted together with each node's usage.
func (r *slotRecorder) trial(nodes [][]experiment.Usage) *Trial {
	s := r.schedule
	t := &Trial{Switches: append(s.Switches[:len(s.Switches):len(s.Switches)], Placebo), Slot: s.Slot}
	for i, on := range s.Slots {
		slot, processors := Slot{On: on, Figures: map[string]float64{}}, 0.0
		for _, usage := range nodes {
			slot.Late = slot.Late || usage[i].Late
			processors += usage[i].CPU.Seconds() / usage[i].Took.Seconds()
		}
		if rate := float64(r.slots[i].completed.Load()) / (s.Slot - s.Settling).Seconds(); rate > 0 && !slot.Late {
			slot.Figures[figureCPU], slot.Figures[figureRate] = 1e6*processors/rate, rate
			if r.own != nil && !r.own[i].Late {
				slot.Figures[figureGenerator] = 1e6 * r.own[i].CPU.Seconds() / r.own[i].Took.Seconds() / rate
			}
		}
		r.slots[i].addWaits(slot.Figures)
		t.Slots = append(t.Slots, slot)
	}
	t.estimate()
	return t
}

func (s *liveSlot) addWaits(figures map[string]float64) {
	all := Histogram{}
	for c := range classCount {
		if waits := s.waits[c].snapshot(); len(waits) > 0 {
			figures[c.medianFigure()] = waits.smoothQuantile(0.5)
			all.add(waits)
		}
	}
	if len(all) > 0 {
		figures[figureP50], figures[figureP99] = all.smoothQuantile(0.5), all.smoothQuantile(0.99)
	}
}
