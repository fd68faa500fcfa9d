package clustertime

import (
	"slices"
	"time"
)

// A clock is described here by what it would have read at the start of the term, had it always kept
// pace with the leader's monotonic clock. That number stays the same for as long as it does keep pace.

// bounds says what a clock read at the start of the term, as closely as a heartbeat's delay allows.
type bounds struct{ least, most time.Duration }

func (b bounds) plus(d time.Duration) bounds { return bounds{b.least + d, b.most + d} }

// nearest returns the time within the bounds that is closest to t.
func (b bounds) nearest(t time.Duration) time.Duration { return min(max(t, b.least), b.most) }

// Heartbeat is what a server says of its machine's clocks.
type Heartbeat struct {
	Boot         string        // Tells this run of the machine from every other.
	Uptime       time.Duration // Since that boot, suspensions included.
	Wall         int64         // In Unix nanoseconds.
	Synchronised bool          // The kernel says that a time service is setting the wall clock.

	Answered  time.Duration // The Uptime of the heartbeat before, if that was answered.
	RoundTrip time.Duration // Of the heartbeat before.
}

// sample is a heartbeat whose delay is known. That takes the next heartbeat, which brings its round trip.
type sample struct {
	heardAt      time.Duration
	uptime, wall bounds
	synchronised bool
}

// server is what a Keeper has heard from one partition server.
type server struct {
	latest  Heartbeat
	heardAt time.Duration
	sample  *sample // Nil until this boot has had a heartbeat answered.

	ahead      bool // Its uptime says that it is later than the leader thinks,
	aheadSince time.Duration
}

func (s *server) hear(beat Heartbeat, now time.Duration) {
	switch last := s.latest; {
	case beat.Boot != last.Boot:
		*s = server{}
	case beat.Answered != 0 && beat.Answered == last.Uptime:
		delay := bounds{-s.heardAt, beat.RoundTrip - s.heardAt}
		s.sample = &sample{s.heardAt, delay.plus(last.Uptime), delay.plus(time.Duration(last.Wall)), last.Synchronised}
	}
	s.latest, s.heardAt = beat, now
}

// Cluster is what the partition manager knows of its servers.
type Cluster struct {
	Servers  []Member             // Those that this term has heard from or expects.
	HasLeft  func(id string) bool // Reports whether a server has been removed for good.
	Writable bool                 // There are enough nodes for a range to take a write.
}

// Member is a partition server.
type Member struct {
	ID      string
	Machine string // Servers that share a clock have the same.
	Up      bool
}

// vote is what one machine says of the time.
type vote struct {
	sample
	stored Boot
	dated  bool   // Its boot has a date, so that its uptime tells run time.
	run    bounds // If it is dated.
}

// poll is the votes of the machines that are up.
type poll struct {
	machines int // All that are known, up or not.
	votes    []vote
}

// takePoll counts only what has been heard since the leader last lost track of the time.
func (k *Keeper) takePoll(c Cluster) (p poll) {
	machineOf := make(map[string]string, len(c.Servers))
	for id, boot := range k.boots {
		machineOf[id] = boot.Machine
	}
	voted := make(map[string]int, len(c.Servers))
	for _, member := range c.Servers {
		machineOf[member.ID] = member.Machine
		s := k.servers[member.ID]
		if !member.Up || !k.hasSample(s) {
			continue
		}
		bootedAt, dated := k.bootedAt(member.ID)
		v := vote{*s.sample, k.boots[member.ID], dated, s.sample.uptime.plus(bootedAt)}
		if i, found := voted[member.Machine]; !found {
			voted[member.Machine], p.votes = len(p.votes), append(p.votes, v)
		} else if !p.votes[i].dated {
			p.votes[i] = v
		}
	}
	known := make(map[string]bool, len(machineOf))
	for id, machine := range machineOf {
		if !c.HasLeft(id) {
			known[machine] = true
		}
	}
	p.machines = len(known)
	return p
}

func (p poll) majority() int { return p.machines/2 + 1 }

func (p poll) hasMajority() bool { return len(p.votes) >= p.majority() }

func (p poll) isComplete() bool { return len(p.votes) == p.machines }

// where returns the poll as if only the machines that match were up.
func (p poll) where(matches func(vote) bool) poll {
	return poll{p.machines, slices.DeleteFunc(slices.Clone(p.votes), func(v vote) bool { return !matches(v) })}
}

func (p poll) dated() poll { return p.where(func(v vote) bool { return v.dated }) }

func (p poll) prompt() poll {
	return p.where(func(v vote) bool { return v.uptime.most-v.uptime.least <= maxDisagreement })
}

func (p poll) synchronised() poll { return p.where(func(v vote) bool { return v.synchronised }) }

// bounds returns what a majority of all machines say that a clock reads at least, and at most. A minority
// can push neither bound past the right time, whichever machines are down.
func (p poll) bounds(clock func(vote) bounds) (b bounds, ok bool) {
	if !p.hasMajority() {
		return bounds{}, false
	}
	least, most := make([]time.Duration, len(p.votes)), make([]time.Duration, len(p.votes))
	for i, v := range p.votes {
		least[i], most[i] = clock(v).least, clock(v).most
	}
	slices.Sort(least)
	slices.Sort(most)
	return bounds{least[len(least)-p.majority()], most[p.majority()-1]}, true
}

func byUptime(v vote) bounds { return v.run }

func byWallClock(v vote) bounds { return v.wall }

// agreedCalendar returns the time by the wall clocks, unless a minority could have chosen it.
func (p poll) agreedCalendar() (calendar time.Duration, ok bool) {
	b, ok := p.bounds(byWallClock)
	return b.least, ok && b.most-b.least <= Tolerance
}
