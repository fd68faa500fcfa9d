package health

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"strake/internal/rpc"
)

// By delay alone a full link looks like a faulty one. So each node reports what its link carries, and when a busy one
// seems slow, its watchers measure what a sound link can. A node that carries most of that is only busy. See journal/full-links.md.
const (
	// fullLink is the part of the rate from which a link's own queue explains a delay. No link is filled by less than leastCarried.
	fullLink, leastCarried = 0.6, 256 << 10

	// A rate rests on testsPerRate tests, and is remembered for one or two periods.
	testsPerRate, ratePeriod = 2, 10 * time.Minute

	// A test doubles its bytes until they take testTime longer than none, twice in a row, so it hardly delays a probe.
	testPieceBytes, maxTestBytes = 32 << 10, 4 << 20
	testTime, testTimeout        = 25 * time.Millisecond, time.Second
)

// linkRate is the most bytes a second that any link has lately carried, in a test or in use. Whatever
// disturbs a test makes it slower, and too low a rate would hide a faulty node.
type linkRate struct {
	latest, earlier struct {
		rate  int64
		tests int
	}
	since, askedAt time.Time
	asked          int // Since then.
}

// sustain averages what a link carries. A queue beyond the interface lets a burst seem faster than the link.
func sustain(mean, carried int64, elapsed time.Duration) int64 {
	const over = 4 * time.Second
	return mean + int64(float64(carried-mean)*min(elapsed, reportLife).Seconds()/over.Seconds())
}

// observe takes what a node's link has sustained, and the result of its test, or zero.
func (l *linkRate) observe(carried, tested int64, now time.Time) {
	if now.Sub(l.since) >= ratePeriod {
		*l = linkRate{earlier: l.latest, since: now}
	}
	l.latest.rate = max(l.latest.rate, carried, tested)
	if tested > 0 {
		l.latest.tests++
	}
}

func (l *linkRate) isFilledBy(carried int64) bool {
	rate := max(l.latest.rate, l.earlier.rate)
	return l.latest.tests+l.earlier.tests >= testsPerRate && carried >= max(leastCarried, int64(fullLink*float64(rate)))
}

// wantsTest reports whether one more node is to make a test now.
func (l *linkRate) wantsTest(now time.Time) bool {
	if now.Sub(l.askedAt) > testTimeout {
		l.askedAt, l.asked = now, 0
	}
	l.asked++
	return l.latest.tests < testsPerRate && l.asked <= testsPerRate
}

// shouldTestLink reports whether a watcher that has just reported is to measure its own link.
func (c *cluster) shouldTestLink(watcher *node, r report, now time.Time) bool {
	findsBusyNodeSlow := slices.ContainsFunc(r.Findings, func(f finding) bool {
		return len(f.Slow) > 0 && c.nodes[f.Addr] != nil && c.nodes[f.Addr].carried >= leastCarried
	})
	return findsBusyNodeSlow && watcher.state < FailSlow && c.linkRate.wantsTest(now)
}

// linkMeter is a monitor's part.
type linkMeter struct {
	carried, reported int64 // In bytes a second.
	tested            int64 // Until it has been reported.
	testing           bool
}

// observe follows a rise at once, and a fall within two intervals. It reports whether the failure detector should hear of it.
func (l *linkMeter) observe(carried int64) (isNews bool) {
	l.carried = max(carried, (l.carried+carried)/2)
	return max(l.carried, l.reported) > max(leastCarried, 2*min(l.carried, l.reported))
}

// testLinkLocked begins a test with the quickest of the peers that are watched.
func (m *Monitor) testLinkLocked(ctx context.Context) {
	sound := slices.DeleteFunc(slices.Clone(m.prober.watches), func(w *watch) bool { return w.reach != answers || w.peer.State() >= FailSlow })
	if len(sound) == 0 || m.link.testing {
		return
	}
	peer := slices.MinFunc(sound, func(a, b *watch) int { return cmp.Compare(a.peer.peaks[Probe], b.peer.peaks[Probe]) }).peer.link
	m.link.testing = true
	go func() {
		rate := testLink(ctx, peer)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.link.tested, m.link.testing = rate, false
		m.reportDue.Notify()
	}()
}

// testLink returns how many bytes a second reach the peer, or zero if it fails.
func testLink(ctx context.Context, peer *rpc.Peer) int64 {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	piece, failed := make([]byte, testPieceBytes), false
	send := func(bytes int) time.Duration {
		began := time.Now()
		var pieces errgroup.Group
		for sent := 0; sent < bytes; sent += len(piece) {
			pieces.Go(func() error {
				_, err := peer.Call(ctx, discard, nil, piece[:min(bytes, len(piece))])
				return err
			})
		}
		failed = pieces.Wait() != nil || failed
		return time.Since(began)
	}
	base := min(send(1), send(1)) // The first may have to dial.
	for bytes := len(piece); !failed; bytes *= 2 {
		took := send(bytes) - base
		if took >= testTime {
			took = min(took, send(bytes)-base)
		}
		if !failed && (took >= testTime || bytes >= maxTestBytes) {
			return int64(float64(bytes) / max(took, time.Millisecond).Seconds())
		}
	}
	return 0
}
