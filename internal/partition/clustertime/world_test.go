package clustertime

import (
	"fmt"
	"testing"
	"time"
)

const (
	step  = 250 * time.Millisecond // Between heartbeats.
	day   = 24 * time.Hour
	epoch = 57 * 365 * day // The true time at which a world begins.
)

// machine has one server. Its clocks are given by how far they are from the true time.
type machine struct {
	id           string
	up           bool
	boots        int
	uptime, wall time.Duration
	timeService  bool // It sets the wall clock, which is then synchronised for as long as it is right.

	delay     time.Duration // How long its next heartbeat takes to arrive, as when that has waited for an election.
	roundTrip time.Duration // Of the last.
	last      Heartbeat
	told      Reading // By the last answer.
}

// world drives a Keeper as the partition manager does, in steps of one heartbeat.
type world struct {
	*testing.T
	now      time.Duration // The true time.
	machines []*machine

	keeper *Keeper       // Nil while there is no leader.
	leader time.Duration // How far its clock is from the true time.
	stored Record

	onTold func(m *machine, calendarError, runError time.Duration)
}

func newWorld(t *testing.T, machines int, timeService bool) *world {
	w := &world{T: t, now: epoch}
	for i := range machines {
		m := &machine{id: fmt.Sprint("m", i), timeService: timeService}
		w.boot(m)
		w.machines = append(w.machines, m)
	}
	w.elect()
	return w
}

func (w *world) boot(machines ...*machine) {
	for _, m := range machines {
		m.up, m.boots, m.uptime, m.last = true, m.boots+1, time.Second-w.now, Heartbeat{}
	}
}

func (w *world) elect() { w.keeper, w.leader = NewKeeper(w.stored), -w.now }

// pause lets time pass in which nothing is heard, and which the clocks of the given machines miss.
func (w *world) pause(length time.Duration, machines ...*machine) {
	w.now += length
	for _, m := range machines {
		m.uptime, m.wall = m.uptime-length, m.wall-length
	}
}

// outage stops every machine and the leader, and starts them again with wall clocks that are so far off.
func (w *world) outage(length, clockError time.Duration) {
	w.now += length
	w.boot(w.machines...)
	for _, m := range w.machines {
		m.wall = clockError
	}
	w.elect()
}

func (w *world) cluster() Cluster {
	c := Cluster{HasLeft: func(string) bool { return false }, Writable: true}
	for _, m := range w.machines {
		c.Servers = append(c.Servers, Member{m.id, m.id, m.up})
	}
	return c
}

func (w *world) run(length time.Duration) {
	for end := w.now + length; w.now < end; {
		w.now += step
		for _, m := range w.machines {
			w.beat(m)
		}
		if w.keeper != nil {
			w.store(w.keeper.Tick(w.cluster(), w.now+w.leader))
		}
	}
}

func (w *world) beat(m *machine) {
	if !m.up || w.keeper == nil {
		m.last, m.told = Heartbeat{}, Reading{}
		return
	}
	m.last = Heartbeat{
		Boot: fmt.Sprint(m.id, m.boots), Uptime: w.now - m.delay + m.uptime, Answered: m.last.Uptime, RoundTrip: m.roundTrip,
		Wall: int64(w.now - m.delay + m.wall), Synchronised: m.timeService && m.wall == 0,
	}
	m.roundTrip, m.delay = m.delay, 0
	m.told = w.keeper.Hear(m.id, m.last, w.now+w.leader)
	if m.told.Run != 0 && w.onTold != nil {
		w.onTold(m, time.Duration(m.told.Calendar())-w.now, time.Duration(m.told.Run)-w.now)
	}
}

func (w *world) store(update *Update) {
	if update == nil {
		return
	}
	w.stored = update.Record
	if update.Awaited {
		w.keeper.Stored()
	}
}

func (w *world) accept() error {
	_, update, err := w.keeper.Accept(w.cluster(), w.now+w.leader)
	w.store(update)
	return err
}

// expect checks how far from the true time each machine that is up was last told that it is.
func (w *world) expect(calendarError, runError time.Duration) {
	w.Helper()
	for _, m := range w.machines {
		calendar, run := time.Duration(m.told.Calendar())-w.now, time.Duration(m.told.Run)-w.now
		if m.up && m.told.Run == 0 {
			w.Errorf("%s is told no time", m.id)
		} else if m.up && ((calendar-calendarError).Abs() > time.Second || (run-runError).Abs() > time.Second) {
			w.Errorf("%s: calendar time is off by %v and run time by %v, want %v and %v", m.id, calendar, run, calendarError, runError)
		}
	}
}
