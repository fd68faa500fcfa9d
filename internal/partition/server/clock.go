package server

import (
	"time"

	"strake/internal/base"
	"strake/internal/partition/clustertime"
	"strake/internal/wait"
)

// ticks is a base.Ticks that is never negative. Zero stands for no time at all.
type ticks uint64

const (
	tick           = base.Tick
	ticksPerSecond = ticks(base.TicksPerSecond)
)

func ticksOf(t time.Time) ticks {
	if t.IsZero() {
		return 0
	}
	return ticks(max(1, base.TicksOf(t)))
}

func (t ticks) time() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return base.Ticks(t).Time()
}

// earliest is min, for times that may be absent.
func earliest(a, b ticks) ticks {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// clusterClock tells the cluster's time. It runs on the monotonic clock, so a jump in
// this node's wall clock has no effect on it.
type clusterClock struct {
	started  time.Time
	jumped   func() time.Duration // The sum of the deadline clock's jumps.
	follower clustertime.Follower

	// checked is closed at the first reading. Until then no range may open, since it would have no time.
	checked chan struct{}
}

func newClusterClock(jumped func() time.Duration) *clusterClock {
	return &clusterClock{started: time.Now(), jumped: jumped, checked: make(chan struct{})}
}

func (c *clusterClock) uptime() time.Duration { return time.Since(c.started) }

func (c *clusterClock) instant() clustertime.Instant {
	return clustertime.Instant{Uptime: c.uptime(), Jumped: c.jumped()}
}

func (c *clusterClock) read() clustertime.Reading { return c.follower.Read(c.uptime()) }

// mayHaveMissed is how far read is behind, if the deadline clock's jumps since the time was last heard were a pause. Short jumps do not count.
func (c *clusterClock) mayHaveMissed() time.Duration {
	if lag := c.follower.MayHaveMissed(c.jumped()); lag > clustertime.MaxJump {
		return lag
	}
	return 0
}

// hear takes the answer to a heartbeat, which has just come. Told is nil if there was none.
func (c *clusterClock) hear(told *clustertime.Reading, asked clustertime.Instant) {
	c.follower.Hear(told, asked, c.instant())
	if c.read().Run != 0 && !wait.Closed(c.checked) {
		close(c.checked)
	}
}
