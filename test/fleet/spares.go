package main

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"strake/internal/tools/bench"
)

// spellSeconds is as long as the shortest phase, in which a generator may be found sick.
const spellSeconds = 15

// fittest returns so many of the hosts that are present, in the order given.
func (r roll) fittest(hosts []string, count int) ([]string, error) {
	ranked := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { _, present := r.Present[host]; return !present })
	if len(ranked) < count {
		return nil, fmt.Errorf("only %d generators are present, and %d are needed", len(ranked), count)
	}
	slices.SortStableFunc(ranked, func(a, b string) int { return cmp.Compare(r.Present[a], r.Present[b]) })
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return !slices.Contains(ranked[:count], host) }), nil
}

// unfitness says how near this machine has come to being sick as a generator: under the reference program, and in the filling.
// The filling is the later of the two, and the machines that share its host are busiest then.
func (m *machine) unfitness() float64 {
	var report bench.Report
	if readJSON(m.referenceFile(), &report) != nil {
		return math.MaxFloat32
	}
	var filling stepRecord
	_ = readJSON(filepath.Join(m.outDir, m.host+stepSuffix("fill")), &filling) // A run need not have that step.
	stage := report.Stages[0]
	v := stage.Vitals(0, len(stage.Seconds))
	return (v.Stolen+worstSpell(filling.Usage))/maxStolen + v.LateMs()/max(maxLateShare*stage.Summary.All.P99, 1)
}

// worstSpell is the largest share of a machine's time that was stolen in any spell, or in all of a shorter time.
func worstSpell(seconds []usage) (stolen float64) {
	length := min(spellSeconds, len(seconds)-1)
	for from := 0; length > 0 && from+length < len(seconds); from++ {
		stolen = max(stolen, seconds[from+length].Ticks.Since(seconds[from].Ticks).StolenShare())
	}
	return stolen
}
