package bench

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"
)

// What is measured in each slot, besides the median wait of each class.
const (
	figureCPU       = "server CPU a request, µs"
	figureGenerator = "generator CPU a request, µs"
	figureRate      = "requests/s"
	figureP50       = "p50, ms"
	figureP99       = "p99, ms"
)

func (c class) medianFigure() string { return "p50 of " + classes[c].name + ", ms" }

const (
	// The highest and the lowest fifth of the blocks are left out of a mean. They are those with a collection, a flush or a stall.
	trimDivisor = 5

	minBlocks = 20
)

// Trial is what a stage showed of an Experiment. Effects follows from the rest.
type Trial struct {
	Failure  string        `json:"failure,omitempty"` // Why there are no slots.
	Switches []string      `json:"switches"`
	Slot     time.Duration `json:"slot_ns"`
	Effects  []Effects     `json:"effects"`
	Slots    []Slot        `json:"slots"`
}

// Slot is what was measured while the switches stood still.
type Slot struct {
	On      uint64             `json:"on"`             // Bit i says that Trial.Switches[i] was on.
	Late    bool               `json:"late,omitempty"` // As in experiment.Usage, at any node.
	Figures map[string]float64 `json:"figures"`        // It lacks those that had no requests.
}

// Effects says what each switch did to one figure.
type Effects struct {
	Figure   string   `json:"figure"`
	Typical  float64  `json:"typical"` // The median of all slots.
	Blocks   int      `json:"blocks"`  // Those that had the figure in every slot, and none that was late.
	BySwitch []Effect `json:"by_switch"`
}

// Effect is by how much a figure is higher with a switch on. The truth is within Error of it in 19 runs of 20.
type Effect struct {
	Percent float64 `json:"percent"`
	Error   float64 `json:"error_percent"`
}

func (t *Trial) estimate() {
	figures := []string{figureCPU, figureGenerator, figureRate, figureP50, figureP99}
	for c := range classCount {
		figures = append(figures, c.medianFigure())
	}
	for _, figure := range figures {
		if effects := t.effectsOn(figure); effects.Blocks >= minBlocks {
			t.Effects = append(t.Effects, effects)
		}
	}
}

// effectsOn compares slots only within their block, so that nothing slower than a block matters. Each
// block is a small experiment of its own, and the error follows from how much the blocks disagree.
func (t *Trial) effectsOn(figure string) Effects {
	e, values, contrasts := Effects{Figure: figure}, []float64{}, make([][]float64, len(t.Switches))
	for block := range slices.Chunk(t.Slots, blockSlots(len(t.Switches))) {
		if slices.ContainsFunc(block, func(s Slot) bool { return s.Late || s.Figures[figure] <= 0 }) {
			continue
		}
		e.Blocks++
		for i := range contrasts {
			contrasts[i] = append(contrasts[i], contrast(block, i, figure))
		}
		for _, slot := range block {
			values = append(values, slot.Figures[figure])
		}
	}
	if e.Blocks < minBlocks {
		return e
	}
	slices.Sort(values)
	e.Typical = values[len(values)/2]
	for _, ofSwitch := range contrasts {
		mean, margin := trimmedMean(ofSwitch)
		e.BySwitch = append(e.BySwitch, Effect{Percent: 100 * math.Expm1(mean), Error: 100 * margin * math.Exp(mean)})
	}
	return e
}

// contrast is the logarithm of how many times higher a figure was in the half of a block that had a switch on.
func contrast(block []Slot, bit int, figure string) (sum float64) {
	for _, slot := range block {
		if slot.On>>bit&1 == 1 {
			sum += math.Log(slot.Figures[figure])
		} else {
			sum -= math.Log(slot.Figures[figure])
		}
	}
	return sum / float64(len(block)/2)
}

// trimmedMean sorts values, and returns their trimmed mean with the margin of its 95% confidence interval, by Yuen's method.
func trimmedMean(values []float64) (mean, margin float64) {
	slices.Sort(values)
	n, trim := float64(len(values)), len(values)/trimDivisor
	kept := values[trim : len(values)-trim]
	for _, v := range kept {
		mean += v / float64(len(kept))
	}
	var sum, squares float64
	for _, v := range values {
		winsorized := min(max(v, kept[0]), kept[len(kept)-1]) - mean
		sum, squares = sum+winsorized, squares+winsorized*winsorized
	}
	freedom := float64(len(kept) - 1)
	student := 1.96 + 2.6/freedom // Student's t, to within 0.02 for minBlocks or more.
	return mean, student * math.Sqrt(max(0, squares-sum*sum/n)/(freedom*(freedom+1)))
}

func (t *Trial) writeText(w io.Writer) {
	if t.Failure != "" {
		return // Report.Err gives it.
	}
	late := 0
	for _, slot := range t.Slots {
		if slot.Late {
			late++
		}
	}
	fmt.Fprintf(w, "\nthe effect of each switch, with its 95%% interval; * is beyond that. %d slots of %v, and %d with a node that was late\n", len(t.Slots), t.Slot, late)
	if len(t.Effects) == 0 {
		fmt.Fprintf(w, "fewer than %d blocks of slots were usable: run for longer, or with a longer --slot\n", minBlocks)
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprint(table, "\ttypical\tblocks\t")
	for _, name := range t.Switches {
		fmt.Fprintf(table, "%s\t", name)
	}
	for _, row := range t.Effects {
		fmt.Fprintf(table, "\n%s\t%.2f\t%d\t", row.Figure, row.Typical, row.Blocks)
		for _, effect := range row.BySwitch {
			fmt.Fprintf(table, "%v\t", effect)
		}
	}
	fmt.Fprintln(table)
}

func (e Effect) String() string {
	mark := " "
	if math.Abs(e.Percent) > e.Error {
		mark = "*"
	}
	return fmt.Sprintf("%+.1f%% ±%.1f%s", e.Percent, e.Error, mark)
}
