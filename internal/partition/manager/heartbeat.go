package manager

import (
	"cmp"
	"slices"
	"time"

	"strake/internal/partition"
	"strake/internal/rpc"
)

func (m *Manager) heartbeat(report partition.ServerReport) (partition.ServerOrders, error) {
	if report.Node.ID == "" || report.Node.Addr == "" || report.ProcessIncarnation == 0 {
		return partition.ServerOrders{}, rpc.Errorf(rpc.Invalid, "a heartbeat must name its server, its address and its process incarnation")
	}
	now := time.Now()
	s := m.servers.ensure(report.Node)
	// Heartbeats may arrive out of order, so a run that seemed to have been replaced
	// is believed again once its successor falls silent.
	if report.ProcessIncarnation == s.formerIncarnation && s.isUp() {
		return partition.ServerOrders{}, rpc.Errorf(rpc.Stale, "server %s has been started again", s.member.ID)
	}
	report, err := report.Whole(s.lastReport)
	if err != nil {
		return partition.ServerOrders{}, err
	}
	s.calendar.note(report, s.lastReport)
	s.noteTimeliness(report)
	s.lastReport = report
	m.hear(s, report, now)
	s.least = report.LeastVersion

	told := m.clock.Hear(s.member.ID, timeHeartbeat(report), now.Sub(m.began))
	if told.Run != 0 {
		s.calendar.sent = m.accepts
	}
	orders := partition.ServerOrders{
		Manager: m.term.Epoch(), RunTime: told.Run, CalendarOffset: told.Offset, ClockUncertainty: told.Uncertainty, TimeSlack: told.Slack,
		BootedAt: told.BootedAt, LeastVersion: m.least,
	}
	var standing time.Duration
	var latest, usual throughput
	var rises []rise
	for _, reported := range report.Ranges {
		if r := m.ranges.byID[reported.Assignment.Range]; r != nil && r.Assignment() == reported.Assignment && r.owner == s {
			backlog := r.queue.Backlog
			r.queue = standingQueue(report.Queues, r.ID)
			if r.state == partition.Serving {
				standing = max(standing, min(r.queue.Standing, now.Sub(r.since))) // Its requests may have waited for the last owner too.
				asked, expected := r.asked(reported, now), r.expected(reported, now)
				latest, usual = latest.plus(asked), usual.plus(expected)
				if r.queue.Backlog >= backlog { // Or else it serves more than usual only because it is catching up.
					rises = append(rises, rise{r, asked.over(expected)})
				}
			}
			r.observe(reported, now)
			if reported.Samples != nil && (r.meter.Surging() || r.queue.Standing > 0) {
				m.balanceDue.Notify()
			}
			if m.sampler.wantsSamples(r, now) {
				orders.Sample = append(orders.Sample, r.ID)
			}
		} else if (r == nil || r.predecessor != reported.Assignment) && m.routes.supersedes(reported.Assignment) && m.streams.IsLatest() {
			orders.Abandon = append(orders.Abandon, reported.Assignment)
		}
	}
	if standing > 0 {
		noteCauses(rises, latest.over(usual), now)
	}
	s.saturation.observe(standing, latest, usual, now)
	return orders, nil
}

// noteTimeliness goes by the last run's round trip until a new run knows its own.
func (s *server) noteTimeliness(report partition.ServerReport) {
	if report.ProcessIncarnation != s.incarnation {
		s.lacksTime = s.lastReport.RoundTrip >= partition.HeartbeatTimeout
	}
	s.lacksTime = s.lacksTime && report.Answered == 0
}

func (m *Manager) hear(s *server, report partition.ServerReport, now time.Time) {
	if s.incarnation != 0 && s.incarnation != report.ProcessIncarnation {
		m.Health.Blame(report.Node.Addr, "it has restarted")
		if !s.isDown() {
			m.events.add(partition.Event{Kind: partition.EventServerUp, Server: s.member.ID, Reason: "it has restarted"})
		}
	}
	s.backlogs, s.troubles = report.Backlogs, report.Troubles
	if report.Overloaded {
		s.overloadedAt = now
	}
	if report.Overloaded || slices.ContainsFunc(report.Queues, partition.RangeQueue.Stands) {
		m.Health.NoteSaturated(report.Node.Addr)
	}
	if s.incarnation != report.ProcessIncarnation {
		s.formerIncarnation, s.incarnation = s.incarnation, report.ProcessIncarnation
		m.reconcileSoon()
	}
	if until := m.settings.Drains[s.member.ID]; until != 0 && until != s.incarnation {
		delete(m.settings.Drains, s.member.ID)
		m.term.Submit(m.settings.put())
	}
	m.servers.liveness.BeatAndRest(s.member.ID, max(report.Rest, report.RoundTrip)) // The next waits for the answer to this one.
	s.member = report.Node
	s.beats, s.heardAt = s.beats+1, now
	m.firstHeard = cmp.Or(m.firstHeard, now)
	m.servers.review(s)
	s.measure(report)
}
