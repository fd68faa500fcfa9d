package lsm

import (
	"iter"
	"slices"
)

// Mode says which compactions are worth doing.
type Mode int

// Modes.
const (
	Needed     Mode = iota // Only what keeps reads quick and space bounded.
	Frugal                 // Like Needed, but bear with the parts of tables that a split left outside the bounds.
	Idle                   // Also reclaim modest garbage, since nothing else is going on.
	Everything             // Leave one run and no garbage.
	Gathering              // Like Frugal, but also copy into tables the values that were left in the log.
)

// runShape is what the policy knows about a run.
type runShape struct {
	bytes          int64 // Within its windows.
	deadBytes      int64 // See run.deadBytes.
	clippedBytes   int64 // In its tables, but outside its windows.
	clippedWindows int
}

// plan is to merge the runs from first up to end, counting from the newest.
// The zero plan is to do nothing.
type plan struct {
	first, end int
	urgency    float64
	gathersAll bool // No pointer is left in the merged run.
}

// policy chooses compactions, by two rules. Tiering merges adjacent runs only once that makes a
// much larger one, so that growing data is rewritten seldom. Cleaning bounds space, by rewriting
// the runs that are mostly garbage and no others. Rows thus stay with those of their own age,
// which tend to die at the same time.
type policy struct {
	growth            float64 // Runs are merged once that yields this many times the largest.
	youngGrowth       float64 // In place of growth, while the largest has no more than youngRunBytes.
	maxRuns           int     // Beyond this, runs are merged however little they grow.
	garbageShare      float64 // Of all stored bytes.
	idleGarbageShare  float64
	maxClippedWindows int   // Bounds the manifest under many small discards.
	smallMergeBytes   int64 // Cleaning that writes less than this saves nothing by it.
}

var defaultPolicy = policy{growth: 3.5, youngGrowth: 7, maxRuns: 12, garbageShare: 0.2, idleGarbageShare: 0.05, maxClippedWindows: 1024}

const (
	sufferingRuns = 16 // The number at which urgency reaches one.

	// A merge removes no run until it ends, and writes stop at not many more than crowdedRuns.
	// So from there each merge is a quick one, of at most quickMergeRuns.
	crowdedRuns, quickMergeRuns = 32, 6

	// Runs up to the size of a flush are mostly still in the cache, where many cost
	// reads little. Letting more of them gather saves their rows a rewriting.
	youngRunBytes = 32 << 20
	// Runs smaller than this are all alike, since a table's fixed costs outweigh its bytes.
	smallRunBytes = 64 << 10
	// Under load, less garbage than this is not worth a compaction whatever its share.
	minGarbageBytes = 256 << 10
	// Cleaning frees at least this part of the garbage at once, which merges small runs in passing.
	leastCleanedDivisor = 4
	// Garbage alone never claims that reads are suffering.
	maxGarbageUrgency = 0.9
)

func (p policy) choose(runs []runShape, mode Mode) plan {
	if mode == Everything {
		return plan{end: len(runs), urgency: 1}
	}
	if len(runs) >= crowdedRuns {
		return thin(runs)
	}
	tiering, cleaning := p.tier(runs), p.clean(runs, mode)
	// Cleaning goes first, since what it drops need not be merged, unless there are too many runs.
	chosen := cleaning
	if cleaning.urgency == 0 || len(runs) > p.maxRuns {
		chosen = tiering
	}
	chosen.urgency = max(cleaning.urgency, tiering.urgency)
	return chosen
}

// merge describes the compaction of some adjacent runs.
type merge struct {
	first, end              int
	liveBytes, largestBytes int64 // What it writes, and the most of that which is from one run.
	garbageBytes            int64 // What it frees.
}

func (m merge) runs() int { return m.end - m.first }

// merges yields all that are possible, the newest and then the shortest first.
func merges(runs []runShape) iter.Seq[merge] {
	return func(yield func(merge) bool) {
		for first := range runs {
			m := merge{first: first, end: first}
			for _, r := range runs[first:] {
				live := max(r.bytes-r.deadBytes, smallRunBytes)
				m.end++
				m.liveBytes, m.largestBytes = m.liveBytes+live, max(m.largestBytes, live)
				m.garbageBytes += r.deadBytes + r.clippedBytes
				if !yield(m) {
					return
				}
			}
		}
	}
}

// tier merges as many runs as grow enough by it. Failing that, if there are too many runs, it
// merges those that grow the most.
func (p policy) tier(runs []runShape) plan {
	var enough, best merge
	var bestGrowth float64
	for m := range merges(runs) {
		growth := float64(m.liveBytes) / float64(m.largestBytes)
		if (growth >= p.youngGrowth || growth >= p.growth && m.largestBytes > youngRunBytes) && m.runs() > enough.runs() {
			enough = m
		}
		if m.runs() > 1 && growth > bestGrowth {
			best, bestGrowth = m, growth
		}
	}
	if enough.runs() == 0 && len(runs) > p.maxRuns {
		enough = best
	}
	if enough.runs() == 0 {
		return plan{}
	}
	return plan{first: enough.first, end: enough.end, urgency: float64(len(runs)) / sufferingRuns}
}

// thin returns the quick merge that removes most runs for each byte that it writes.
func thin(runs []runShape) (best plan) {
	var bestYield float64
	for m := range merges(runs) {
		if yield := float64(m.runs()-1) / float64(m.liveBytes); m.runs() <= quickMergeRuns && yield > bestYield {
			best, bestYield = plan{first: m.first, end: m.end, urgency: float64(len(runs)) / sufferingRuns}, yield
		}
	}
	return best
}

// clean reclaims garbage once there is too much.
func (p policy) clean(runs []runShape, mode Mode) plan {
	if mode == Frugal || mode == Gathering {
		runs = slices.Clone(runs)
		for i := range runs {
			runs[i].clippedBytes = 0
		}
	}
	var stored, garbage int64
	var clippedWindows, mostWindows int
	for i, r := range runs {
		stored, garbage = stored+r.bytes+r.clippedBytes, garbage+r.deadBytes+r.clippedBytes
		clippedWindows += r.clippedWindows
		if r.clippedWindows > runs[mostWindows].clippedWindows {
			mostWindows = i
		}
	}
	switch share := float64(garbage) / float64(stored+1); {
	case share > p.garbageShare && garbage >= minGarbageBytes, mode == Idle && share > p.idleGarbageShare:
		m := p.cheapestToClean(runs, garbage/leastCleanedDivisor)
		return plan{first: m.first, end: m.end, urgency: min(share/p.garbageShare/2, maxGarbageUrgency)}
	case clippedWindows > p.maxClippedWindows:
		return plan{first: mostWindows, end: mostWindows + 1, urgency: maxGarbageUrgency}
	}
	return plan{}
}

// cheapestToClean returns the merge that frees most for each byte written, of those that free enough.
// Of equals it takes the one that leaves fewest runs.
func (p policy) cheapestToClean(runs []runShape, enoughBytes int64) (best merge) {
	var bestYield float64
	for m := range merges(runs) {
		yield := float64(m.garbageBytes) / float64(max(m.liveBytes, p.smallMergeBytes))
		if m.garbageBytes >= enoughBytes && (yield > bestYield || yield == bestYield && m.runs() > best.runs()) {
			best, bestYield = m, yield
		}
	}
	return best
}

// CompactionUrgency is zero if Compact would do nothing, and one or more if reads are suffering.
func (t *Tree) CompactionUrgency(mode Mode) float64 {
	return t.choose(t.view.Load().layout, mode).urgency
}

// CompactionDebt is the size of the runs that Compact would merge.
func (t *Tree) CompactionDebt(mode Mode) (bytes int64) {
	l := t.view.Load().layout
	next := t.choose(l, mode)
	if next.gathersAll {
		bytes = l.sources.valueBytes
	}
	for _, r := range l.shapes[next.first:next.end] {
		bytes += r.bytes
	}
	return bytes
}
