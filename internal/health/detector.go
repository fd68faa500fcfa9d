package health

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// Detector gives the statuses on a coordinator, through any number of terms. The zero value, and one
// that has not been started, finds every node healthy. Its methods do not block.
type Detector struct {
	endpoint    *rpc.Endpoint
	log         *slog.Logger
	leaderState coordinator.LeaderState[session]
}

// session is the failure detector's work in one term.
type session struct {
	endpoint *rpc.Endpoint
	log      *slog.Logger

	mu        sync.Mutex
	cluster   *cluster
	listeners []wait.Signal
}

// NewDetector registers the procedure by which monitors report.
func NewDetector(endpoint *rpc.Endpoint, log *slog.Logger) *Detector {
	d := &Detector{endpoint: endpoint, log: log}
	coordinator.ServeReports(endpoint, &d.leaderState, exchange, (*session).locked, (*session).exchange)
	return d
}

// Start evaluates the nodes afresh until the term ends.
func (d *Detector) Start(term coordinator.Term) {
	s := &session{endpoint: d.endpoint, log: d.log, cluster: newCluster()}
	d.leaderState.Occupy(term, s)
	go func() {
		for range wait.Beats(term.Context(), interval) {
			s.change(func(c *cluster) { c.tick(time.Now()) })
		}
	}()
}

// Pulse returns once the failure detector is free to work.
func (d *Detector) Pulse() { d.Status("") }

// Notify has signal notified whenever a status changes, for the rest of the term.
func (d *Detector) Notify(signal wait.Signal) {
	if s := d.leaderState.Holder(); s != nil {
		s.change(func(*cluster) { s.listeners = append(s.listeners, signal) })
	}
}

// Status is the present status of the node at addr.
func (d *Detector) Status(addr string) (v Status) {
	if s := d.leaderState.Holder(); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if n := s.cluster.nodes[addr]; n != nil {
			v = n.status(time.Now())
		}
	}
	return v
}

// StatusOn is Status, unless that is on another node, which now has the address.
func (d *Detector) StatusOn(member rpc.Node) Status {
	if v := d.Status(member.Addr); v.Node.ID == "" || v.Node.ID == member.ID {
		return v
	}
	return Status{}
}

// Statuses lists those on nodes that are not healthy or are on strained machines, by address.
func (d *Detector) Statuses() (statuses []Status) {
	if s := d.leaderState.Holder(); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, n := range s.cluster.nodes {
			if n.state != Healthy || n.strain != Unstrained {
				statuses = append(statuses, n.status(time.Now()))
			}
		}
	}
	slices.SortFunc(statuses, func(a, b Status) int { return cmp.Compare(a.Node.Addr, b.Node.Addr) })
	return statuses
}

// Overloaded reports whether many nodes are far behind for want of processors.
func (d *Detector) Overloaded() (overloaded bool) {
	if s := d.leaderState.Holder(); s != nil {
		s.change(func(c *cluster) { overloaded = c.isOverloaded() })
	}
	return overloaded
}

// Full reports whether most nodes have had no processor to spare, as when they share one busy machine.
// That is less than Overloaded, since the kernel still wakes the idle ones among them promptly.
func (d *Detector) Full() (full bool) {
	if s := d.leaderState.Holder(); s != nil {
		s.change(func(c *cluster) {
			count := 0
			for _, n := range c.ring {
				if n.overloaded {
					count++
				}
			}
			full = 2*count > len(c.ring)
		})
	}
	return full
}

// NoteSaturated takes a node's own word, just received, that it cannot keep up. So it runs, and a silence must last to be believed.
func (d *Detector) NoteSaturated(addr string) {
	if s := d.leaderState.Holder(); s != nil {
		s.change(func(c *cluster) {
			if n := c.nodes[addr]; n != nil {
				n.saturatedAt, c.saturatedAt = time.Now(), time.Now()
			}
		})
	}
}

// Blame puts a node on probation for a failure that only a manager has seen.
func (d *Detector) Blame(addr, seen string) {
	if s := d.leaderState.Holder(); s != nil {
		s.change(func(c *cluster) { c.blame(addr, seen, time.Now()) })
	}
}

// exchange needs the lock.
func (s *session) exchange(r report) (a advice, err error) {
	if r.From.ID == "" || r.From.Addr == "" {
		return a, rpc.Errorf(rpc.Invalid, "a report must name its sender and that one's address")
	}
	now := time.Now()
	s.cluster.hear(r, now)
	if r.Tested > 0 {
		s.log.Info("a node has measured its link", "peer", r.From.ID, "bytes_per_second", r.Tested, "most_of_any_link", s.cluster.linkRate.latest.rate)
	}
	return s.cluster.advise(r, now), nil
}

func (s *session) locked(step func()) { s.change(func(*cluster) { step() }) }

// change runs step under the lock, and then makes known the statuses that it has changed.
func (s *session) change(step func(*cluster)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	step(s.cluster)
	for _, n := range s.cluster.changed {
		s.log.Info("a node's health has changed",
			"peer", cmp.Or(n.member.ID, n.member.Addr), "state", n.state, "seen", n.seen, "failures", n.failures)
	}
	for _, m := range s.cluster.changedMachines {
		s.log.Info("a machine's strain has changed",
			"machine", MachineOf(m.nodes[0].member.Addr), "strained", m.strain != Unstrained, "seen", m.seen, "failures", m.Failures)
	}
	if len(s.cluster.changed) > 0 || s.cluster.hasNews {
		for _, signal := range s.listeners {
			signal.Notify()
		}
	}
	for _, a := range s.cluster.alerts {
		// A watcher that misses this probes the node within a second anyway.
		s.endpoint.Peer(a.watcher).Send(lookClosely, []byte(a.subject), nil, func(rpc.Reply, error) {})
	}
	s.cluster.changed, s.cluster.changedMachines, s.cluster.alerts, s.cluster.hasNews = nil, nil, nil, false
}
