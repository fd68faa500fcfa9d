package health

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"strake/internal/coordinator"
	"strake/internal/rpc"
	"strake/internal/wait"
)

// Judge gives the verdicts on a coordinator, through any number of terms. The zero value, and one
// that has not been started, finds every node healthy. Its methods do not block.
type Judge struct {
	log    *slog.Logger
	office coordinator.Office[session]
}

// session is the judge's work in one term.
type session struct {
	log *slog.Logger

	mu        sync.Mutex
	cluster   *cluster
	listeners []wait.Signal
}

// NewJudge registers the procedure by which monitors report.
func NewJudge(endpoint *rpc.Endpoint, log *slog.Logger) *Judge {
	j := &Judge{log: log}
	coordinator.Serve(endpoint, &j.office, exchange, (*session).exchange)
	return j
}

// Start judges afresh until the term ends.
func (j *Judge) Start(term coordinator.Term) {
	s := &session{log: j.log, cluster: newCluster()}
	j.office.Occupy(term, s)
	go func() {
		for range wait.Beats(term.Context(), interval) {
			s.change(func(c *cluster) { c.tick(time.Now()) })
		}
	}()
}

// Pulse returns once the judge is free to work.
func (j *Judge) Pulse() { j.Verdict("") }

// Notify has signal notified whenever a verdict changes, for the rest of the term.
func (j *Judge) Notify(signal wait.Signal) {
	if s := j.office.Holder(); s != nil {
		s.change(func(*cluster) { s.listeners = append(s.listeners, signal) })
	}
}

// Verdict is the present verdict on the node at addr.
func (j *Judge) Verdict(addr string) (v Verdict) {
	if s := j.office.Holder(); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if n := s.cluster.nodes[addr]; n != nil {
			v = n.verdict(time.Now())
			v.PeakBytesPerSecond = s.cluster.peakBytesPerSecond
		}
	}
	return v
}

// VerdictOn is Verdict, unless that is on another node, which now has the address.
func (j *Judge) VerdictOn(member coordinator.Member) Verdict {
	if v := j.Verdict(member.Addr); v.Node.ID == "" || v.Node.ID == member.ID {
		return v
	}
	return Verdict{}
}

// Verdicts lists those on nodes that are not healthy, by address.
func (j *Judge) Verdicts() (verdicts []Verdict) {
	if s := j.office.Holder(); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, n := range s.cluster.nodes {
			if n.state != Healthy {
				verdicts = append(verdicts, n.verdict(time.Now()))
			}
		}
	}
	slices.SortFunc(verdicts, func(a, b Verdict) int { return cmp.Compare(a.Node.Addr, b.Node.Addr) })
	return verdicts
}

// Overloaded reports whether many nodes are far behind for want of processors.
func (j *Judge) Overloaded() (overloaded bool) {
	if s := j.office.Holder(); s != nil {
		s.change(func(c *cluster) { overloaded = c.isOverloaded() })
	}
	return overloaded
}

// Full reports whether most nodes have had no processor to spare, as when they share one busy machine.
// That is less than Overloaded, since the kernel still wakes the idle ones among them promptly.
func (j *Judge) Full() (full bool) {
	if s := j.office.Holder(); s != nil {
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

// Blame puts a node on probation for a failure that only a manager has seen.
func (j *Judge) Blame(addr, seen string) {
	if s := j.office.Holder(); s != nil {
		s.change(func(c *cluster) { c.blame(addr, seen, time.Now()) })
	}
}

func (s *session) exchange(_ context.Context, r report) (a advice, err error) {
	if r.From.ID == "" || r.From.Addr == "" {
		return a, rpc.Errorf(rpc.Invalid, "a report must name its sender and that one's address")
	}
	s.change(func(c *cluster) {
		now := time.Now()
		c.hear(r, now)
		a = c.advise(r.From.Addr, now)
	})
	return a, nil
}

// change runs step under the lock, and then makes known the verdicts that it has changed.
func (s *session) change(step func(*cluster)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	step(s.cluster)
	for _, n := range s.cluster.changed {
		s.log.Info("a node's health has changed",
			"peer", cmp.Or(n.member.ID, n.member.Addr), "state", n.state, "seen", n.seen, "failures", n.failures)
	}
	if len(s.cluster.changed) > 0 || s.cluster.alerted {
		for _, signal := range s.listeners {
			signal.Notify()
		}
	}
	s.cluster.changed, s.cluster.alerted = nil, false
}
