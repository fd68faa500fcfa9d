package rangetime

import (
	"time"

	"strake/internal/base"
	"strake/internal/partition/clustertime"
	"strake/internal/wait"
)

// Ticks is a base.Ticks that is never negative. Zero stands for no time at all.
type Ticks uint64

const (
	Tick           = base.Tick
	TicksPerSecond = Ticks(base.TicksPerSecond)
)

func TicksOf(t time.Time) Ticks {
	if t.IsZero() {
		return 0
	}
	return Ticks(max(1, base.TicksOf(t)))
}

func (t Ticks) Time() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return base.Ticks(t).Time()
}

// Earliest is min, for times that may be absent.
func Earliest(a, b Ticks) Ticks {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// Cluster tells the cluster's time. It runs on the monotonic clock, so a jump in
// this node's wall clock has no effect on it.
type Cluster struct {
	Started  time.Time
	Jumped   func() time.Duration // The sum of the deadline clock's jumps.
	Follower clustertime.Follower

	// Checked is closed at the first reading. Until then no range may open, since it would have no time.
	Checked chan struct{}
}

func NewCluster(jumped func() time.Duration) *Cluster {
	return &Cluster{Started: time.Now(), Jumped: jumped, Checked: make(chan struct{})}
}

func (c *Cluster) Uptime() time.Duration { return time.Since(c.Started) }

func (c *Cluster) Instant() clustertime.Instant {
	return clustertime.Instant{Uptime: c.Uptime(), Jumped: c.Jumped()}
}

func (c *Cluster) Read() clustertime.Reading { return c.Follower.Read(c.Uptime()) }

// MayHaveMissed is how far read is behind, if the deadline clock's jumps since the time was last heard were a pause. Short jumps do not count.
func (c *Cluster) MayHaveMissed() time.Duration {
	if lag := c.Follower.MayHaveMissed(c.Jumped()); lag > clustertime.MaxJump {
		return lag
	}
	return 0
}

// Hear takes the answer to a heartbeat, which has just come. Told is nil if there was none.
func (c *Cluster) Hear(told *clustertime.Reading, asked clustertime.Instant) {
	c.Follower.Hear(told, asked, c.Instant())
	if c.Read().Run != 0 && !wait.Closed(c.Checked) {
		close(c.Checked)
	}
}
