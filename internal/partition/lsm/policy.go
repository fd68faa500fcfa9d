package lsm

// Mode says which compactions are worth doing.
type Mode int

// Modes.
const (
	Needed     Mode = iota // Only what keeps reads quick and space bounded.
	Frugal                 // Like Needed, but bear with the parts of tables that a split left outside the bounds.
	Pressing               // Like Frugal, but only what cannot wait much longer.
	Idle                   // Also reclaim modest garbage, since nothing else is going on.
	Everything             // Leave one run and no garbage.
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
}

// policy chooses compactions, by two rules. Tiering merges the newest runs only once that makes a
// much larger one, so that growing data is rewritten seldom. Cleaning bounds space, by the
// estimates of garbage.
type policy struct {
	growth            float64 // Runs are merged once that yields this many times the largest.
	youngGrowth       float64 // In place of growth, while the largest has no more than youngRunBytes.
	maxRuns           int     // Beyond this, runs are merged however little they grow.
	garbageShare      float64 // Of all stored bytes.
	idleGarbageShare  float64
	maxClippedWindows int // Bounds the manifest under many small discards.
}

var defaultPolicy = policy{growth: 3.5, youngGrowth: 7, maxRuns: 12, garbageShare: 0.2, idleGarbageShare: 0.05, maxClippedWindows: 1024}

const (
	sufferingRuns = 16 // The number at which urgency reaches one.

	// Runs up to the size of a flush are mostly still in the cache, where many cost
	// reads little. Letting more of them gather saves their rows a rewriting.
	youngRunBytes = 32 << 20
	// Runs smaller than this are all alike, since a table's fixed costs outweigh its bytes.
	smallRunBytes = 64 << 10
	// Under load, less garbage than this is not worth a compaction whatever its share.
	minGarbageBytes = 256 << 10
	// Garbage alone never claims that reads are suffering.
	maxGarbageUrgency = 0.9
	pressingUrgency   = 0.75
)

func (p policy) choose(runs []runShape, mode Mode) plan {
	switch mode {
	case Everything:
		return plan{end: len(runs), urgency: 1}
	case Pressing:
		if wanted := p.choose(runs, Frugal); wanted.urgency >= pressingUrgency {
			return wanted
		}
		return plan{}
	}
	tiering, cleaning := p.tier(runs), p.clean(runs, mode)
	switch {
	case cleaning.urgency == 0:
		return tiering
	case cleaning.first == 0 && cleaning.end >= tiering.end:
		return plan{end: cleaning.end, urgency: max(cleaning.urgency, tiering.urgency)}
	case tiering.urgency > 0:
		return plan{end: tiering.end, urgency: max(cleaning.urgency, tiering.urgency)}
	}
	return cleaning
}

// tier merges as many of the newest runs as grow enough by it. Failing that, if
// there are too many runs, it merges those that grow the most.
func (p policy) tier(runs []runShape) plan {
	var sum, largest int64
	var enough, best int
	var bestGrowth float64
	for i, r := range runs {
		bytes := max(r.bytes, smallRunBytes)
		sum, largest = sum+bytes, max(largest, bytes)
		growth := float64(sum) / float64(largest)
		if growth >= p.youngGrowth || growth >= p.growth && largest > youngRunBytes {
			enough = i + 1
		}
		if i > 0 && growth > bestGrowth {
			best, bestGrowth = i+1, growth
		}
	}
	if enough == 0 && len(runs) > p.maxRuns {
		enough = best
	}
	if enough == 0 {
		return plan{}
	}
	return plan{end: enough, urgency: float64(len(runs)) / sufferingRuns}
}

// clean reclaims garbage once there is too much. Dead rows go only when merged
// with all newer runs, while clipped tables can be rewritten where they are.
func (p policy) clean(runs []runShape, mode Mode) plan {
	var total runShape
	var mostClipped, mostWindows, richest int
	var bestYield float64
	for i, r := range runs {
		total.bytes += r.bytes
		total.deadBytes += r.deadBytes
		total.clippedBytes += r.clippedBytes
		total.clippedWindows += r.clippedWindows
		if yield := float64(total.deadBytes) / float64(total.bytes+1); yield >= bestYield {
			richest, bestYield = i, yield
		}
		if r.clippedBytes > runs[mostClipped].clippedBytes {
			mostClipped = i
		}
		if r.clippedWindows > runs[mostWindows].clippedWindows {
			mostWindows = i
		}
	}
	if mode == Frugal {
		total.clippedBytes = 0
	}
	garbage := total.deadBytes + total.clippedBytes
	share := float64(garbage) / float64(total.bytes+total.clippedBytes+1)
	tooMuch := share > p.garbageShare && garbage >= minGarbageBytes || mode == Idle && share > p.idleGarbageShare
	urgency := min(share/p.garbageShare/2, maxGarbageUrgency)
	switch {
	case tooMuch && total.deadBytes > total.clippedBytes:
		return plan{end: richest + 1, urgency: urgency}
	case tooMuch:
		return plan{mostClipped, mostClipped + 1, urgency}
	case total.clippedWindows > p.maxClippedWindows:
		return plan{mostWindows, mostWindows + 1, maxGarbageUrgency}
	}
	return plan{}
}

// CompactionUrgency is zero if Compact would do nothing, and one or more if reads are suffering.
func (t *Tree) CompactionUrgency(mode Mode) float64 {
	return t.policy.choose(t.view.Load().shapes, mode).urgency
}

// CompactionDebt is the size of the runs that the next compaction would merge, if one is needed.
func (t *Tree) CompactionDebt() (bytes int64) {
	shapes := t.view.Load().shapes
	next := t.policy.choose(shapes, Needed)
	for _, r := range shapes[next.first:next.end] {
		bytes += r.bytes
	}
	return bytes
}
