package manager

import (
	"slices"
	"strings"
	"time"

	"strake/internal/coordinator/liveness"
	"strake/internal/health"
	"strake/internal/partition"
	"strake/internal/rpc"
)

// serverTable has the partition servers that this term has heard from or expects, and what is known of their
// health and their load. The manager's lock guards it.
type serverTable struct {
	detector *health.Detector
	events   *eventLog
	drains   map[string]uint64 // It is settings.Drains, which the manager changes and stores.

	byID     map[string]*server
	all      []*server // In order of ID.
	liveness *liveness.Tracker[string]
	reserves []*server // Empty ones that routers connect to ahead of need, in the order in which to use them.
}

func newServerTable(detector *health.Detector, events *eventLog, drains map[string]uint64) *serverTable {
	return &serverTable{detector: detector, events: events, drains: drains, byID: map[string]*server{}, liveness: liveness.New[string](livenessLimits)}
}

// reviewAll brings every server up to date.
func (t *serverTable) reviewAll() {
	for _, s := range t.all {
		t.review(s)
	}
}

// ensure returns the server with member's ID, and expects it if it is new.
func (t *serverTable) ensure(member rpc.Node) *server {
	s := t.byID[member.ID]
	if s == nil {
		s = &server{member: member}
		t.byID[member.ID] = s
		at, _ := slices.BinarySearchFunc(t.all, member.ID, func(s *server, id string) int { return strings.Compare(s.member.ID, id) })
		t.all = slices.Insert(t.all, at, s)
		t.liveness.Expect(member.ID)
	}
	return s
}

func (t *serverTable) named(id string) (*server, error) {
	if s := t.byID[id]; s != nil {
		return s, nil
	}
	return nil, rpc.Errorf(rpc.NotFound, "no partition server called %q has been heard from", id)
}

// review brings a server up to date with its heartbeats and with its health status.
func (t *serverTable) review(s *server) {
	status, wasDown, wasFailSlow := t.detector.StatusOn(s.member), s.isDown(), s.health == health.FailSlow
	s.presence, s.health = t.liveness.State(s.member.ID), status.State
	s.overdue, s.partiallyPartitioned, s.strain, s.stolen = status.Overdue, status.PartiallyPartitioned, status.Strain, status.Stolen
	s.linkIsFull = status.LinkIsFull
	event := partition.Event{Server: s.member.ID, Reason: status.Seen}
	switch status.StateForData() {
	case health.Unreachable:
		s.presence = liveness.Down
	case health.Healthy:
		s.relieved = 0
	}
	switch {
	case s.isDown() && !wasDown:
		event.Kind = partition.EventServerDown
		if s.health != health.Unreachable {
			event.Reason = "it has sent no heartbeat for " + t.liveness.Silence(s.member.ID).String()
		}
	case wasDown && !s.isDown():
		event.Kind, event.Reason = partition.EventServerUp, "it answers, and is sending heartbeats"
	case s.health == health.FailSlow && !wasFailSlow:
		event.Kind, s.failSlowSince = partition.EventServerFailSlow, time.Now()
	default:
		return
	}
	t.events.add(event)
}

// candidates returns the best class of servers that has any members. Probation
// does not count while most are on it, since the few others would get all the load.
func (t *serverTable) candidates() []*server {
	classes := []func(*server) bool{t.isTrusted, t.isFit, t.isAvailable}
	if 2*len(t.where(t.isTrusted)) < len(t.where(t.isFit)) {
		classes = classes[1:]
	}
	for _, class := range classes {
		if servers := t.where(class); len(servers) > 0 {
			return t.inOrderOfUse(servers)
		}
	}
	return t.inOrderOfUse(t.where((*server).isUp))
}

func (t *serverTable) isAvailable(s *server) bool {
	return s.isUp() && !t.isDrained(s) && !s.lacksTime
}

// isFit reports whether the server may keep the ranges that it has.
func (t *serverTable) isFit(s *server) bool {
	return t.isAvailable(s) && s.health < health.FailSlow && !s.partiallyPartitioned
}

// isTrusted reports whether it may be given more.
func (t *serverTable) isTrusted(s *server) bool {
	return t.isFit(s) && s.health == health.Healthy && s.strain == health.Unstrained
}

func (t *serverTable) isDrained(s *server) bool {
	_, drained := t.drains[s.member.ID]
	return drained
}

// hasLeft reports whether a server is gone and drained for good, as one that has been removed is.
func (t *serverTable) hasLeft(id string) bool {
	until, drained := t.drains[id]
	return drained && until == 0 && (t.byID[id] == nil || !t.byID[id].isUp())
}

func (t *serverTable) where(wanted func(*server) bool) (servers []*server) {
	for _, s := range t.all {
		if wanted(s) {
			servers = append(servers, s)
		}
	}
	return servers
}

// inOrderOfUse puts the reserves first, since the balancer gives a tie to the first.
func (t *serverTable) inOrderOfUse(servers []*server) []*server {
	reserves := slices.DeleteFunc(slices.Clone(t.reserves), func(s *server) bool { return !slices.Contains(servers, s) })
	return append(reserves, slices.DeleteFunc(rackByRack(servers), func(s *server) bool { return slices.Contains(reserves, s) })...)
}

// rackByRack orders servers so that the racks take turns. Among idle servers a surge of new ranges would otherwise all land in one rack.
func rackByRack(servers []*server) []*server {
	counts, turns := map[string]int{}, make(map[*server]int, len(servers))
	for _, s := range servers {
		turns[s] = counts[s.member.Rack]
		counts[s.member.Rack]++
	}
	slices.SortStableFunc(servers, func(a, b *server) int { return turns[a] - turns[b] })
	return servers
}
