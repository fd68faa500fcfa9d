package manager

import (
	"slices"
	"time"

	"strake/internal/partition"
)

const (
	// minVotes is the fewest clocks among which one wrong one is outvoted. A
	// cluster that has no more after voteTimeout makes do with what it has.
	minVotes    = 3
	voteTimeout = 3 * time.Second

	readingsPerVote = 8

	// maxLateness is how late a heartbeat is taken to be, at most, when the one before timed out.
	maxLateness = 4 * time.Second
)

// clusterClock tells cluster time from the manager's monotonic clock. An offset
// is what some wall clock would have read at origin, in Unix nanoseconds.
type clusterClock struct {
	origin time.Time
	offset int64
	isSet  bool
}

func (c *clusterClock) offsetOf(wallClock int64, now time.Time) int64 {
	return wallClock - int64(now.Sub(c.origin))
}

// at returns the cluster's time, or 0 if that is not yet known.
func (c *clusterClock) at(now time.Time) int64 {
	if !c.isSet {
		return 0
	}
	return c.offset + int64(now.Sub(c.origin))
}

// clockVote is a server's latest few offsets.
type clockVote struct {
	readings [readingsPerVote]int64
	count    int
}

// add lets a reading lower the vote only by what its delay cannot explain. It must
// lower it by the rest, or a slow server would never take back a wrong vote.
func (v *clockVote) add(offset int64, roundTrip time.Duration) {
	lateness := roundTrip
	if roundTrip >= partition.HeartbeatTimeout {
		lateness = maxLateness
	}
	if v.count > 0 {
		offset = max(offset, min(v.offset(), offset+int64(lateness)))
	}
	v.readings[v.count%readingsPerVote] = offset
	v.count++
}

// offset is the highest reading, since a delayed heartbeat can only give a low one.
func (v *clockVote) offset() int64 { return slices.Max(v.readings[:min(v.count, readingsPerVote)]) }

// setClock takes the median of the clocks of the servers that are up. This node's
// own counts only where that makes the votes odd, or they are too few without it.
func (m *Manager) setClock(now time.Time) {
	votes := []int64{m.clock.offsetOf(m.WallClock().UnixNano(), now)}
	for _, s := range m.roster {
		if s.isUp() {
			votes = append(votes, s.clock.offset())
		}
	}
	enough := len(votes) >= minVotes && 2*len(votes) > len(m.roster)
	if len(votes) > minVotes && len(votes)%2 == 0 {
		votes = votes[1:]
	}
	if enough || (!m.clock.isSet && len(votes) > 1 && now.Sub(m.clock.origin) >= voteTimeout) {
		slices.Sort(votes)
		m.clock.offset, m.clock.isSet = votes[(len(votes)-1)/2], true
	}
}
