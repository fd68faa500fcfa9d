package clustertime

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const ms = time.Millisecond

// boundsAt returns how far a follower's bounds are from the true time.
func boundsAt(f *Follower, uptime time.Duration) (earliest, latest time.Duration) {
	run, _ := f.Latest(Instant{Uptime: uptime})
	return time.Duration(f.Read(uptime).Run) - epoch - uptime, time.Duration(run) - epoch - uptime
}

func TestHowReadingsMoveTheBounds(t *testing.T) {
	for name, tc := range map[string]struct {
		readings         []time.Duration // How far each is from the true time.
		earliest, latest time.Duration
	}{
		"the first is believed":           {[]time.Duration{-600 * ms}, -600 * ms, -600 * ms},
		"votes that were delayed sag":     {[]time.Duration{0, -600 * ms, -600 * ms, -600 * ms}, -600 * ms, -6 * ms},
		"each sag starts afresh":          {slices.Repeat([]time.Duration{0, -600 * ms}, 100), -600 * ms, -ms},
		"a fall that lasts is followed":   {append([]time.Duration{0}, slices.Repeat([]time.Duration{-2900 * ms}, 80)...), -2900 * ms, -2900 * ms},
		"no delay makes a reading higher": {[]time.Duration{0, 600 * ms}, 600 * ms, 600 * ms},
		"nor this much lower":             {[]time.Duration{0, -time.Minute}, -time.Minute, -time.Minute},
	} {
		var f Follower
		for _, off := range tc.readings {
			f.Hear(&Reading{Run: int64(epoch + off)}, Instant{}, Instant{})
		}
		if earliest, latest := boundsAt(&f, 0); earliest != tc.earliest || latest != tc.latest {
			t.Errorf("%s: the bounds are off by %v and %v", name, earliest, latest)
		}
	}
}

// The leader's time is set back only in a new term, with a new date, or after it has told none.
func TestTheBoundsEncloseTheLeadersTimeOnAnyLink(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		delay := func() time.Duration {
			return time.Duration(random.IntN(2)) * time.Duration(random.Int64N(int64(500*ms)))
		}
		gains := time.Duration(random.IntN(3)-1) * time.Second / (2 * driftRate) // In a second, on the follower's clock.
		var f Follower
		var told Reading
		var uptime, setBack time.Duration
		ahead := func() time.Duration { return uptime/ms*gains/1000 - setBack }
		for beat := range 400 {
			fault := random.IntN(40)
			if fault < 3 {
				setBack += delay()
			}
			switch fault {
			case 0:
				told.Term++
			case 1:
				told.BootedAt--
			case 2:
				f.Hear(&Reading{}, Instant{Uptime: uptime}, Instant{Uptime: uptime})
			}
			asked := Instant{Uptime: uptime}
			uptime += delay()
			told.Run = int64(epoch + uptime + ahead())
			uptime += delay()
			f.Hear(&told, asked, Instant{Uptime: uptime})
			if fault == 3 {
				uptime += time.Hour
				f.Hear(nil, Instant{Uptime: uptime}, Instant{Uptime: uptime})
			}
			const driftInABeat = time.Second / driftRate
			if earliest, latest := boundsAt(&f, uptime); latest < ahead()-driftInABeat || fault != 3 && earliest > ahead()+driftInABeat {
				t.Fatalf("seed %d, heartbeat %d: the leader is at %v, and the bounds at %v and %v", seed, beat, ahead(), earliest, latest)
			}
			uptime += step
		}
	}
}

func TestASlowAnswerSetsNoClockBack(t *testing.T) {
	for _, roundTrip := range []time.Duration{900 * ms, time.Minute} {
		var f Follower
		f.Hear(&Reading{Run: int64(epoch)}, Instant{}, Instant{})
		f.Hear(&Reading{Run: int64(epoch)}, Instant{}, Instant{Uptime: roundTrip})
		if earliest, latest := boundsAt(&f, roundTrip); earliest < -ms || latest > 20*ms {
			t.Errorf("after %v, the bounds are off by %v and %v", roundTrip, earliest, latest)
		}
	}
}

func TestTheCalendarIsRightWhenItsOffsetMakesUpForAFall(t *testing.T) {
	const fall = 1400 * ms
	for _, rise := range []time.Duration{fall, 15 * time.Second} {
		var f Follower
		f.Hear(&Reading{Run: int64(epoch)}, Instant{}, Instant{})
		told := Reading{Run: int64(epoch - fall), Offset: rise}
		for i := range 80 {
			f.Hear(&told, Instant{}, Instant{})
			if ahead := time.Duration(f.Read(0).Calendar() - told.Calendar()); ahead != 0 {
				t.Fatalf("after %d readings with an offset of %v, the calendar is %v ahead", i+1, rise, ahead)
			}
		}
		if got := f.Read(0).Offset; got != rise {
			t.Errorf("the offset ends at %v, want %v", got, rise)
		}
	}
}

func TestAFollowerRunsOnWhileItIsToldNoTime(t *testing.T) {
	var f Follower
	if got := f.Read(time.Hour); got.Run != 0 || got.Calendar() != 0 {
		t.Errorf("before any reading: %+v", got)
	}
	f.Hear(&Reading{Run: int64(epoch), Offset: day}, Instant{}, Instant{})
	f.Hear(&Reading{Uncertainty: time.Minute}, Instant{}, Instant{})
	f.Hear(nil, Instant{}, Instant{})
	if got, want := f.Read(time.Hour), (Reading{Run: int64(epoch + time.Hour), Offset: day, Uncertainty: time.Minute}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestTimersAfterAJumpOfTheDeadlineClock(t *testing.T) {
	const atStart = 30 * day // A process that joins a cluster jumps by its age.
	before, after := Instant{Jumped: atStart}, Instant{Jumped: atStart + time.Minute}
	later := &Reading{Run: int64(epoch + time.Minute)}
	brief, waited := Instant{Jumped: atStart + 2*time.Second}, Instant{Uptime: maxWaitForTime, Jumped: after.Jumped}
	for name, tc := range map[string]struct {
		then func(*Follower)
		now  Instant
		lag  time.Duration
		ok   bool
	}{
		"no jump":                           {func(*Follower) {}, before, 0, true},
		"a short one is added":              {func(*Follower) {}, Instant{Jumped: atStart + 50*ms}, 50 * ms, true},
		"a long one waits for the manager":  {func(*Follower) {}, after, time.Minute, false},
		"who was asked before it":           {func(f *Follower) { f.Hear(&Reading{Run: int64(epoch)}, before, after) }, after, time.Minute, false},
		"who tells the time":                {func(f *Follower) { f.Hear(later, after, after) }, after, 0, true},
		"who does not answer at once":       {func(f *Follower) { f.Hear(nil, after, after) }, after, time.Minute, false},
		"who does not answer":               {func(f *Follower) { f.Hear(nil, after, after); f.Hear(nil, waited, waited) }, after, time.Minute, true},
		"who has no majority to tell it by": {func(f *Follower) { f.Hear(&Reading{}, after, after); f.Hear(&Reading{}, waited, waited) }, after, time.Minute, true},
		"one of seconds waits only once":    {func(f *Follower) { f.Hear(nil, brief, brief) }, brief, 2 * time.Second, true},
	} {
		var f Follower
		f.Hear(&Reading{Run: int64(epoch)}, Instant{}, before)
		tc.then(&f)
		latest, ok := f.Latest(tc.now)
		if lag := time.Duration(latest - f.Read(tc.now.Uptime).Run).Truncate(10 * ms); lag != tc.lag || ok != tc.ok {
			t.Errorf("%s: got %v, %t; want %v, %t", name, lag, ok, tc.lag, tc.ok)
		}
	}
}
