package manager

import (
	"cmp"
	"context"
	"net"
	"time"

	"strake/internal/coordinator"
	"strake/internal/partition"
	"strake/internal/partition/clustertime"
	"strake/internal/rpc"
)

// timeHeartbeat returns what a server's report says of its machine's clocks.
func timeHeartbeat(report partition.ServerReport) clustertime.Heartbeat {
	return clustertime.Heartbeat{
		Boot: report.Uptime.BootID, Uptime: report.Uptime.Elapsed, Wall: report.WallClock, Synchronised: report.Synchronised,
		Answered: report.Answered, RoundTrip: report.RoundTrip,
	}
}

// machineOf names what a server shares its clock with. Racks that are on one host, as in tests, stand for machines.
func machineOf(node rpc.Node) string {
	host, _, err := net.SplitHostPort(node.Addr)
	if err != nil {
		host = node.Addr
	}
	return node.Rack + "/" + host
}

// voters describes the servers to the keeper of the cluster's time.
func (m *Manager) voters() clustertime.Cluster {
	c := clustertime.Cluster{HasLeft: m.servers.hasLeft, Writable: m.streams.Writable()}
	for _, s := range m.servers.all {
		c.Servers = append(c.Servers, clustertime.Member{ID: s.member.ID, Machine: machineOf(s.member), Up: s.isUp()})
	}
	return c
}

// calendarTime falls back on this machine's clock while the cluster's time is not known.
func (m *Manager) calendarTime() int64 {
	return cmp.Or(m.clock.Read(time.Since(m.began)).Calendar(), m.WallClock().UnixNano())
}

// storeTime submits an update, under the lock, and returns a channel that says whether it has become durable.
func (m *Manager) storeTime(update *clustertime.Update) <-chan error {
	m.term.Submit(coordinator.Op{Key: clockKey, Value: encode(&update.Record)})
	outcome := make(chan error, 1)
	go func() {
		err := m.term.Sync(m.term.Context()) // An idle cluster has no other Sync to make it durable.
		if err == nil && update.Awaited {
			m.locked(m.clock.Stored)
		}
		outcome <- err
	}()
	return outcome
}

func (m *Manager) acceptClocks(ctx context.Context, _ partition.AcceptRequest) (step time.Duration, err error) {
	if err := m.awaitFirstHeartbeats(ctx); err != nil {
		return 0, err
	}
	var stored <-chan error
	var accepts uint64
	m.locked(func() {
		var update *clustertime.Update
		step, update, err = m.clock.Accept(m.voters(), time.Since(m.began))
		if err == nil {
			m.accepts++
			stored, accepts = m.storeTime(update), m.accepts
		}
	})
	if err != nil {
		return 0, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	m.Log.Warn("an operator has set the cluster's calendar by the machines' clocks", "step", step)
	if err := <-stored; err != nil {
		return step, err
	}
	if err := m.streams.Term().Sync(ctx); err != nil {
		return step, err
	}
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	var awaited string
	err = m.await(ctx, func() (bool, error) {
		awaited = m.servers.lackingCalendar(accepts)
		return awaited == "", nil
	})
	if err != nil {
		return step, rpc.Errorf(rpc.Unknown, "the calendar has been set, but server %s has yet to confirm that it has heard: %v", awaited, err)
	}
	return step, nil
}

// calendarReceipt says which calendar a server has, as a value of Manager.accepts.
type calendarReceipt struct {
	sent     uint64 // With the answer to its last report, or zero if that told no time.
	received uint64
}

// note takes a report, which says whether the last one's answer arrived.
func (r *calendarReceipt) note(report, last partition.ServerReport) {
	if report.ProcessIncarnation == last.ProcessIncarnation && report.Answered != 0 && report.Answered == last.Uptime.Elapsed {
		r.received = max(r.received, r.sent)
	}
	r.sent = 0
}

// lackingCalendar names a server that is not down, and lacks the calendar as of so many accepts. It is empty if none does.
func (t *serverTable) lackingCalendar(accepts uint64) string {
	for _, s := range t.all {
		if !s.isDown() && s.calendar.received < accepts {
			return s.member.ID
		}
	}
	return ""
}
