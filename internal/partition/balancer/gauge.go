package balancer

const (
	// loadPerProcessor is how much Demand.Load an idle processor is taken to be good for. A wrong
	// guess matters least when it matters most, since a busy server has little that is idle.
	loadPerProcessor = 0.5

	// leastIdle is the part of its processors that even a saturated server is credited with. Where all
	// are saturated together, as on one machine, any division of the load would otherwise look right.
	leastIdle = 0.1

	// A Gauge averages over this many heartbeats, which is longer than a compaction, a surge's backlog or a host's busy spell lasts.
	gaugeReports = 400
)

// Gauge measures what a server can carry: the load that it has, and what its idle processors
// could add. So it allows for slow processors, and for whatever else uses them.
type Gauge struct {
	capacity float64
	reports  int
}

// Observe takes the figures of one heartbeat.
func (g *Gauge) Observe(load, idleProcessors float64, processors int) {
	all := float64(max(processors, 1))
	// Load counts what was shed too, and so may be more than any processors could do.
	capacity := min(all, load+loadPerProcessor*max(idleProcessors, leastIdle*all))
	g.reports = min(g.reports+1, gaugeReports)
	g.capacity += (capacity - g.capacity) / float64(g.reports)
}

// Capacity is in the units of Demand.Load, and positive.
func (g *Gauge) Capacity() float64 {
	if g.reports == 0 {
		return loadPerProcessor
	}
	return g.capacity
}
