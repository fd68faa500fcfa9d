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

	// overloadedMemory keeps a server that could not keep up from being the first to be given more.
	overloadedMemory = 5 * time.Second
)

// throughput is what is served in a second.
type throughput struct{ load, bytes float64 }

func throughputOf(report partition.RangeReport) throughput {
	return throughput{report.Load, report.BytesPerSecond}
}

func (t throughput) plus(other throughput) throughput {
	return throughput{t.load + other.load, t.bytes + other.bytes}
}

// toward moves an average towards what has been served for the elapsed time.
func (t throughput) toward(latest throughput, elapsed time.Duration) throughput {
	weight := min(1, elapsed.Seconds()/usualOver.Seconds())
	return throughput{t.load + weight*(latest.load-t.load), t.bytes + weight*(latest.bytes-t.bytes)}
}

// peak follows what has been served at once if that is more, and otherwise slowly.
func (t throughput) peak(latest throughput, elapsed time.Duration) throughput {
	t = t.toward(latest, elapsed/(peakOver/usualOver))
	return throughput{max(t.load, latest.load), max(t.bytes, latest.bytes)}
}

func (t throughput) isBelow(fraction float64, of throughput) bool {
	return t.load < fraction*of.load && t.bytes <= fraction*of.bytes
}

// expected is what a range's report is to be compared with. Until it has warmed up, it can show a rise but no fall.
func (r *entry) expected(report partition.RangeReport, now time.Time) throughput {
	if now.Sub(r.since) < warmUp {
		return throughput{min(r.usual.load, report.Load), min(r.usual.bytes, report.BytesPerSecond)}
	}
	return r.usual
}

// standingQueue returns a range's queue among those of a heartbeat, or none if that does not stand.
func standingQueue(queues []partition.RangeQueue, id partition.RangeID) balancer.Queue {
	for _, q := range queues {
		if q.Range == id && q.Stands() {
			return balancer.Queue{Standing: q.Lasted, Delay: q.Delay, Offered: q.Offered, Served: q.Served}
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
	case latest.load > risenAbove*usual.load || latest.bytes > risenAbove*usual.bytes:
		s.risenAt = now
	case s.hasRisen(now) || standing < fallShowsFrom || standing > fallShowsUntil:
	case latest.isBelow(fallenBelow, usual):
		s.fallenAt = now
	}
}

func (s *saturation) hasQueued(now time.Time) bool { return now.Sub(s.queuedAt) < saturationMemory }
func (s *saturation) hasRisen(now time.Time) bool  { return now.Sub(s.risenAt) < saturationMemory }
func (s *saturation) hasFallen(now time.Time) bool { return now.Sub(s.fallenAt) < fallShowsFrom }

func (s *saturation) isQueueing(now time.Time) bool {
	return now.Sub(s.queuedAt) < 3*partition.HeartbeatInterval
}
