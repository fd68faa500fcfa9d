package clustertime

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// Each story begins with three machines whose time was stored a second ago. The errors are those at its end.
func TestStories(t *testing.T) {
	const lost = time.Second // Since the time was stored.
	for name, tc := range map[string]struct {
		timeService   bool
		story         func(w *world)
		calendar, run time.Duration
		uncertainty   time.Duration
	}{
		"synchronised clocks measure an outage of two days": {
			timeService: true, story: func(w *world) { w.outage(2*day, 0) },
		},
		"right clocks without a time service do not": {
			story: func(w *world) { w.outage(time.Hour, 0) }, calendar: -time.Hour - lost, run: -time.Hour - lost, uncertainty: time.Hour,
		},
		"nor do fast ones": {
			timeService: true, story: func(w *world) { w.outage(time.Minute, time.Hour) },
			calendar: -time.Minute - lost, run: -time.Minute - lost, uncertainty: time.Hour + time.Minute,
		},
		"clocks that are synchronised later set only the calendar": {
			timeService: true, run: -time.Hour - lost,
			story: func(w *world) {
				w.outage(time.Hour, time.Minute)
				w.run(5 * time.Second)
				w.elect()
				w.setClocks(0)
			},
		},
		"a second outage does not count the first": {
			timeService: true, run: -day - time.Hour - 5*time.Second - lost,
			story: func(w *world) {
				w.outage(day, time.Minute)
				w.run(5 * time.Second)
				w.outage(time.Hour, 0)
			},
		},
		"an outage does not count a pause of every machine before it": {
			timeService: true, run: -day,
			story: func(w *world) {
				w.pause(day, w.machines...)
				w.leader -= day
				w.setClocks(0)
				w.run(5 * time.Second)
				w.outage(time.Hour, 0)
			},
		},
		"a time service that steps running machines is not followed": {
			timeService: true, calendar: -day, run: -day, uncertainty: day,
			story: func(w *world) {
				w.pause(day, w.machines...)
				w.leader -= day
				w.setClocks(0)
			},
		},
		"an operator steps only the calendar forward": {calendar: 100 * day, story: func(w *world) { w.acceptClocksAt(100 * day) }},
		"or back": {calendar: -100 * day, story: func(w *world) { w.acceptClocksAt(-100 * day) }},
		"clocks that are a little fast move only the calendar": {
			calendar: 9 * time.Second,
			story: func(w *world) {
				w.setClocks(9 * time.Second)
				w.run(time.Hour)
			},
		},
		"the leader's clock jumps":     {story: func(w *world) { w.leader += day }},
		"the leader's machine pauses":  {story: func(w *world) { w.pause(time.Minute, w.machines[0]); w.leader -= time.Minute }},
		"the leader's process stalls":  {story: func(w *world) { w.pause(time.Minute) }},
		"one machine's uptime jumps":   {story: func(w *world) { w.machines[0].uptime += day }},
		"all boot under the same term": {story: func(w *world) { w.boot(w.machines...) }},
		"the leader's clock runs fast": {story: func(w *world) {
			for range 1000 {
				w.leader += step / 10
				w.run(step)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, tc.timeService)
			w.run(time.Second + 2*step)
			w.onTold = func(m *machine, _, run time.Duration) {
				if run > maxDisagreement {
					t.Fatalf("%s is told a run time that is %v ahead", m.id, run)
				}
			}
			tc.story(w)
			w.run(5 * time.Second)
			w.expect(tc.calendar, tc.run)
			if got := w.machines[0].told.Uncertainty; (got - tc.uncertainty).Abs() > Tolerance {
				t.Errorf("the uncertainty is %v, want %v", got, tc.uncertainty)
			}
		})
	}
}

func (w *world) setClocks(clockError time.Duration) {
	for _, m := range w.machines {
		m.wall = clockError
	}
}

func (w *world) acceptClocksAt(clockError time.Duration) {
	w.setClocks(clockError)
	w.run(time.Second)
	if err := w.accept(); err != nil {
		w.Fatal(err)
	}
}

func TestAPausedLeaderSetsNoServerBack(t *testing.T) {
	w := newWorld(t, 3, false)
	w.run(2 * time.Second)
	w.pause(time.Minute)
	w.leader -= time.Minute
	w.onTold = func(m *machine, _, run time.Duration) {
		if run < -time.Second {
			t.Fatalf("%s is told a run time that is %v behind", m.id, -run)
		}
	}
	w.run(2 * time.Second)
	w.expect(0, 0)
}

func TestHeartbeatsThatWaitedForAnElectionLoseNoTime(t *testing.T) {
	for machines := 3; machines <= 8; machines++ {
		for late := 1; late <= machines; late++ {
			w := newWorld(t, machines, false)
			w.run(2 * time.Second)
			w.keeper = nil
			w.run(time.Second)
			for _, m := range w.machines[:late] {
				m.delay = 800 * time.Millisecond
			}
			w.elect()
			w.run(2 * time.Second)
			if lost := w.now - time.Duration(w.machines[0].told.Run); lost != 0 {
				t.Errorf("with %d of %d late, run time has lost %v", late, machines, lost)
			}
		}
	}
}

func TestHalfOfTheMachinesTellTheTimeOnlyByTheirUptimes(t *testing.T) {
	for name, tc := range map[string]struct {
		machines, up int
		fault        func(w *world)
		told         bool
	}{
		"one of two":                       {2, 1, func(*world) {}, true},
		"two of four, of which one jumped": {4, 2, func(w *world) { w.machines[0].uptime += day }, true},
		"one of two, which has booted":     {2, 1, func(w *world) { w.boot(w.machines[0]) }, false},
		"two of four, of which one booted": {4, 2, func(w *world) { w.boot(w.machines[0]) }, false},
		"two of five are not half":         {5, 2, func(*world) {}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, tc.machines, true)
			w.run(5 * time.Second)
			for _, m := range w.machines[tc.up:] {
				m.up = false
			}
			w.pause(time.Hour)
			tc.fault(w)
			w.elect()
			w.run(VoteTimeout + time.Second)
			if tc.told {
				w.expect(0, 0)
			} else if told := w.machines[0].told; told.Run != 0 {
				t.Errorf("told %+v", told)
			}
		})
	}
}

func TestNoTimeIsPublishedBeforeItIsDurable(t *testing.T) {
	w := newWorld(t, 3, false)
	w.run(2 * time.Second)
	w.elect()
	var update *Update
	for update == nil {
		w.now += step
		for _, m := range w.machines {
			w.beat(m)
		}
		update = w.keeper.Tick(w.cluster(), w.now+w.leader)
	}
	if told := w.keeper.Read(w.now + w.leader); told.Run != 0 {
		t.Errorf("told %+v", told)
	}
	w.store(update)
	w.run(step)
	w.expect(0, 0)
}

// A timer ends early only if run time gains on the true time. With one kind of fault, any number of wall clocks are
// wrong. With the other, both clocks of a minority of machines jump. Machines and leaders boot, stop and pause with both.
func TestRunTimeNeverGainsOnTheTrueTime(t *testing.T) {
	const allowed = 2 * maxDisagreement
	lengths := []time.Duration{time.Second, 4 * time.Second, time.Minute, time.Hour, 8 * day}
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		w, jumping := newWorld(t, 3+random.IntN(4), random.IntN(2) == 0), seed%2 == 0
		w.run(2 * time.Second)
		var story []string
		var lowest time.Duration
		w.onTold = func(m *machine, _, run time.Duration) {
			if run > lowest+allowed {
				t.Fatalf("seed %d: run time has gained %v at %s after %q", seed, run-lowest, m.id, story)
			}
			lowest = min(lowest, run)
		}
		for range 40 {
			i, length := random.IntN(len(w.machines)), lengths[random.IntN(len(lengths))]
			m, signed := w.machines[i], length*time.Duration(1-2*random.IntN(2))
			faulty := jumping && 2*(i+1) < len(w.machines)
			faults := []struct {
				name string
				do   func()
			}{
				{"boot", func() { w.boot(m) }},
				{"stop or start", func() { m.up = !m.up }},
				{"pause", func() {
					w.pause(length, m)
					if jumping && !faulty {
						m.wall = 0 // If it were mended later, it would step, and this machine would be faulty too.
					}
				}},
				{"elect", w.elect},
				{"no leader", func() { w.keeper = nil; w.pause(length); w.elect() }},
				{"leader jumps", func() { w.leader += length + step }},
				{"outage", func() { w.outage(length, 0) }},
				{"mend clocks", func() { w.setClocks(0) }},
				{"accept", func() { _ = w.accept() }},
				{"one machine", func() {
					if faulty {
						m.uptime += length
					}
					if faulty && random.IntN(2) == 0 || !jumping {
						m.wall += signed
					}
				}},
				{"all clocks", func() {
					if !jumping {
						w.setClocks(signed)
					}
				}},
			}
			fault := faults[random.IntN(len(faults))]
			story = append(story, fmt.Sprint(fault.name, " ", m.id, " ", signed))
			fault.do()
			w.run(time.Duration(random.IntN(20)) * step)
		}

		// Whatever has happened, the cluster can be given the right calendar.
		w.setClocks(0)
		for _, m := range w.machines {
			m.up = true
		}
		w.run(5 * time.Second)
		if err := w.accept(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		w.run(time.Second)
		w.expect(0, lowest)
	}
}
