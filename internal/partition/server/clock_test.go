package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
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
