package server

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"strake/internal/partition"
)

func TestHowReadingsMoveTheClock(t *testing.T) {
	const ms = time.Millisecond
	for name, tc := range map[string]struct {
		readings    []time.Duration // How far each is from the node's own clock.
		least, most time.Duration
	}{
		"the first is believed":           {[]time.Duration{-600 * ms}, -600 * ms, -600 * ms},
		"votes that were delayed sag":     {[]time.Duration{0, -600 * ms, -600 * ms, -600 * ms}, -10 * ms, 0},
		"each sag starts afresh":          {slices.Repeat([]time.Duration{0, -600 * ms}, 100), -20 * ms, 0},
		"a fall that lasts is followed":   {append([]time.Duration{0}, slices.Repeat([]time.Duration{-2900 * ms}, 80)...), -2900 * ms, -2890 * ms},
		"no delay makes a reading higher": {[]time.Duration{0, 600 * ms}, 600 * ms, 600 * ms},
		"nor this much lower":             {[]time.Duration{0, -time.Minute}, -time.Minute, -time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newClusterClock(time.Now)
			for _, off := range tc.readings {
				c.correct(time.Now().Add(off).UnixNano(), c.uptime())
			}
			if off := time.Until(c.now().time()); off < tc.least || off > tc.most {
				t.Errorf("%s: the clock is off by %v", name, off)
			}
		})
	}
}

func TestARangeGoesOnWhenTheTimeIsSetBack(t *testing.T) {
	var off atomic.Int64
	off.Store(int64(time.Minute))
	withBench(t, 0, func() int64 { return trueTime() + off.Load() }, func(b *bench) {
		r := b.open()
		write := func() (at, present time.Time) {
			b.must(r.write(func(tx partition.Tx) {
				tx.Lock()
				at = tx.Now()
				present, _ = tx.Present()
			}))
			return at, present
		}
		before, _ := write()
		off.Store(0)
		time.Sleep(time.Second)
		first, present := write()
		if !first.After(before) || time.Since(present).Abs() > time.Second {
			t.Errorf("a write at %v follows one at %v, and the present is %v", first, before, present)
		}
		time.Sleep(20 * time.Second)
		if second, _ := write(); second.Sub(first).Round(time.Second) != 10*time.Second {
			t.Errorf("in 20 s the range's time has run by %v", second.Sub(first))
		}
		time.Sleep(2 * time.Minute)
		if last, _ := write(); time.Since(last).Abs() > time.Second {
			t.Errorf("the range is still %v ahead", time.Until(last))
		}
	})
}
