package scheduler

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/admission"
)

// device serves requests in the order in which they come. Each takes its bytes' time alone, and
// then a latency that it shares with the others.
type device struct {
	mu             sync.Mutex
	bytesPerSecond int64
	latency        time.Duration
	busyUntil      time.Time
}

func (d *device) transfer(bytes int64) {
	d.mu.Lock()
	d.busyUntil = time.Now().Add(max(0, time.Until(d.busyUntil)) + time.Duration(bytes)*time.Second/time.Duration(d.bytesPerSecond))
	wait := time.Until(d.busyUntil) + d.latency
	d.mu.Unlock()
	time.Sleep(wait)
}

// scene is some nodes that share a device. Each has four workers in each class, who never run out of work.
type scene struct {
	bytesPerSecond int64
	latency        time.Duration
	nodes          int
	classes        []admission.Class
	idleJournals   bool
	change         func(*device) // Done some seconds before anything is measured.
}

// play returns the p99 of the journals' syncs, and the share of the device that each class got.
func (sc scene) play(t *testing.T) (p99 time.Duration, shares [admission.Classes]float64) {
	const settling, measuring = 15 * time.Second, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		d := &device{bytesPerSecond: sc.bytesPerSecond, latency: sc.latency}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		var counting atomic.Bool
		var moved [admission.Classes]atomic.Int64
		syncs := make([][]time.Duration, sc.nodes)
		for node := range sc.nodes {
			s := New()
			running.Go(func() {
				for ctx.Err() == nil && !sc.idleJournals {
					began := time.Now()
					d.transfer(8 << 10)
					if s.NoteSync(time.Since(began)); counting.Load() {
						syncs[node] = append(syncs[node], time.Since(began))
					}
					time.Sleep(4 * time.Millisecond)
				}
			})
			for _, class := range slices.Repeat(sc.classes, 4) {
				running.Go(func() {
					for time.Sleep(time.Second); ctx.Err() == nil; {
						_ = s.Run(ctx, class, 4<<20, func(from, to int64) error { // It fails only at the end.
							if d.transfer(to - from); counting.Load() {
								moved[class].Add(to - from)
							}
							return ctx.Err()
						})
					}
				})
			}
		}
		time.Sleep(5 * time.Second)
		if sc.change != nil {
			d.mu.Lock()
			sc.change(d)
			d.mu.Unlock()
			time.Sleep(settling)
		}
		counting.Store(true)
		time.Sleep(measuring)
		counting.Store(false)
		stop()
		running.Wait()
		time.Sleep(maxRest)
		if all := slices.Sorted(slices.Values(slices.Concat(syncs...))); len(all) > 0 {
			p99 = all[len(all)*99/100]
		}
		for class := range shares {
			shares[class] = float64(moved[class].Load()) / float64(d.bytesPerSecond) / measuring.Seconds()
		}
	})
	return p99, shares
}

// With no scheduler, a sync would wait behind 16 MiB in each of these.
func TestSyncsStayQuickAndTheDiskStaysUsed(t *testing.T) {
	const us, ms = time.Microsecond, time.Millisecond
	repair := []admission.Class{admission.Repair}
	slower := func(d *device) { d.latency = 10 * ms }
	for name, tc := range map[string]struct {
		scene
		mostP99    time.Duration
		leastShare float64
	}{
		"a quick disk":             {scene{2 << 30, 100 * us, 1, repair, false, nil}, 500 * us, 0.3},
		"a slow one":               {scene{100 << 20, 500 * us, 1, repair, false, nil}, 4 * ms, 0.15},
		"a distant one":            {scene{500 << 20, 5 * ms, 1, repair, false, nil}, 10 * ms, 0.5},
		"one that ten nodes share": {scene{500 << 20, 300 * us, 10, repair, false, nil}, 2 * ms, 0.2},
		"one that has slowed":      {scene{500 << 20, 300 * us, 1, repair, false, slower}, 25 * ms, 0.4},
		"nobody is appending":      {scene{500 << 20, 5 * ms, 1, repair, true, nil}, 0, 0.95},
		"large uploads":            {scene{500 << 20, 300 * us, 1, []admission.Class{admission.Bulk}, false, nil}, 3*ms + 16*us, 0.8}, // Three steps, and the sync itself.
	} {
		p99, shares := tc.play(t)
		share := shares[tc.classes[0]]
		if t.Logf("%s: p99 %v, share %.2f", name, p99, share); p99 > tc.mostP99 || share < tc.leastShare {
			t.Errorf("%s: want a p99 of at most %v, and a share of at least %.2f", name, tc.mostP99, tc.leastShare)
		}
	}
}

// On a busy machine, a copy's use of the processors slows the syncs by half, however little it writes at a time.
func TestOnlyARepairMaySlowSyncsByHalf(t *testing.T) {
	for repairing, want := range map[bool]int64{true: maxBudgetBytes, false: minBudgetBytes} {
		b := budget{bytes: firstBudgetBytes}
		for now := time.Unix(0, 0); now.Before(time.Unix(10, 0)); now = now.Add(5 * time.Millisecond) {
			took := 1500 * time.Microsecond
			if PauseLeft(now) > 0 {
				took = time.Millisecond
			}
			b.observe(took, now)
			b.wanted, b.repairing = true, repairing
		}
		if b.bytes != want {
			t.Errorf("repairing %t: the budget is %d, want %d", repairing, b.bytes, want)
		}
	}
}

func TestNoClassIsStarvedAndUrgentOnesGetMore(t *testing.T) {
	classes := []admission.Class{admission.Bulk, admission.Flush, admission.Repair, admission.Compaction, admission.Scrub}
	_, shares := scene{bytesPerSecond: 500 << 20, latency: 300 * time.Microsecond, nodes: 1, classes: classes}.play(t)
	for i, class := range classes[1:] {
		if shares[class] == 0 || shares[class] > shares[classes[i]] {
			t.Fatalf("the shares are %.3f", shares)
		}
	}
}

func TestStepsCoverTheWorkAndWaitingCanBeGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, reached := New(), int64(0)
		go func() {
			_ = s.Run(t.Context(), admission.Repair, 0, func(_, _ int64) error { time.Sleep(time.Second); return nil })
		}()
		go func() {
			time.Sleep(time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			if err := s.Run(ctx, admission.Scrub, 1<<20, nil); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("waiting gave %v", err)
			}
		}()
		err := s.Run(t.Context(), admission.Command, 5<<20+1, func(from, to int64) error {
			if from != reached {
				t.Errorf("a step starts at %d, after one that ended at %d", from, reached)
			}
			reached = to
			time.Sleep(time.Second)
			return nil
		})
		if err != nil || reached != 5<<20+1 {
			t.Errorf("reached %d: %v", reached, err)
		}
	})
}
