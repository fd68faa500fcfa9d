package clustertime

import (
	"maps"
	"slices"
	"time"
)

const (
	// VoteTimeout is how long a term waits for machines that might know better than those that it has heard.
	VoteTimeout = 3 * time.Second

	// MaxTickInterval is the longest that the leader may leave between two calls of its Keeper. It cannot tell
	// a longer gap from a jump of its own monotonic clock, so it counts none of it and asks the machines.
	MaxTickInterval = time.Second

	// maxDisagreement is how far a machine's uptime may be from run time before its boot is dated anew.
	maxDisagreement = 250 * time.Millisecond

	// maxLeaderLead is how far the leader's clock may run ahead of the uptimes of a majority.
	maxLeaderLead = 50 * time.Millisecond

	// maxSlack covers a slow heartbeat from a machine that disagrees. One whose uptime is further ahead has jumped, and will be dated anew.
	maxSlack = time.Second + maxDisagreement

	// The time is stored every storeInterval, and whenever the offset has moved by storeAfterMove.
	storeInterval, storeAfterMove = time.Minute, 100 * time.Millisecond
)

// Keeper decides the cluster's time for one term of the partition manager. Each method takes
// the time since that term began, by the leader's monotonic clock. It is not safe for concurrent use.
type Keeper struct {
	servers map[string]*server // By ID.
	boots   map[string]Boot    // As in Record.Servers.

	run      time.Duration // Run time at the start of the term. Until it is settled, the least that it can be.
	slack    time.Duration // As in Reading.
	calendar calendar
	founded  bool // The cluster has had a time.

	settled  bool
	calledAt time.Duration
	lostAt   time.Duration // When the leader last lost track of the time.

	// For VoteTimeout: since when some machines have been heard, and since when a majority.
	heardFrom, majorityFrom time.Duration

	storedAt     time.Duration
	storedOffset time.Duration
	changed      bool // The stored record is out of date.
	undurable    int  // How many records that must be durable before the time is published are not yet.
}

// NewKeeper begins a term with what the last one stored.
func NewKeeper(stored Record) *Keeper {
	k := &Keeper{
		servers: map[string]*server{}, boots: map[string]Boot{},
		run: time.Duration(stored.Time), founded: stored.Time != 0, storedOffset: stored.Offset,
		calendar: calendar{offset: stored.Offset, provisional: stored.Provisional, shortfall: stored.Shortfall},
	}
	maps.Copy(k.boots, stored.Servers)
	return k
}

// Update is a record for the manager to store.
type Update struct {
	Record Record

	// Awaited says that no time is published until the manager has called Stored. The record holds a decision
	// that the next term must not make differently.
	Awaited bool
}

// Stored says that an Awaited update is durable.
func (k *Keeper) Stored() {
	if k.undurable == 0 {
		panic("clustertime: no update is awaited")
	}
	k.undurable--
}

// Hear takes a server's heartbeat, and returns the time to tell it.
func (k *Keeper) Hear(id string, beat Heartbeat, now time.Duration) Reading {
	k.advance(now)
	s := k.servers[id]
	if s == nil {
		s = new(server)
		k.servers[id] = s
	}
	s.hear(beat, now)

	// A server that is ahead may be right, since the leader may have been paused. It runs on by itself until
	// a majority have been heard. If it were set back and then forward, timers from between would end early.
	bootedAt, dated := k.bootedAt(id)
	ahead := dated && bootedAt+beat.Uptime-now > k.run+maxDisagreement
	if ahead && !s.ahead {
		s.aheadSince = now
	}
	s.ahead = ahead
	if ahead {
		return Reading{Uncertainty: k.calendar.uncertainty}
	}
	told := k.Read(now)
	if dated {
		told.BootedAt = int64(bootedAt)
	}
	return told
}

// Read returns the cluster's time.
func (k *Keeper) Read(now time.Duration) Reading {
	k.advance(now)
	if !k.settled || k.undurable > 0 {
		return Reading{Uncertainty: k.calendar.uncertainty}
	}
	return Reading{Run: int64(k.run + now), Offset: k.calendar.offset, Uncertainty: k.calendar.uncertainty, Slack: k.slack}
}

// Settled reports whether the leader knows the time. If not, it is waiting for machines.
func (k *Keeper) Settled() bool { return k.settled }

// Stuck reports whether the machines have had long enough to settle the time, and have not.
func (k *Keeper) Stuck(now time.Duration) bool { return !k.settled && now-k.lostAt > 2*VoteTimeout }

// ClockError returns how far a server's wall clock is ahead of calendar time, or zero if that is not known.
func (k *Keeper) ClockError(id string) time.Duration {
	s := k.servers[id]
	if !k.settled || s == nil || s.sample == nil {
		return 0
	}
	calendar := k.run + k.calendar.offset
	return s.sample.wall.nearest(calendar) - calendar
}

// Tick brings the time up to date with what has been heard. It returns an update to store, or nil.
func (k *Keeper) Tick(c Cluster, now time.Duration) *Update {
	k.advance(now)
	p, wasSettled := k.takePoll(c), k.settled
	if wasSettled {
		k.followUptimes(p)
	} else if !k.settle(c, p, now) {
		return nil
	}
	if b, ok := p.dated().bounds(byUptime); ok {
		k.slack = min(max(0, b.most-k.run), maxSlack)
	}
	stepped := k.calendar.follow(p, k.run, now)
	k.dateBoots(c, p, !wasSettled)
	if awaited := !wasSettled || stepped; awaited || k.needsStoring(now) {
		return k.update(now, awaited)
	}
	return nil
}

// advance counts the time since the last call, unless the leader's own clock may have jumped.
func (k *Keeper) advance(now time.Duration) {
	if gap := now - k.calledAt; gap > MaxTickInterval {
		k.run -= gap
		k.settled, k.lostAt, k.heardFrom, k.majorityFrom = false, now, now, now
	}
	k.calledAt = max(k.calledAt, now)
}

// followUptimes corrects the leader's clock for its drift, and for a pause of its machine.
func (k *Keeper) followUptimes(p poll) {
	b, ok := p.dated().bounds(byUptime)
	if ok && (k.run < b.least || k.run > b.most+maxLeaderLead) {
		k.run = b.nearest(k.run)
	}
}

// bootedAt returns the date of the boot that a server last reported.
func (k *Keeper) bootedAt(id string) (at time.Duration, dated bool) {
	boot := k.boots[id]
	return time.Duration(boot.BootedAt), boot.ID != "" && boot.ID == k.servers[id].latest.Boot
}

// dateBoots gives each machine that is up a date by which its uptime agrees with run time. So time that
// a majority did not count stays uncounted when others come back, and run time does not step then.
func (k *Keeper) dateBoots(c Cluster, p poll, justSettled bool) {
	if k.mayFixShortTime(c, p, justSettled) {
		k.forgetDates()
	}
	for _, member := range c.Servers {
		if !member.Up {
			continue
		}
		boot := k.boots[member.ID]
		boot.Machine = member.Machine
		if s := k.servers[member.ID]; k.hasSample(s) {
			// The heartbeat is taken to have been as late as it can have been, so that no later one puts the time ahead.
			if k.needsDate(member.ID, p, justSettled) {
				boot.ID, boot.BootedAt = s.latest.Boot, int64(k.run-s.sample.uptime.most)
			}
			boot.noteWallClock(s.sample, k.run)
		}
		if boot != k.boots[member.ID] {
			k.boots[member.ID], k.changed = boot, true
		}
	}
	maps.DeleteFunc(k.boots, func(id string, _ Boot) bool { return c.HasLeft(id) })
}

// mayFixShortTime reports whether a boot is about to be dated by a run time that slow heartbeats may have left too early.
// That server goes by the date. If the others kept theirs, run time would step forward under its timers once they were prompt.
func (k *Keeper) mayFixShortTime(c Cluster, p poll, justSettled bool) bool {
	b, ok := p.dated().bounds(byUptime)
	return ok && b.most > k.run+maxDisagreement && slices.ContainsFunc(c.Servers, func(m Member) bool {
		return m.Up && k.hasSample(k.servers[m.ID]) && k.needsDate(m.ID, p, justSettled)
	})
}

// hasSample reports whether a server, which may be nil, has been sampled since the leader last lost track of the time.
func (k *Keeper) hasSample(s *server) bool {
	return s != nil && s.sample != nil && s.sample.heardAt >= k.lostAt
}

func (k *Keeper) needsDate(id string, p poll, justSettled bool) bool {
	s := k.servers[id]
	bootedAt, dated := k.bootedAt(id)
	switch says := s.sample.uptime.plus(bootedAt); {
	case !dated || says.most < k.run-maxDisagreement:
		return true
	case says.least <= k.run+maxDisagreement:
		return false
	case justSettled:
		return true
	}
	return s.ahead && p.where(func(v vote) bool { return v.heardAt >= s.aheadSince }).hasMajority()
}

// noteWallClock changes the record only if the machine's wall clock has moved, so that it is not stored at every heartbeat.
func (b *Boot) noteWallClock(s *sample, run time.Duration) {
	stored := run + b.WallOffset
	if (s.wall.nearest(stored) - stored).Abs() > maxDisagreement {
		b.WallOffset = s.wall.most - run
	}
	b.Synchronised = s.synchronised
}

func (k *Keeper) needsStoring(now time.Duration) bool {
	return k.changed || k.calendar.changed || now-k.storedAt >= storeInterval || (k.calendar.offset-k.storedOffset).Abs() >= storeAfterMove
}

func (k *Keeper) update(now time.Duration, awaited bool) *Update {
	k.storedAt, k.storedOffset, k.changed, k.calendar.changed = now, k.calendar.offset, false, false
	if awaited {
		k.undurable++
	}
	record := Record{
		Time: int64(k.run + now), Servers: maps.Clone(k.boots),
		Offset: k.calendar.offset, Provisional: k.calendar.provisional, Shortfall: k.calendar.shortfall,
	}
	return &Update{record, awaited}
}
