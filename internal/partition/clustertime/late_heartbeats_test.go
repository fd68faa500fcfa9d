package clustertime

import (
	"testing"
	"time"
)

// Most servers' first heartbeats have waited for the election, and one server's has not.
func TestHeartbeatsThatWaitedForANewLeaderSetNoServerBack(t *testing.T) {
	t.Run("its boot has a date", func(t *testing.T) { hearLateHeartbeats(t, "c") })
	t.Run("its machine has booted", func(t *testing.T) { hearLateHeartbeats(t, "an earlier boot") })
}

func hearLateHeartbeats(t *testing.T, storedBoot string) {
	const uptime, waited, beat = time.Hour, 900 * time.Millisecond, 100 * time.Millisecond
	const bootedAt = 1000 * time.Hour
	stored := Record{Time: int64(bootedAt), Servers: map[string]Boot{}}
	cluster := Cluster{HasLeft: func(string) bool { return false }, Writable: true}
	delays := map[string]time.Duration{"a": waited, "b": waited, "c": 0}
	for id := range delays {
		stored.Servers[id] = Boot{ID: id, Machine: id, BootedAt: int64(bootedAt)}
		cluster.Servers = append(cluster.Servers, Member{ID: id, Machine: id, Up: true})
	}
	stored.Servers["c"] = Boot{ID: storedBoot, Machine: "c", BootedAt: int64(bootedAt)}
	k, last := NewKeeper(stored), map[string]Heartbeat{}
	var told Reading
	for now := time.Duration(0); now <= 4*beat; now += beat {
		for id, delay := range delays {
			sent := last[id]
			sent.Boot, sent.Uptime, sent.Wall = id, uptime+now-delay, int64(bootedAt+uptime+now-delay)
			told = k.Hear(id, sent, now)
			if behind := bootedAt + uptime + now - time.Duration(told.Run); told.Run != 0 && (behind != 0 || told.BootedAt != int64(bootedAt)) {
				t.Errorf("after %v, %s was told a time %v behind, and its boot was moved by %v", now, id, behind, time.Duration(told.BootedAt)-bootedAt)
			}
			last[id], delays[id] = Heartbeat{Answered: sent.Uptime, RoundTrip: delay}, 0
		}
		if update := k.Tick(cluster, now); update != nil && update.Awaited {
			k.Stored()
		}
	}
	if told.Run == 0 {
		t.Error("no time was told")
	}
}

func TestRunTimeNeverStepsForwardOnceSlowHeartbeatsHaveSetAServerBack(t *testing.T) {
	const delay = 450 * time.Millisecond
	w := newWorld(t, 3, true)
	w.run(time.Minute)
	w.elect()
	var least time.Duration
	w.onTold = func(_ *machine, _, runError time.Duration) {
		if runError > least+maxDisagreement {
			t.Fatalf("run time has stepped forward by %v", runError-least)
		}
		least = min(least, runError)
	}
	for range 40 {
		w.machines[0].delay, w.machines[1].delay = delay, delay
		w.run(step)
	}
	w.run(5 * time.Minute)
	w.expect(0, -delay)
}

// A leader that hears only slow heartbeats settles low, and moves run time forward once they are prompt.
func TestRunTimeStepsForwardOnlyWithinItsSlack(t *testing.T) {
	for _, delay := range []time.Duration{100 * ms, 240 * ms, 900 * ms} {
		w := newWorld(t, 3, true)
		w.run(time.Minute)
		w.elect()
		leastLatest, lowest := day, day
		w.onTold = func(m *machine, _, runError time.Duration) {
			if runError > leastLatest {
				t.Fatalf("with a delay of %v, run time has passed a server's latest bound by %v", delay, runError-leastLatest)
			}
			leastLatest, lowest = min(leastLatest, runError+m.told.Slack), min(lowest, runError)
		}
		for range 40 {
			for _, m := range w.machines {
				m.delay = delay
			}
			w.run(step)
		}
		w.run(5 * time.Second)
		if slack := w.machines[0].told.Slack; slack != 0 || lowest != -delay {
			t.Errorf("with a delay of %v, run time was off by %v, and the slack ends at %v", delay, lowest, slack)
		}
	}
}
