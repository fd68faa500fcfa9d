package health

import (
	"context"
	"math/bits"
	"time"

	"strake/internal/wait"
)

const (
	// intervalsPerReport is how often a monitor reports when it has nothing to complain of.
	intervalsPerReport = 4
	reportTimeout      = time.Second
	lateReport         = 200 * time.Millisecond // TCP's shortest retransmission timeout.
	maxFindings        = 16                     // Not counting the peers that it probes.
)

func (m *Monitor) runReports(ctx context.Context) {
	var lateAt time.Duration // When an answer was last late.
	for m.reportDue.Notify(); wait.For(ctx, m.reportDue); {
		attempt, cancel := context.WithTimeout(ctx, reportTimeout)
		sentAt := m.Uptime()
		m.mu.Lock()
		m.reportSentAt, m.giveUpReport = sentAt, cancel
		m.mu.Unlock()
		advice, err := exchange.Call(attempt, m.config.Leader, m.takeReport())
		cancel()
		if err == nil {
			m.tell(func(now time.Duration) {
				m.followLocked(advice, now)
				if advice.TestLink {
					m.testLinkLocked(ctx)
				}
				if now-sentAt < lateReport {
					return
				}
				// This node's own link may be losing packets, which a look at its peers will show.
				if (lateAt == 0 || now-lateAt > statusLife) && len(m.prober.watches) > 0 {
					m.prober.lookClosely(m.prober.watches[0].peer, now)
				}
				lateAt = now
			})
		}
	}
}

func (m *Monitor) takeReport() report {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := report{
		From: m.config.Self, Standing: m.standing, Typical: m.typical, Backlog: m.backlog.Load().peak,
		Overloaded: bits.OnesCount16(m.overloads) >= slowIntervals-1, // Sooner than it could be found slow.
		Carried:    m.link.carried, Tested: m.link.tested,
		Lost: m.starvation.share(), Machine: m.machine, ServesClients: m.config.ServesClients, Edition: m.edition,
	}
	m.link.reported, m.link.tested = m.link.carried, 0
	reaches := map[*Peer]reach{}
	for _, w := range m.prober.watches {
		w.reported = w.reach
		if w.cutOff { // It cannot tell the failure detector so, and is of no more use than a silent one.
			w.reported = max(w.reach, silent)
		}
		reaches[w.peer] = w.reported
	}
	for _, p := range m.peers {
		f := finding{Addr: p.link.Addr(), Reach: reaches[p], Bypassed: p.bypassed.Load(), Slow: m.slow[p]}
		f.Late[Probe], f.Late[Append] = p.late[Probe].Swap(false), p.late[Append].Swap(false)
		if f.Reach != unprobed || (f.Bypassed || f.Slow != nil || f.Late != [kindCount]bool{}) && len(r.Findings) < maxFindings {
			r.Findings = append(r.Findings, f)
		}
	}
	clear(m.slow)
	return r
}

func (m *Monitor) followLocked(a advice, now time.Duration) {
	if a.Edition == 0 || a.Edition != m.edition {
		m.takeStandingsLocked(a.Standings)
	}
	m.edition, m.machine, m.unready, m.advisedAt, m.phase = a.Edition, a.Machine, a.Unready, now, max(0, a.Phase)
	m.prober.spacing = min(a.Spacing, int(interval/closeInterval))
	m.nodes.Store(int64(a.Nodes))
	watched := make([]*Peer, len(a.Watch))
	for i, given := range a.Watch {
		watched[i] = m.peerLocked(given.Addr)
	}
	m.prober.appoint(watched, a.Watch, now)
}

func (m *Monitor) takeStandingsLocked(standings []standing) {
	states := make(map[*Peer]State, len(standings))
	m.standing = standing{}
	for _, s := range standings {
		states[m.peerLocked(s.Addr)] = s.State
		if s.Addr == m.config.Self.Addr {
			m.standing = s
		}
	}
	for _, p := range m.peers {
		p.status.Store(uint32(states[p]))
	}
}
