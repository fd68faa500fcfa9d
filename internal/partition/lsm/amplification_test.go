package lsm

import (
	"math/rand/v2"
	"testing"

	"strake/internal/partition/keys"
)

// A workload is a range's traffic in miniature: it yields, for each step, the
// number of a row to put and of one to delete, either of which may be none.
type workload func(random *rand.Rand) func(step int) (put, remove int)

const (
	none             = -1
	workloadRowBytes = 600
	workloadRows     = 10_000 // Live at once, in the workloads that level off.
	rowsPerFlush     = 400
)

var workloads = map[string]workload{
	"random inserts": func(random *rand.Rand) func(int) (int, int) {
		return func(int) (int, int) { return random.IntN(1 << 30), none }
	},
	"ordered inserts": func(*rand.Rand) func(int) (int, int) {
		return func(step int) (int, int) { return step, none }
	},
	"ordered inserts and a hot row": func(*rand.Rand) func(int) (int, int) {
		return func(step int) (int, int) { return step * min(step%100, 1), none }
	},
	"uniform overwrites": func(random *rand.Rand) func(int) (int, int) {
		return func(int) (int, int) { return random.IntN(workloadRows), none }
	},
	"skewed overwrites": func(random *rand.Rand) func(int) (int, int) {
		zipf := rand.NewZipf(random, 1.01, 1, workloadRows-1)
		return func(step int) (int, int) {
			if step < workloadRows {
				return step, none
			}
			return int(zipf.Uint64()) * 7919 % workloadRows, none
		}
	},
	"random inserts and deletes": func(random *rand.Rand) func(int) (int, int) {
		var slots [workloadRows]int
		return func(step int) (int, int) {
			slot := &slots[random.IntN(len(slots))]
			old := *slot - 1
			*slot = 1 + random.IntN(1<<30)
			return *slot - 1, old
		}
	},
	"scattered rows kept for a time": func(*rand.Rand) func(int) (int, int) {
		const partitions = 199
		scattered := func(step int) int { return step%partitions<<20 + step/partitions }
		return func(step int) (int, int) {
			switch old := step - workloadRows; {
			case step%10 == 0: // A few rows of each partition key are updated, and never deleted.
				return step/10%partitions<<20 + 1<<19 + step/10/partitions%5, none
			case old < 0:
				return scattered(step), none
			default:
				return scattered(step), scattered(old)
			}
		}
	},
	"queue with a backlog": func(*rand.Rand) func(int) (int, int) {
		return func(step int) (int, int) { return step, max(step-workloadRows, none) }
	},
}

type amplification struct {
	write            float64 // Bytes stored for each byte flushed.
	space, peakSpace float64 // Bytes stored for each live byte, over the second half.
	runs             float64
}

func amplify(t testing.TB, p policy, w workload, flushes int) (a amplification) {
	f := newFixture(t, 8<<20, 256<<10)
	f.policy = p
	next := w(rand.New(rand.NewPCG(1, 2)))
	live := map[int]bool{}
	var flushedBytes int64
	var spaces []float64
	for flush := range flushes {
		for step := range rowsPerFlush {
			put, remove := next(flush*rowsPerFlush + step)
			f.put(numberedKey(put), noise(workloadRowBytes))
			live[put] = true
			if remove != none {
				f.delete(numberedKey(remove))
				delete(live, remove)
			}
		}
		before := f.store.writtenBytes
		f.flushAll()
		flushedBytes += f.store.writtenBytes - before
		f.settle(Needed)
		if flush >= flushes/2 {
			spaces = append(spaces, float64(f.store.storedBytes())/float64(len(live)))
			a.runs += float64(f.Stats().Runs)
		}
	}
	a.write, a.runs = float64(f.store.writtenBytes)/float64(flushedBytes), a.runs/float64(len(spaces))
	if rows := f.count(keys.Interval{}, len(live)+1); rows != len(live) {
		t.Fatalf("%d rows are left of %d", rows, len(live))
	}

	f.must(f.Compact(t.Context(), Everything))
	f.settle(Needed)
	rowBytes := float64(f.store.storedBytes()) / float64(len(live))
	for _, space := range spaces {
		a.space, a.peakSpace = a.space+space/rowBytes/float64(len(spaces)), max(a.peakSpace, space/rowBytes)
	}
	return a
}

func TestAmplificationIsBounded(t *testing.T) {
	const maxSpace = 1.35
	for name, maxWrite := range map[string]float64{
		"random inserts":                 3.8,
		"ordered inserts":                1.05,
		"ordered inserts and a hot row":  2.4,
		"uniform overwrites":             3.5,
		"skewed overwrites":              3,
		"random inserts and deletes":     3.5,
		"scattered rows kept for a time": 2.4,
		"queue with a backlog":           2.2,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if a := amplify(t, defaultPolicy, workloads[name], 100); a.write > maxWrite || a.peakSpace > maxSpace {
				t.Errorf("got %+v; want write at most %v and space at most %v", a, maxWrite, maxSpace)
			}
		})
	}
}

// BenchmarkPolicies reports amplification, not time. Run it with -benchtime 1x.
func BenchmarkPolicies(b *testing.B) {
	for policyName, change := range map[string]func(*policy){
		"default":       func(*policy) {},
		"growth 1.9":    func(p *policy) { p.growth = 1.9 },
		"growth 2.7":    func(p *policy) { p.growth = 2.7 },
		"growth 5.5":    func(p *policy) { p.growth, p.maxRuns = 5.5, 13 },
		"4 runs":        func(p *policy) { p.maxRuns = 4 },
		"6 runs":        func(p *policy) { p.maxRuns = 6 },
		"tiering alone": func(p *policy) { p.garbageShare = 1e9 },
		"garbage 0.1":   func(p *policy) { p.garbageShare = 0.1 },
		"garbage 0.3":   func(p *policy) { p.garbageShare = 0.3 },
	} {
		p := defaultPolicy
		change(&p)
		for name, w := range workloads {
			b.Run(policyName+"/"+name, func(b *testing.B) {
				var a amplification
				for b.Loop() {
					a = amplify(b, p, w, 250)
				}
				b.ReportMetric(a.write, "write")
				b.ReportMetric(a.space, "space")
				b.ReportMetric(a.peakSpace, "peak-space")
				b.ReportMetric(a.runs, "runs")
			})
		}
	}
}
