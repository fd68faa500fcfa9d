package manager

import (
	"time"

	"strake/internal/partition"
	"strake/internal/partition/balancer"
)

// Requests queue at a server because more is asked of it, or because it can do less. The first calls for a split,
// which needs a flush, and the second for a move, which does not. What it serves, against what it used to, tells which.
const (
	// usualOver is the time constant of a range's usual throughput, and peakOver that of its best.
	usualOver, peakOver = 5 * time.Second, time.Minute

	risenAbove, fallenBelow = 1.3, 0.5

	// A link carries a third as much in writes as in reads, so only a deeper fall than that tells one server from another.
	collapsedBelow = 0.3

	// A report's rates cover a second, so a fall shows only after that. Later on, the usual throughput is no longer
	// one that was carried without a queue.
	fallShowsFrom, fallShowsUntil = time.Second, 3 * time.Second

	// saturationMemory outlasts the health status that a queue may cause.
	saturationMemory = 5 * time.Second

	// lapseMemory is how long a queue that no rise explains counts against a machine, when servers are chosen.
	lapseMemory = 2 * time.Minute

	// overloadedMemory keeps a server that could not keep up from being the first to be given more.
	overloadedMemory = 5 * time.Second
)

// throughput is what is served in a second. Its work is in the units of credit.
type throughput struct{ load, bytes, work float64 }

func workOf(report partition.RangeReport) float64 {
	return balancer.Work(report.RequestsPerSecond, report.BytesPerSecond)
}

func throughputOf(report partition.RangeReport) throughput {
	return throughput{report.Load, report.BytesPerSecond, workOf(report)}
}

func (t throughput) plus(other throughput) throughput {
	return throughput{t.load + other.load, t.bytes + other.bytes, t.work + other.work}
}

// toward moves an average towards what has been served for the elapsed time.
func (t throughput) toward(latest throughput, elapsed time.Duration) throughput {
	weight := min(1, elapsed.Seconds()/usualOver.Seconds())
	return throughput{t.load + weight*(latest.load-t.load), t.bytes + weight*(latest.bytes-t.bytes), t.work + weight*(latest.work-t.work)}
}

// peak follows what has been served at once if that is more, and otherwise slowly.
func (t throughput) peak(latest throughput, elapsed time.Duration) throughput {
	t = t.toward(latest, elapsed/(peakOver/usualOver))
	return throughput{max(t.load, latest.load), max(t.bytes, latest.bytes), max(t.work, latest.work)}
}

// over is how many times the usual throughput this is, by the measure that gives most.
func (t throughput) over(usual throughput) float64 {
	const tiny = 1e-9
	return max(t.load/max(usual.load, tiny), t.bytes/max(usual.bytes, tiny), t.work/max(usual.work, tiny))
}

// rise is how many times more than usual a range is asked for.
type rise struct {
	*entry
	times float64
}

// noteCauses marks the ranges that explain a rise at their server, and not those that only wait behind them.
func noteCauses(rises []rise, serversRise float64, now time.Time) {
	const nearly, surely = 0.9, 2.5
	for _, r := range rises {
		if r.times > max(risenAbove, min(nearly*serversRise, surely)) {
			r.risenAt = now
		}
	}
}

// asked adds to what a range has served the part of a young backlog that its usual load cannot explain, even if none of that was served.
// An owner that is near its limit serves little more under any surge.
func (r *entry) asked(report partition.RangeReport, now time.Time) throughput {
	const timesCounted = 2 // At worst, since a router's report of its backlog may be old.
	asked := throughputOf(report)
	if age := max(r.queue.Standing, r.queue.Delay); age < fallShowsFrom && now.Sub(r.since) >= warmUp+age {
		asked.work += max(0, r.queue.Backlog-timesCounted*age.Seconds()*r.usual.work)
	}
	return asked
}

func (t throughput) isBelow(fraction float64, of throughput) bool {
	return t.load < fraction*of.load && t.bytes <= fraction*of.bytes
}

// expected is what a range's report is to be compared with. Until it has warmed up, it can show a rise but no fall.
func (r *entry) expected(report partition.RangeReport, now time.Time) throughput {
	if now.Sub(r.since) < warmUp {
		return throughput{min(r.usual.load, report.Load), min(r.usual.bytes, report.BytesPerSecond), min(r.usual.work, workOf(report))}
	}
	return r.usual
}

// standingQueue returns a range's queue among those of a heartbeat, or none if that does not stand.
func standingQueue(queues []partition.RangeQueue, id partition.RangeID) balancer.Queue {
	for _, q := range queues {
		if q.Range == id && q.Stands() {
			return balancer.Queue{Standing: q.Lasted, Delay: q.Delay, Offered: q.Offered, Served: q.Served, Backlog: float64(q.Bytes)}
		}
	}
	return balancer.Queue{}
}

// saturation is what a server's queues have lately shown.
type saturation struct {
	served   throughput    // While one last stood.
	standing time.Duration // The age of the oldest, as last reported.
	queuedAt time.Time     // When one last stood.
	risenAt  time.Time     // When one last stood though it served more than usual.
	laggedAt time.Time     // When one had last stood for fallShowsFrom, with no rise.
	fallenAt time.Time     // When one last stood because it served less than usual.
}

// observe takes the age of a server's oldest queue, and the throughput of all its ranges.
func (s *saturation) observe(standing time.Duration, latest, usual throughput, now time.Time) {
	s.standing = standing
	if standing == 0 {
		return
	}
	s.queuedAt, s.served = now, latest
	switch {
	case latest.over(usual) > risenAbove:
		s.risenAt = now
	case s.hasRisen(now) || standing < fallShowsFrom || standing > fallShowsUntil:
	case latest.isBelow(fallenBelow, usual):
		s.fallenAt, s.laggedAt = now, now
	default:
		s.laggedAt = now
	}
}

func (s *saturation) hasQueued(now time.Time) bool { return now.Sub(s.queuedAt) < saturationMemory }
func (s *saturation) hasRisen(now time.Time) bool  { return now.Sub(s.risenAt) < saturationMemory }
func (s *saturation) hasFallen(now time.Time) bool { return now.Sub(s.fallenAt) < fallShowsFrom }

func (s *saturation) isQueueing(now time.Time) bool {
	return now.Sub(s.queuedAt) < 3*partition.HeartbeatInterval
}
